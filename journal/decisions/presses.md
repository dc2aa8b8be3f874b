# Which presses count

## Problem

Five inputs answered or passed by accident: a thumb that rested where Pass appeared, a scroll from the buzzer of a long question, a
scroll after resting on a choice, a double tap on "Play here", and the first digit of "12".

## Decision

A press counts if it began after the display, continues no earlier input, and can no longer become another gesture.

| Case | Rejected | Chosen |
|---|---|---|
| Pass | A `click` listener with its own checks | `bindPass`, which shares the answer's binding |
| A resting touch | Answering after 500 ms, as 0.2.0 did; discarding it, which loses a slow press | It answers when it ends, timed from at most 500 ms earlier |
| The buzzer | Always waiting for the touch to end, which adds unexplained delay to every buzz | It answers at once unless the page overflows or is zoomed |
| A double tap | Ignoring every press soon after a display or an earlier tap, which penalizes fast players and hides false starts | Ignoring a repetition, within 500 ms and 40 px, of a press whose control has disappeared |
| Ten or more choices | Key sequences, which delay "1" by a timeout and still fail for slow typing | Letters, one key each |
