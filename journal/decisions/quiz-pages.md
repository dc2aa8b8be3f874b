# A whole quiz on the pages

## Problem

A trial of the pages as a pub would use them found that each person needed their own QR code, that questions had to be typed live, and
that no phone ever showed standings. It also found changed input: "A. Lincoln / B. Obama" lost its initials, "*NSYNC" its
asterisk, five pasted names became one player, and a refused "Sam" merged with the next name into "SamTara".

## Decisions

| Subject | Chosen | Rejected, and why |
|---|---|---|
| Choices | A field and a checkbox for each; a paste is split at line ends and otherwise literal | More rules in the parser of one text area. It had 118 lines of rules for bullets, numbering and marks, and each rule broke another real choice |
| The list | The form edits the list's selected entry, and an opened entry leaves the list | A separate draft beside a queue: two places for one question, and a second path for lost replies |
| Where the list lives | The tab's storage, with a CSV export. It reaches another node's tab with the existing handoff | The service: answer keys would need a new replicated record, backups and erasure. `localStorage`: answer keys would stay on a shared computer, and belong to one node's origin |
| CSV parser | Papa Parse, unpacked from its WebJar by the Maven build and inlined in the host page alone (19 kB) | An npm package: the build needs no Node.js. A route in the service: public API for one page |
| Delimiter | The one of `,` `;` and tab that gives the header the most columns | The library's guess, which compares the field counts of the first rows, where a title row may stand |
| Encoding | UTF-8, or UTF-16 with a byte order mark; anything else is refused with the remedy | A fallback to Windows-1252, which silently garbles the answer keys of every other code page |
| `Correct` is `3`, choices are 2, 3, 4 | The text, unless another row of the file uses positions; then an error | Always the text: silently wrong for a file of positions |
| A comma in one pasted line | The page asks | Either guess: "Eats, Shoots" is a team, and "Ann, Bo" is two people |
| The projector's QR code | The host page puts its modules into the room's message | The QR route needs an API key, which a projector must not have. A code in the projector's URL would outlive its deletion |
| A joined player's token | `history.state`; the URL keeps the code | The URL: a player who passes the link on would pass on their seat |
| Fitting the projector | Eight scales, the largest that fits, after each change of the page | Fixed sizes, which cut off 12 players under a three-line question |
| Notices | Each expires after 15 s in which it could be read, and three show at a time | Dropping them at the next question, which loses a win that a reconnect replays just before the prompt |

## Check of the import

A sample of five questions was rewritten in 66 ways, as spreadsheets and people save files. The first version gave the expected result for 44.
One difference was a real misread: with the choice columns in another order, a letter in `Correct` named the wrong choice. Choices are now
ordered by their titles. Three forms of grouped digits in `Points` were refused, and are now read. That makes 48. The other refusals name the row and the
value. A Markdown fence after the last row still becomes a question, which the list shows.
