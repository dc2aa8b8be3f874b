# A copy of each prompt on each event loop

Suspected in a code review, and reproduced by a stress tester. 600 admitted openings with prompts of 16,000 characters made a node with 16
event loops and 256 MiB exit with `OutOfMemoryError`.

## Cause

Each event loop decoded its own copy of a prompt, and kept it until the room's next question. No budget counted those copies.

## Fix

A gateway keeps the text only until it has sent it. A later join needs no stored copy, because the primary already repeats the prompt in the
batch that resumes the connection. Prompts and recaps are interned when they are decoded, so the copies that wait in queues share one string.

Sharing alone would not do: a gateway in a large cluster can serve more rooms than its heap has space for prompts.

Test: `PromptMemoryTest`.

## Cost

One hash of the text for each received prompt message, and one encoding of the frame for each such message instead of each question.
