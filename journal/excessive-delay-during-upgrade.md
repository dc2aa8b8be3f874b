# One `excessive_delay` refusal in a rolling upgrade

- **Found by:** One run of `RollingUpgradeIT` from 0.3.0, on a loaded machine. Its history was not kept, so it is unknown which
  release judged the answer, and whether the generator had delayed it.
- **Not reproduced:** Repeated stops of the load generator for 1.6, 2.4 and 3.6 s refused none of 4,790 answers. Stops of 2.4 and 3.6 s
  refused none of 1,445 on 0.3.0. In 25,000 seeds with dense faults, no honest answer on any link got this refusal.
- **By reading:** The refusal needs a control pong that precedes the answer on its connection by over 1 s, or 3 s of delay without a
  disturbance. The Java client sends an answer on every welcomed connection at once, so a move causes neither.
- **Fix and test:** None, for lack of a cause.
