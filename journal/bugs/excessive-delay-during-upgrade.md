# One `excessive_delay` refusal in a rolling upgrade

- **Found by:** One run of `RollingUpgradeIT` from 0.3.0, on a loaded machine. Its history was not kept, so it is unknown which
  release judged the answer, and whether the generator had delayed it.
- **Not reproduced:** Repeated stops of the load generator for 1.6, 2.4 and 3.6 s refused none of 4,790 answers. Stops of 2.4 and 3.6 s
  refused none of 1,445 on 0.3.0. In 25,000 seeds with dense faults, no honest answer on any link got this refusal.
- **By reading:** The refusal needs a control pong that precedes the answer on its connection by over 1 s, or 3 s of delay without a
  disturbance. The Java client sends an answer on every welcomed connection at once, so a move causes neither.
- **A cause in 0.3.0:** Its gateway counts a silence as doubt only if it ended within 250 ms of the answer. If a prompt is stalled for
  over 3 s, `displayed` ends the silence, and a reaction of over 250 ms is then refused. Whether that run met this cause is unknown.
- **Fix:** Since 1ebb7ae8, [any silence after the prompt](silent-connections.md) counts. A node that still runs 0.3.0 keeps the old rule.
- **Test:** `StalledAnswerTest` stalls one connection for 3.2 s in 144 schedules: before and after the display, in one or both directions, with
  a failover or a silent primary, at both protocol versions. All are accepted. With the old rule, stalled prompts get `excessive_delay`.
