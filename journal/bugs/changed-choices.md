# The host page changed typed choices, or revealed the correct one

**Found by** a model tester of the pages. "A. Lincoln, B. Obama, G. Washington" lost two initials. A star after a label that was
kept marked nothing, and players saw it. `*Canberra*` showed as `Canberra*`.

**Cause.** A list marker was removed if most lines had it, and a mark was recognized only at the start of what remained.

**Fix.** An ambiguous marker is removed only if every line has it. A mark counts after any label. If a remaining mark or marker
sets the correct choices apart, the host must confirm. Removing the second star instead would change `*A*`, the algorithm. The
parser also merges duplicates, so the preview shows what is sent.

**Cost.** A line typed after a pasted numbered list keeps that list's numbers.

**Test.** The last tests of `host-input.test.js`.
