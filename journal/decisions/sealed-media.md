# Sealed media

## Problem

The SDK started timing at the frame after the prompt, whatever that frame showed. A 300 ms reaction to an image that took
900 ms to load scored 1,211 ms, and lost to 700 ms on a fast link. Preloading the plain image shows the question to anybody
who opens the browser's network panel.

## Design

The host encrypts the file and puts it on its own CDN. A room has one replicated list of URLs, and the prompt carries the key.

| Choice | Rejected, without building it |
|---|---|
| The key is part of the opaque prompt | A field of the prompt frame would change the question's log record, its certificate and the hot path |
| A list that the host replaces, with a revision and a write fence | A list for each question number breaks when a rebound shifts the numbers |
| Padding to a power of two, from 64 KiB; the type is inside the ciphertext; random names | An exact size identifies a file from a public set, such as flags. Padding costs up to twice the download, and leaves seven sizes |
| An `<audio>` element | `decodeAudioData` decodes the whole sound before it starts, and has no controls for blocked autoplay |
| No SVG | A `blob:` URL that is opened as a document has the page's origin |

## Where the timer starts

Decrypting and decoding happen after the prompt, so the server sees them as unexplained delay.

| Option | Result |
|---|---|
| The server credits a reported or fixed decoding time | A modified client that decodes faster gains the difference without a flag |
| Time from the display, however late | A 12-megapixel image takes 120 ms, which would flag every honest rank with a margin below 70 ms. A download that ends over 1 s late could get the answer refused. A player could watch a spectator's screen and delay their own copy |
| Time from the prompt | A slower decoder always loses its whole difference |
| **Time from the display, but at most 40 ms after the prompt** | Within the server's existing 50 ms tolerance, so no rule of the server changed. Beyond 40 ms, decoding counts like a slow display |

Only the last was built. A 300 ms reaction on the player page, in ms, as the median and range of 7 questions. The browsers were
headless Chromium 156 without a GPU and Firefox 153. They shared three cores of a loaded Xeon with three nodes.
The command is in `bench/media/display.spec.mjs`.

| File | Sealing in Node.js | Prompt to display: Chromium | Firefox | Reported: Chromium / Firefox | Highest unexplained delay |
|---|---|---|---|---|---|
| JPEG, 640 x 480, 60 kB | 1 | 18 (12 to 28) | 18 (17 to 20) | 300 / 300 | 32 |
| JPEG, 1,280 x 960, 230 kB | 1 | 34 (25 to 49) | 23 (17 to 35) | 300 / 300 | 44 |
| JPEG, 4,000 x 3,000, 2.2 MB | 4 to 9 | 128 (119 to 137) | 120 (102 to 135) | 388 / 379 | 49 |
| WAV, 80 kB | 1 | 16 (14 to 76) | 17 (14 to 66) | 301 / 305 | 43 |
| WAV, 4 MB | 8 | 37 (33 to 57) | 31 (28 to 51) | 301 / 307 | 44 |

A file that needs all 40 ms leaves about 5 ms of the tolerance for link jitter, so a close race is flagged more often than
with text. Phones, compressed audio and a real audio device were not measured.

## A player who has not loaded the file

The same rule applies: the player sees the text, may answer, and gets the file when it arrives, on their own time. Holding the
question for them would let one client stop a room, and excluding them takes away a chance without protecting anybody.

The first version left hosts to guess a lead time, which still gave the win to the fast link whenever the guess was short.
Clients now report each loaded list, and the host reads the counts. The reports are not logged: gateways repeat them to a new
primary. A false report affects only its sender, and a withheld one costs the room the host's timeout.
