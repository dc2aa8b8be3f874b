# Grading and regrading

## The problem

Answers were compared by their bytes, so "são paulo" lost to "São Paulo". One nearest-number question needed 241 disqualifications of honest
players, and after a wrong key the player who was right could never win. A ruling must not change, and replicas rank independently, so
every rule has to give the same result on every JDK and in every later release.

## Folding text

| Option | Finding |
|---|---|
| `java.text.Normalizer` and `toLowerCase` | Their data follows the JDK. A character that one replica's JDK has assigned and another's has not would give two digests, and stop a replica |
| ICU4J | The same at every upgrade of the library, and the core may use only the JDK |
| The gateway folds, and logs the result | Doubles an answer's size in the log. A regrade must still fold the stored choices during the application of a record |
| **A generated table of Unicode 14** | Chosen: 93 KB of source, and about 100 lines that apply it. It is loaded by the warm-up |

A test pins the hash of every code point's folding. Grading a short text takes 90 to 180 ns, and parsing a number 180 to 430 ns (four runs of a million on a busy machine).

Removing every combining mark, the usual recipe, makes か equal が, कि equal क, and ≠ equal =. So only the Latin, Greek, Cyrillic, Hebrew and Arabic
marks go. Removing all spaces would make "1 1/2" equal "11/2", and removing punctuation "C++" equal "C".

Plain NFKD and a fixed set of marks still accepted wrong answers: `10²` was the number 102, `0.3̅` was 0.3, and `мой` equaled `мои`. A host can
add a missing variant to a key, but cannot remove a false match, so a doubtful pair stays different.

| Form | Rejected | Chosen |
|---|---|---|
| Superscripts | Folding them after a letter, for `km2`, makes `x²` equal `x2` | Kept, except the ordinals `ª` and `º` |
| Subscripts | Keeping all refuses `H2O` for `H₂O` | Folded only where they can be a formula's atom count |
| Fractions | NFKD turns `1½` into `11⁄2` | `1 1/2`, as people type it |
| Marks | A list of letters such as `й` misses the other Cyrillic alphabets | A mark stays unless it is optional on its base |

`ñ`, `å` and Vietnamese tones are distinct only in some languages, and a question has none. So all Latin accents still fold.

The promise check's model and the Java code were compared on 879,048 texts: every assigned code point in four contexts, and 300,000 random
strings. That found that case folding turns U+0345 into a letter, which made the result depend on the order of marks; it is now an accent.
The two agree on all, apart from the case in which they write Cherokee.

## The nearest number

Whether an answer is correct is known only after the last one. A room therefore grades again when it builds the ranking, once for each distinct choice.
The distance is never stored: it is that of the current winner's choice. That also covers disqualifications, late answers and a show's rooms.

| For a show | Finding |
|---|---|
| Rule without a winner, then append an automatic regrade | `waitForRuling` and older clients would show no winner |
| Take the least distance from the seals | A player's second answer, in another room, does not count. It could be the nearest, and leave the show without a winner |
| Merge, find the nearest, merge again | Exact flags, but a delayed slice of the first merge could be taken for one of the second |
| **Merge, then ask each part for its nearest counted answer** | Chosen: one more round trip, only for such questions |

The cost is that a flag in such a show uses the margin to the next answer that is nearest in its own room. That margin is usually smaller, so the flag errs toward a review.
`winner_verified` uses the show's own runner-up.

## Regrades

A regrade is a third kind of judgement, so it reuses the record, the feed event, the certificate, the backup and the show's verdict. Stored results keep
the ruling's `correct`, and readers apply the current key. Rewriting the result pages would have broken the digest.

`PUT .../grading`, idempotent by state, was the first design. A delayed retry of one regrade would undo the next, and writes to a show have no fencing token. So
regrades are numbered like questions.

Grading by the host is a ruling in which nobody is correct, followed by a regrade. `correct: null` would have made the first answer the winner
for every released verifier. Players' frames omit `correct` instead.

## Not done

A regrade reads the room's results on the shard's thread: up to its new runner-up to find the winner, and all of them to tell each player. A new
primary repeats the latter for recent regraded questions. That time was not measured in a room of 100,000, where it should be split into steps.
