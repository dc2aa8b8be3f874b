# /play erased results before they could be read

**Found by** model testers of the pages. A winner who reconnected after the next opening saw neither the win nor its
disqualification. A removed player kept "You win it!", and a pass from another device read "Someone was faster".

**Cause.** The open prompt follows the replayed result at once, and replaced it. The list of changes outlived the session, and the
page ignored `you.passed`.

**Fix.** A judgement, win or refusal that was shown for under 2 s, or on a hidden page, moves to the list of earlier questions, as
does one that arrives after the next prompt. The list is cleared when the session ends, unless the room has closed. Another
device also showed live choices after a pass, because no frame reported it before the ruling. Its prompt now has `passed`.

**Test.** The last tests of `player-results.spec.js` and `player-notices.test.js`.
