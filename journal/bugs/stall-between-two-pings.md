# A stall between two pings got an answer refused

**Found by** the promise check behind a proxy, in a CI run. In a room with `max_link_delay_ms` 1,000, a stall of 1 s held an honest answer on a 600 ms link. It was refused
as `excessive_delay`, with a delay of 1,335 ms.

**Cause.** A node sees a stall only if it holds a pong too. Pings are 2 s apart, and none was sent during that stall, so the answer counted as undisturbed.

**Fix.** Every ping that is sent after an answer, less the link's round trip, is still unanswered when that answer arrives. So an answer that is delayed beyond the limit meets a ping
if probes are closer together than the limit. Below a limit of 2.5 s, a main connection whose response is awaited is now probed at three quarters of the limit, and at most every 200 ms.

**Not chosen.** Excusing every delay that fits between two frames would leave a low `max_link_delay_ms` without effect. The check is unchanged.

**Cost.** More pings during a question, only in such rooms. There, an understated answer that arrives while a ping is in flight is flagged instead of refused, as in other rooms.

**Test.** `LowLinkDelayLimitTest`.
