# Journal

The journal records why Fairbuzz is built as it is, including what failed. `decisions/` has designs, measurements and reviews, and `bugs/` has traced faults.
A note describes the code at its date. [The manual](../README.md#documentation) describes today's product.

*Superseded* means that the note's rule or figures no longer apply. *Partly superseded* means that its mechanism remains, but the linked note changed
some of its rules, figures or open points. Dates are those of each note's first commit. Add a line here with each new note.

## Start here

1. [The shape of the gateway, the primary and the log](decisions/core-state-machines.md): why gateways, the primary and the log are separate state machines.
2. [The deadline policy](decisions/deadline-policy.md): how a link's delay is predicted.
3. [One clock that stops in doubt](decisions/one-clock.md): why a timeout stops during a fault, and a doubtful answer is flagged and not refused.
4. [The waiting policy](decisions/waiting-policy.md): today's timeouts and the standby connection.
5. [Telling departures from a small stall](decisions/alarm-census.md): how a node tells a stall from players who have gone.
6. [Timing errors that are limits, not bugs](decisions/indistinguishable-times.md): what no rule can decide.
7. [A replica that returns with an old or empty disk](decisions/replica-recovery.md): where Raft alone would lose a ruling.
8. [`recover` must not guess](decisions/recover-without-guessing.md): what happens after the loss of a majority.
9. [Shows: state, records and recovery](decisions/shows.md): one ranking across many shards.
10. [The deterministic simulation](decisions/simulation.md): how the production code is tested under faults, from one seed.
11. [Where the time goes with 250,000 players on 32 cores](decisions/where-the-time-goes.md): the measurements on separate machines, and the missed targets.

## Waiting for players

In `decisions/`:

- 2027-01-08 [The deadline policy](decisions/deadline-policy.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-08 [Pause handling](decisions/pause-handling.md)
- 2027-01-08 [Knowing when the sockets are drained](decisions/arrival-times.md)
- 2027-01-08 [One clock that stops in doubt](decisions/one-clock.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-10 [The host can end a wait](decisions/closing-early.md)
- 2027-01-10 [The waiting policy](decisions/waiting-policy.md). *Partly superseded* by [alarm-census](decisions/alarm-census.md)
- 2027-01-10 [Telling departures from a small stall](decisions/alarm-census.md)
- 2027-01-08 [The ruling wait after a large failure](decisions/large-failures.md). *Superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-08 [One allowance and one budget for a lost player](decisions/reconnect-wait.md). *Superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-10 [Making the rule for an eligible answer true](decisions/eligible-answers.md)
- 2027-01-10 [Verdicts on the known bugs of waits and evidence](decisions/known-bug-verdicts-waiting.md)

In `bugs/`:

- 2027-01-08 [The last failing seeds of the simulation](bugs/rare-seeds.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A network change during a move got a closed page's wait](bugs/network-change-during-move.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A ruling that gave up named a slower winner](bugs/time-limit-without-winner.md)
- 2027-01-09 [A 200 ms pause hid a link's spike](bugs/pause-hides-spike.md)
- 2027-01-09 [SIGTERM of a primary held a question for 25 s](bugs/draining-primary-holds-question.md)
- 2027-01-09 [A slow proxy held rejoining players past their allowance](bugs/slow-proxy-after-node-fault.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A leave during a failover kept the seat](bugs/leave-during-failover.md)
- 2027-01-09 [A proxy's close with 1000 released every seat](bugs/proxy-normal-close.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [Questions lost their winner without a fault](bugs/time-limit-without-a-fault.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A stalled downlink used up a lost player's wait](bugs/downlink-stall-counted-as-hearing.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A reload counted toward a mass disconnect](bugs/reload-counted-as-mass-disconnect.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [Two closed pages counted as a proxy's stop](bugs/closed-pages-counted-as-a-proxy.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A client on another node hid the stall of every endpoint](bugs/non-replica-hides-a-stall.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A wait ended in a stall that no node had detected](bugs/stall-at-the-end-of-a-wait.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A failover forgets that the last clients departed](bugs/failover-forgets-departures.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A reloading page's wait ran out during a stall or an upgrade](bugs/reload-wait-during-stall.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [Wrong winners under packet loss](bugs/packet-loss.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [Connections counted as returned players](bugs/connections-counted-as-returned-players.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-10 [Answers that the waiting policy lost in rare seeds](bugs/lost-answers-in-rare-seeds.md)
- 2027-01-09 [A proxy's reload counted as every page closing](bugs/proxy-going-away.md). *Superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A room ruled without a player whose connection had stalled](bugs/silent-connections.md). *Superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [Repeated proxy resets used up a slow player's wait](bugs/repeated-proxy-resets.md). *Superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A proxy that stayed down for 40 s left a slower, verified winner](bugs/long-proxy-stop.md). *Superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [Single closes after a reset excused the delays of other connections](bugs/resets-excused-a-delay.md). *Superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [The wait after the close of a silent connection had no slack](bugs/wait-after-a-silent-close.md). *Superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [Players who left or froze took a small game's winner](bugs/departures-stop-the-wait.md). *Superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A fault late in a long window took the winner](bugs/fault-late-in-a-long-window.md). *Superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A reload took longer than its wait](bugs/reload-outlasts-its-wait.md). *Superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-10 [A fault that ended before its players had returned](bugs/fault-that-ends-before-its-players-return.md)
- 2027-01-10 [Players alone could leave a question without a winner](bugs/players-alone-leave-no-winner.md)
- 2027-01-10 [Timeouts that a failover forgot, and a dead machine that held closed pages](bugs/timeouts-forgotten-by-a-failover.md)
- 2027-01-10 [Timeouts that trusted a link's best past](bugs/timeouts-from-a-links-best-past.md)
- 2027-01-10 [The test of a primary without a quorum raced with a redirect](bugs/quorum-probe-races-redirect.md)
- 2027-01-10 [A stall between two pings got an answer refused](bugs/stall-between-two-pings.md)
- 2027-01-10 [A failover forgot a mass loss](bugs/failover-forgets-a-mass-loss.md)
- 2027-01-10 [A reconnecting player held a question until its time limit](bugs/idle-loop-missed-its-heartbeats.md)
- 2027-01-10 [A mass loss missed some of its players](bugs/mass-loss-missed-its-players.md)
- 2027-01-10 [An old connection counted as a player's return](bugs/old-connections-counted-as-returns.md)
- 2027-01-10 [A page that was reloaded during a reconnect missed a question](bugs/reload-during-a-reconnect.md)
- 2027-01-10 [A resumed node's dead connections were a mass loss](bugs/resumed-node-revives-vanished-players.md)
- 2027-01-10 [Slow joins stopped every timeout, without a cap](bugs/slow-joins-stopped-every-timeout.md)
- 2027-01-10 [A stall that ended during the census lost its last connection](bugs/stall-that-ends-during-the-census.md)
- 2027-01-10 [A standby's timeout counted the time before its probe](bugs/standby-timeout-counted-the-hedge.md)

## Reaction times, flags and verification

In `decisions/`:

- 2027-01-08 [What a buzzer win is compared with](decisions/buzzer-verification.md). *Partly superseded* by [disqualified-bot-leaves-no-winner](bugs/disqualified-bot-leaves-no-winner.md)
- 2027-01-09 [A new primary's age of a question](decisions/inherited-question-age.md)
- 2027-01-10 [Timing errors that are limits, not bugs](decisions/indistinguishable-times.md)
- 2027-01-10 [Prompt delays, disturbances and the margin](decisions/prompt-delays-and-disturbances.md)
- 2027-01-10 [Flags over three regions](decisions/regions.md)
- 2027-01-08 [Flagging under-reported times](decisions/under-reporting.md). *Superseded* by [one-clock](decisions/one-clock.md)

In `bugs/`:

- 2027-01-09 [A disqualified bot left no winner](bugs/disqualified-bot-leaves-no-winner.md)
- 2027-01-09 [An impossible time after a reconnect](bugs/impossible-time-after-reconnect.md). *Partly superseded* by [failover-forgets-first-prompts](bugs/failover-forgets-first-prompts.md)
- 2027-01-09 [A prompt from a near node, answered through a distant one](bugs/near-prompt-distant-answer.md)
- 2027-01-09 [A slow commit flagged a player with two connections](bugs/slow-commit-flags-standby.md). *Partly superseded* by [failover-forgets-first-prompts](bugs/failover-forgets-first-prompts.md)
- 2027-01-09 [A spike as the usual round trip](bugs/spike-as-usual-round-trip.md)
- 2027-01-09 [A successor past the collection limit](bugs/successor-past-collection-limit.md)
- 2027-01-09 [A restarted primary allowed for drift twice](bugs/drift-counted-twice.md)
- 2027-01-09 [A pause lowered the usual round trip](bugs/early-display-after-a-pause.md)
- 2027-01-09 [A lagging replica discarded a question's age](bugs/discarded-age-report.md)
- 2027-01-09 [Drift during an outage could refuse an honest answer](bugs/drift-during-a-hold.md)
- 2027-01-09 [A failover forgot when the prompts were sent](bugs/failover-forgets-first-prompts.md). *Partly superseded* by [prompt-delays-and-disturbances](decisions/prompt-delays-and-disturbances.md)
- 2027-01-09 [A new primary refused an answer by a lower bound](bugs/lower-bound-refused-an-answer.md). *Partly superseded* by [prompt-delays-and-disturbances](decisions/prompt-delays-and-disturbances.md)
- 2027-01-09 [A negative round trip closed a connection](bugs/negative-round-trip.md)
- 2027-01-09 [After a slow opening and a failover, an impossible time was accepted](bugs/slow-opening-excuses-a-time.md)

## Shows and quizzes

In `decisions/`:

- 2027-01-08 [Sealed media](decisions/sealed-media.md)
- 2027-01-10 [Withholding the rulings of a bulk opening](decisions/withheld-rulings.md)
- 2027-01-10 [The public interface of shows](decisions/show-api.md)
- 2027-01-10 [Shows: state, records and recovery](decisions/shows.md)
- 2027-01-10 [Merging a show's ranking](decisions/show-merge.md)
- 2027-01-10 [Join codes, messages and reveals](decisions/join-codes-messages-and-reveals.md)
- 2027-01-10 [Grading and regrading](decisions/grading.md)
- 2027-01-10 [Standings](decisions/standings.md)

In `bugs/`:

- 2027-01-10 [Questions of a show that cannot have a winner](bugs/shows-that-cannot-rank.md)
- 2027-01-10 [An erasure removed the flag of a show's winner](bugs/erased-show-winner-flag.md)
- 2027-01-10 [A show's lost question was published without a release](bugs/lost-show-question-published.md)
- 2027-01-10 [The rulings feed listed a room's part of a show as an ordinary win](bugs/ruling-feed-lacked-show-id.md)
- 2027-01-10 [A show's judgement succeeded after its key was refused](bugs/show-judgement-keys.md)
- 2027-01-10 [One regrade of a show stopped every shard](bugs/show-regrade-stalls-shards.md)
- 2027-01-10 [Five faults where a show's rooms or shards disagreed](bugs/show-rooms-disagree.md)
- 2027-01-10 [A later show took a busy room from an earlier one](bugs/later-show-takes-busy-room.md)
- 2027-01-10 [The host page could not reject a spelling of over 1,000 players](bugs/grading-exceeds-player-list.md)
- 2027-01-10 [Screens named a disqualified player as the quiz's winner](bugs/stale-final-standings.md)

## The core and the host API

In `decisions/`:

- 2027-01-08 [The shape of the gateway, the primary and the log](decisions/core-state-machines.md). *Partly superseded* by [one-clock](decisions/one-clock.md)
- 2027-01-08 [Host API](decisions/host-api.md)
- 2027-01-08 [Judgements and the events feed](decisions/judgements.md)
- 2027-01-08 [Writes that outlive their client](decisions/stale-writes.md). *Partly superseded* by [repeated-writes](bugs/repeated-writes.md)
- 2027-01-10 [Moderation cases that are limits, not bugs](decisions/indistinguishable-moderation.md)
- 2027-01-10 [Verdicts on known bugs: one question in many rooms](decisions/known-bug-verdicts-bulk.md)

In `bugs/`:

- 2027-01-09 [Two disqualifications in an open question stopped every replica](bugs/two-early-disqualifications.md)
- 2027-01-09 [A join during a removal was closed but stayed listed](bugs/join-during-removal.md)
- 2027-01-09 [The late-winner counter missed disqualifications](bugs/late-winner-metric.md)
- 2027-01-09 [A new primary kept a voided question open](bugs/void-after-failover.md)
- 2027-01-09 [A gateway's replay undid a removal](bugs/replay-after-removal.md)
- 2027-01-09 [A deleted room had a fencing token](bugs/fencing-token-of-deleted-room.md)
- 2027-01-09 [A delayed removal undid a later invitation](bugs/removal-after-invitation.md)
- 2027-01-09 [A retried write took effect twice](bugs/repeated-writes.md)
- 2027-01-09 [An abandoned opening succeeded after its refusal](bugs/write-after-refusal.md)
- 2027-01-09 [A read saw part of a record](bugs/torn-reads.md)
- 2027-01-09 [A request target in absolute form got 404](bugs/absolute-request-target.md)
- 2027-01-09 [A bulk opening refused a prompt of 32 levels](bugs/bulk-prompt-depth.md)
- 2027-01-09 [The room list omitted a new shard](bugs/lists-from-a-stale-map.md)
- 2027-01-09 [One unavailable shard kept an announcement from all rooms](bugs/announcement-with-unavailable-shard.md)
- 2027-01-09 [A refused ban or removal closed the player's connection](bugs/refused-ban-closes-connection.md)
- 2027-01-09 [A ruling at the time limit reported slow late answers, and kept erased ones](bugs/time-limit-successor-rules.md)
- 2027-01-09 [A gateway's replay undid a leave](bugs/replay-after-leave.md)
- 2027-01-09 [A room's close overtook its last outcome](bugs/close-overtakes-outcome.md)
- 2027-01-10 [A late room verified a player who had read the prompt elsewhere](bugs/bulk-opening-ignores-earlier-prompt.md)
- 2027-01-10 [A bulk opening verified a win after the answer was revealed](bugs/bulk-opening-verifies-leaked-answer.md)
- 2027-01-10 [A creation ignored the query parameter idempotency_key](bugs/creation-ignores-query-key.md)
- 2027-01-10 [One late room delayed its shard, and unverified other shards](bugs/late-room-holds-bulk-opening.md)
- 2027-01-10 [A player whose seat was released missed a ruling](bugs/released-seat-skips-ruling.md)
- 2027-01-10 [A withheld ruling counted as no question](bugs/withheld-ruling-counts-as-no-question.md)
- 2027-01-10 [A bulk opening missed an earlier prompt in two more ways](bugs/bulk-opening-unseen-by-other-requests.md)
- 2027-01-10 [The release of one room verified a copied answer in another](bugs/early-release-verifies-revealed-answer.md)
- 2027-01-10 [`may_follow_reveal` was false after a failover, and missing from late answers](bugs/may-follow-reveal-false-or-missing.md)
- 2027-01-10 [A node with an old cluster map withheld nothing](bugs/stale-map-shows-withheld-ruling.md)
- 2027-01-10 [A question that was voided while open told players their grade](bugs/void-tells-grade.md)
- 2027-01-10 [Wrong join codes made a node refuse valid ones](bugs/join-code-refused-in-flood.md)
- 2027-01-10 [A player who left beside a dead connection kept their seat](bugs/leave-beside-dead-connection.md)

## Deletion and erasure

In `decisions/`:

- 2027-01-08 [Deleting rooms](decisions/deletion.md)
- 2027-01-08 [Allowlists and the erasure of one player](decisions/allowlists-and-erasure.md)

In `bugs/`:

- 2027-01-09 [A follower wrote erased answers over an installed snapshot](bugs/results-after-snapshot-install.md)
- 2027-01-09 [A refused erasure removed the player from an open question](bugs/refused-erasure.md)
- 2027-01-09 [A repeated erasure skipped questions](bugs/repeated-erasure.md)
- 2027-01-09 [Retention deleted a room at its close, or closed an active one](bugs/retention-races.md)
- 2027-01-09 [Refused writes put erased data back into the log](bugs/writes-to-deleted-rooms.md)
- 2027-01-09 [A refused write could follow its room's deletion in the log](bugs/write-behind-deletion.md)
- 2027-01-09 [A slow disk kept a deleted room in its log](bugs/erasure-on-slow-disk.md)
- 2027-01-09 [One erasure removed a player twice](bugs/erasure-after-invitation.md)
- 2027-01-09 [An erased late winner cannot be disqualified (open)](bugs/erased-late-winner.md). *Partly superseded* by [indistinguishable-moderation](decisions/indistinguishable-moderation.md)
- 2027-01-09 [An erasure after a time limit reported a slower late winner](bugs/time-limit-erasure-late-winner.md)
- 2027-01-09 [The erasure gauge ignored stored replicas that did not run](bugs/erasure-gauge-of-stopped-replicas.md)
- 2027-01-09 [A repeated opening put an erased ID back into the log](bugs/repeated-opening-logs-erased-player.md)
- 2027-01-09 [An erased late answer was not reported after a disqualification](bugs/erased-late-answer-unreported.md)
- 2027-01-09 [An erasure was refused after it had taken effect](bugs/erasure-refused-after-effect.md). *Superseded* by [erasure-after-invitation](bugs/erasure-after-invitation.md)

## Keys and certificates

In `decisions/`:

- 2027-01-08 [Signed certificates](decisions/signing.md)
- 2027-01-08 [Rotating the peer authority](decisions/peer-authority-rotation.md)
- 2027-01-10 [Scoped keys, revocation and the audit trail](decisions/scoped-keys.md)

In `bugs/`:

- 2027-01-09 [A certificate with a long number could not be verified](bugs/prompt-with-long-number.md)
- 2027-01-09 [`verifyRuling` accepted three kinds of alteration](bugs/altered-ruling-fields.md)
- 2027-01-09 [A removed API key completed a write](bugs/key-checked-at-dispatch.md)
- 2027-01-09 [An invalid key file kept a revoked key, or revoked all](bugs/revocation-in-invalid-key-file.md)
- 2027-01-09 [`status` missed nodes that sign with different keys](bugs/signing-key-order.md)
- 2027-01-09 [Tokens with extreme claims were accepted](bugs/token-claim-ranges.md)
- 2027-01-09 [A truncated chain replaced the working one](bugs/truncated-certificate-chain.md)
- 2027-01-09 [A wrong stamp key passed the seed check](bugs/stamp-key-check.md)
- 2027-01-09 [`verify` accepted a superseded certificate](bugs/superseded-certificate.md)
- 2027-01-09 [A ruling at the time limit failed verification](bugs/time-limit-digest.md)
- 2027-01-09 [A semicolon in the key file revoked a live API key](bugs/semicolon-revokes-api-key.md)
- 2027-01-09 [`verify` passed a contradicted final certificate](bugs/superseded-final-certificate.md)
- 2027-01-10 [`keys remove` as root left the key working](bugs/key-file-owner.md)
- 2027-01-10 [A revoked key worked again after a restart](bugs/revoked-key-after-restart.md)
- 2027-01-10 [A truncated key file revoked scoped keys](bugs/truncated-scoped-keys.md)

## Connections and proxies

In `decisions/`:

- 2027-01-08 [One reconnect policy for both player clients](decisions/reconnect-policy.md). *Partly superseded* by [standby-clients](decisions/standby-clients.md)
- 2027-01-08 [Mass reconnects under TLS](decisions/mass-reconnects.md)
- 2027-01-10 [The standby connection in the player clients](decisions/standby-clients.md)
- 2027-01-10 [One URL for a cluster](decisions/one-url.md)
- 2027-01-10 [Permits for dialing a standby](decisions/standby-permits.md)
- 2027-01-10 [Reconnect storms](decisions/reconnect-storms.md)

In `bugs/`:

- 2027-01-09 [Clients took pings for the reply to an answer](bugs/reply-timeout.md)
- 2027-01-09 [A link with an oversized token stayed at Connecting](bugs/oversized-token.md)
- 2027-01-09 [A refusal of the old token ended a session with a new one](bugs/renewed-token.md)
- 2027-01-09 [Behind one URL, a frozen node made slow links lose](bugs/single-url-frozen-node.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-09 [A reconnect skipped a ruling](bugs/skipped-ruling.md)
- 2027-01-09 [A prompted player could not reconnect with a token that had just expired](bugs/token-expiry-before-opening.md)
- 2027-01-09 [/play on a drained node never joined](bugs/join-on-drained-node.md). *Partly superseded* by [play-from-cut-off-node](bugs/play-from-cut-off-node.md)
- 2027-01-09 [Two sessions replaced each other](bugs/mutual-replacement.md)
- 2027-01-09 [nginx answered a write with a false 200](bugs/proxy-upgrade-fallback.md)
- 2027-01-09 [A browser lost 3 s after one failed handshake](bugs/queued-attempt-deadline.md)
- 2027-01-09 [A refused token released the seat of a session that had a new one](bugs/renewed-token-loses-seat.md)
- 2027-01-09 [A reloaded page sometimes showed a result without its question](bugs/recap-on-every-connection.md)
- 2027-01-09 [The end of another connection discarded a client's election wait](bugs/discarded-election-wait.md)
- 2027-01-09 [Parallel attempts filled the proxy](bugs/parallel-attempts-fill-proxy.md)
- 2027-01-09 [`/play` waited for the cut-off node that had served it](bugs/play-from-cut-off-node.md)
- 2027-01-09 [A leave during a reconnect keeps the seat](bugs/leave-while-reconnecting.md)
- 2027-01-09 [A navigation lost a deferred leave](bugs/deferred-leave-lost-on-navigation.md)
- 2027-01-09 [A deferred leave undid an erasure](bugs/deferred-leave-undoes-erasure.md)
- 2027-01-09 [A proxy kept routing to a node that was cut off](bugs/isolated-node-stays-ready.md)
- 2027-01-09 [The sample proxy cost a round trip that no wait covers](bugs/proxy-without-tls-13.md)
- 2027-01-10 [The shipped proxy configurations failed hosts and cut players](bugs/proxies-in-overload-and-faults.md)
- 2027-01-10 [nginx refused a large body with HTML](bugs/nginx-html-for-large-body.md)

## The browser SDK and the pages

In `decisions/`:

- 2027-01-08 [Browser stopwatch and session continuity](decisions/browser-sdk.md). *Partly superseded* by [presses](decisions/presses.md)
- 2027-01-08 [State, failover and tests of the pages](decisions/host-page.md)
- 2027-01-08 [Loading a page in one request](decisions/page-loading.md)
- 2027-01-08 [Which presses count](decisions/presses.md)
- 2027-01-10 [A whole quiz on the pages](decisions/quiz-pages.md)
- 2027-01-10 [Verdicts on the known bugs of the clients and pages](decisions/known-bug-verdicts-clients.md)

In `bugs/`:

- 2027-01-09 [A button in an iframe shortened the reaction](bugs/iframe-input-time.md)
- 2027-01-09 [An older tab without a welcome replaced the newer one](bugs/older-tab.md)
- 2027-01-09 [The next media list discarded the open question's file](bugs/overtaken-media-prompt.md)
- 2027-01-09 [A reload added a node's pause to the reaction](bugs/reload-after-delayed-prompt.md)
- 2027-01-09 [The SDK emitted old rulings again](bugs/repeated-events.md)
- 2027-01-09 [A resting thumb blocked the buzzer](bugs/resting-thumb.md)
- 2027-01-09 [Rendering time counted as reaction time](bugs/slow-prompt-listener.md)
- 2027-01-09 [A touch that stopped a scroll submitted a choice](bugs/touch-that-stops-scroll.md)
- 2027-01-09 [/play erased results before they could be read](bugs/unread-results.md)
- 2027-01-09 [The next list cancelled the download of an open question](bugs/overtaken-download.md)
- 2027-01-09 [Closing the room erased the last question's unread result](bugs/result-at-room-close.md)
- 2027-01-09 [A replayed ruling followed its own judgement](bugs/ruling-before-session.md)
- 2027-01-09 [The SDK watched the wrong elements for scrolls and keys](bugs/scroll-ancestors.md)
- 2027-01-09 [A backward step of the wall clock shortened a reloaded page's reaction](bugs/backward-clock-step.md)
- 2027-01-09 [The host page assumed that it was the room's only tab](bugs/host-page-tabs.md)
- 2027-01-09 [The pages made untrue statements](bugs/untrue-page-texts.md)
- 2027-01-09 [The final page listed a revoked win](bugs/revoked-win-at-room-close.md)
- 2027-01-09 [The host page said that a recovered room came from a backup](bugs/recovered-room-described-as-backup.md)
- 2027-01-09 [A new page was charged for a prompt that the old page never got](bugs/reload-after-missed-prompt.md)
- 2027-01-09 [A tab that opened during a stall was timed from the opening](bugs/second-tab-during-stall.md)
- 2027-01-09 [A hidden tab took the prompt from a newer one](bugs/hidden-tab-takes-prompt.md)
- 2027-01-09 [Space on a sound's play control buzzed](bugs/play-key-buzzes.md)
- 2027-01-09 [The host page changed typed choices, or revealed the correct one](bugs/changed-choices.md). *Superseded* by [quiz-pages](decisions/quiz-pages.md)
- 2027-01-10 [The grading dialog named the wrong winner](bugs/grading-dialog-spellings.md)
- 2027-01-10 [The pages misreported actions and results](bugs/page-messages.md)
- 2027-01-10 [A prerendered page ended the visible page's session](bugs/prerendered-page.md)
- 2027-01-10 [A removed player's client joined again by itself](bugs/removed-player-rejoined.md)
- 2027-01-10 [`progress` was reported once for each main connection](bugs/repeated-progress.md)
- 2027-01-10 [Pages that imported the SDK failed during a rolling upgrade](bugs/sdk-import-during-upgrade.md)
- 2027-01-10 [A standby delivered no judgement until the next ruling](bugs/standby-missed-judgements.md)
- 2027-01-10 [A touch that stopped a scroll submitted a choice while frames were dropped](bugs/touch-during-dropped-frames.md)
- 2027-01-10 [The host page counted a closed page as connected](bugs/closed-page-counted-as-connected.md)
- 2027-01-10 [A slipped press was dropped in a picture question](bugs/slip-on-a-page-that-scrolls.md)
- 2027-01-10 [Firefox counted a picture in a hidden tab as seen](bugs/hidden-picture-in-firefox.md)
- 2027-01-10 [A player lost their name when the room's link moved to another node](bugs/name-lost-at-another-node.md)
- 2027-01-10 [A stalled connection was never replaced while questions followed without a pause](bugs/surplus-connection-never-closed.md)

## Host clients, Java clients and the example

In `decisions/`:

- 2027-01-08 [Java clients on Java 17, Android and behind a proxy](decisions/java-clients.md). *Partly superseded* by [standby-clients](decisions/standby-clients.md)
- 2027-01-08 [The Node host client and its packaging](decisions/node-host-client.md)
- 2027-01-08 [Paying once, and the right player](decisions/payouts.md). *Partly superseded* by [feed-map-overloads](bugs/feed-map-overloads.md)

In `bugs/`:

- 2027-01-09 [PlayerClient.close never returned in a listener](bugs/java-close-in-listener.md)
- 2027-01-09 [A listener's exception broke a Java session](bugs/java-listener-exception.md)
- 2027-01-09 [The Java clients passed before a timely press](bugs/java-pass-grace.md)
- 2027-01-09 [The OkHttp client left Nagle's algorithm on](bugs/okhttp-no-delay.md)
- 2027-01-09 [The example closed a room before a late answer could arrive](bugs/example-late-answers.md)
- 2027-01-09 [One absent player stopped the example for good](bugs/example-room-failure.md)
- 2027-01-09 [The example paid foreign rooms, replayed paid ones and skipped others](bugs/example-show-rooms.md)
- 2027-01-09 [The `Map` overloads of `FeedConsumer` paid twice](bugs/feed-map-overloads.md)
- 2027-01-09 [A Java call that started during `close()` never completed](bugs/host-client-close-race.md)
- 2027-01-09 [Long polls took all of the Java client's connections](bugs/long-poll-connections.md)
- 2027-01-09 [The JavaScript host client ignored `Retry-After`](bugs/retry-after-for-each-url.md)
- 2027-01-09 [A bulk opening outlasted its timeout and lost its results](bugs/bulk-opening-timeout.md)
- 2027-01-09 [A refused bulk opening took effect later](bugs/bulk-opening-key.md)
- 2027-01-09 [A qualifier at its time limit eliminated every player](bugs/knock-out-at-time-limit.md)
- 2027-01-09 [The example selected the wrong finalists](bugs/knock-out-finalists.md)
- 2027-01-09 [The Java client ignored a pass of an earlier session](bugs/java-pass-of-earlier-session.md)
- 2027-01-09 [The example overrode a moderator](bugs/example-restart-overrides-moderator.md)
- 2027-01-09 [A restarted example readmitted an eliminated player](bugs/restart-readmits-eliminated-player.md)
- 2027-01-09 [A flagged runner-up qualified without a review](bugs/unreviewed-runner-up.md)
- 2027-01-09 [Long polls that timed out together never recovered](bugs/long-polls-time-out-together.md)
- 2027-01-09 [`PlayerClient.close()` discarded a queued leave](bugs/java-close-discards-leave.md)
- 2027-01-09 [One lost room delayed the results of a bulk opening](bugs/bulk-opening-of-lost-room.md)
- 2027-01-10 [The example and the manual paid or eliminated without a review](bugs/example-unreviewed-outcomes.md)
- 2027-01-10 [Writes that awaited a release blocked both host clients](bugs/held-writes-block-host-clients.md)

## Raft and storage

In `decisions/`:

- 2027-01-08 [The node transport](decisions/node-transport.md)
- 2027-01-08 [Commit latency on busy cores](decisions/raft-latency.md)
- 2027-01-08 [What we assume of SOFAJRaft and RocksDB](decisions/raft-library-review.md)
- 2027-01-08 [The Raft log's storage](decisions/raft-log-storage.md)
- 2027-01-08 [Failover time, spurious elections and idle cost](decisions/raft-failover.md)
- 2027-01-08 [What we assume of Netty, RocksDB and Firefox](decisions/library-review.md)
- 2027-01-08 [Compaction of the store](decisions/store-compaction.md)
- 2027-01-08 [Checksums and the replica digest](decisions/replica-digest.md)
- 2027-01-08 [Slow disks](decisions/slow-disks.md)

In `bugs/`:

- 2027-01-09 [A blocked log pipe stopped a shard](bugs/blocked-log-output.md)
- 2027-01-09 [No election finished on slow disks](bugs/election-on-slow-disks.md)
- 2027-01-09 [A paused leader counted the acknowledgement of a lost disk](bugs/expired-acknowledgements.md)
- 2027-01-09 [A healthy follower lacked published rulings](bugs/follower-pacing-removed.md)
- 2027-01-09 [One foreign log file overwrote intact replicas](bugs/foreign-log-file.md)
- 2027-01-09 [A hung disk stopped the shards that its node led](bugs/hung-disk.md)
- 2027-01-09 [A gap between snapshot and log hung the start](bugs/log-gap-at-start.md)
- 2027-01-09 [A deposed leader served stale reads during a replica move](bugs/read-quorum-during-move.md)
- 2027-01-09 [A snapshot copy ignored disk errors, and a cancellation orphaned it](bugs/snapshot-download.md)
- 2027-01-09 [A slow store read froze other rooms' sockets](bugs/store-access-on-shared-threads.md)
- 2027-01-09 [Handovers to a slow disk caused repeated elections](bugs/slow-disk-handover.md)
- 2027-01-09 [A paused follower blocked erasure and log compaction](bugs/idle-snapshot-copy.md)
- 2027-01-09 [A disk that hung in a snapshot copy blocked the leader's erasure](bugs/hung-snapshot-copy.md)
- 2027-01-09 [A node took 60 s to stop on SIGTERM](bugs/shutdown-blocked-by-log-flush.md)
- 2027-01-09 [A kill during the deletion of a replica stopped its node for good](bugs/kill-during-replica-deletion.md)
- 2027-01-09 [An idle replica kept replaced table files](bugs/snapshot-keeps-obsolete-tables.md)
- 2027-01-09 [A hung write of a store table went unnoticed](bugs/hung-snapshot-save.md)

## Old disks and `recover`

In `decisions/`:

- 2027-01-08 [A replica that returns with an old or empty disk](decisions/replica-recovery.md). *Partly superseded* by [proving-a-disk-current](decisions/proving-a-disk-current.md)
- 2027-01-10 [Two intact replicas should serve](decisions/proving-a-disk-current.md)
- 2027-01-10 [`recover` must not guess](decisions/recover-without-guessing.md)
- 2027-01-10 [Verdicts on the known bugs of recovery and operation](decisions/known-bug-verdicts-recovery.md)

In `bugs/`:

- 2027-01-09 [`recover` decided on each node alone](bugs/recover-in-two-phases.md)
- 2027-01-09 [A wiped majority lost rulings silently](bugs/wiped-majority.md)
- 2027-01-09 [A restart stopped a shard that had one replica down](bugs/restart-with-one-replica-down.md). *Partly superseded* by [proving-a-disk-current](decisions/proving-a-disk-current.md)
- 2027-01-09 [After `recover`, a lost ruling read as 404 and could be ruled again](bugs/loss-after-recover.md)
- 2027-01-09 [`recover` forked the cluster map](bugs/map-fork-after-recover.md). *Partly superseded* by [random-history-ids](decisions/random-history-ids.md)
- 2027-01-09 [`recover` refused a peer without replicas, and omitted lost shards](bugs/recover-with-empty-peer.md)
- 2027-01-09 [Two restarted replicas confirmed each other, and lost rulings](bugs/stale-witness.md)
- 2027-01-09 [`recover` committed a survivor's uncommitted entries](bugs/recover-commits-uncommitted-entries.md). *Partly superseded* by [recover-without-guessing](decisions/recover-without-guessing.md)
- 2027-01-09 [After `recover` with one lost and one old disk, lost rulings read as 404](bugs/recover-with-old-disk.md). *Partly superseded* by [recover-without-guessing](decisions/recover-without-guessing.md)
- 2027-01-09 [A frozen node that was declared lost stopped the recovered shards](bugs/recover-readmits-frozen-node.md)
- 2027-01-09 [Recovering the first shard duplicated rooms of other shards](bugs/keys-after-recover.md)
- 2027-01-09 [A repeated judgement succeeded for a question that `recover` had discarded](bugs/judgement-of-discarded-question.md)
- 2027-01-09 [An excluded node passed its reset to replacements](bugs/excluded-node-spreads-reset.md)
- 2027-01-09 [Empty control members found another cluster](bugs/empty-control-group.md)
- 2027-01-09 [Old disks from a time of fewer members gave two winners](bugs/old-copy-of-sole-member.md). *Partly superseded* by [recover-without-guessing](decisions/recover-without-guessing.md)
- 2027-01-09 [Another cluster's watermarks stopped three intact disks](bugs/foreign-watermark.md)
- 2027-01-09 [An old copy of a sole member passed the check after another old copy](bugs/second-old-copy.md)
- 2027-01-09 [`recover` skipped a control group that had just formed on empty disks](bugs/recover-during-control-election.md)
- 2027-01-10 [The last known issues of `recover` and of old files](bugs/last-recovery-issues.md)
- 2027-01-09 [Two recoveries from one log shared feed positions](bugs/second-recovery.md). *Superseded* by [random-history-ids](decisions/random-history-ids.md)
- 2027-01-09 [`recover` skipped the published rulings on a disk of an earlier release](bugs/recover-of-earlier-release.md). *Superseded* by [recover-without-guessing](decisions/recover-without-guessing.md)
- 2027-01-10 [A start or a stop could leave no proof of a disk](bugs/proofs-lost-in-a-start.md)
- 2027-01-10 [`recover` discarded rulings that a survivor held](bugs/recover-discarded-surviving-rulings.md)
- 2027-01-10 [One node was down, another restarted, and every shard stopped](bugs/restart-beside-a-failed-node.md)
- 2027-01-10 [Four rare stops and delays around repairs and upgrades](bugs/recovery-leftovers.md)

## Backup and restore

In `decisions/`:

- 2027-01-08 [Backup and restore](decisions/backup-and-restore.md). *Partly superseded* by [random-history-ids](decisions/random-history-ids.md)
- 2027-01-10 [A history is identified by random numbers, not by the wall clock](decisions/random-history-ids.md)
- 2027-01-10 [Continuous backup](decisions/continuous-backup.md)

In `bugs/`:

- 2027-01-09 [A partition that was newer than the backup had no resume cursor](bugs/lost-feed-partition.md)
- 2027-01-09 [A cluster restored another file than the one it was prepared for](bugs/restore-of-other-file.md)
- 2027-01-09 [Retention deleted a restored room soon after its close](bugs/restored-closed-room.md)
- 2027-01-09 [A restored idempotency key named a missing or stale room](bugs/restored-idempotency-keys.md)
- 2027-01-09 [A running feed consumer reported only its first restore](bugs/consumer-across-two-restores.md)
- 2027-01-09 [Restored shards ignored the replication factor](bugs/restored-shard-replica-count.md)
- 2027-01-09 [A feed consumer that started after a restore missed a lost partition](bugs/partition-lost-before-start.md)
- 2027-01-09 [After `recover`, a backup and a restore, a repeated creation made another room](bugs/restore-misses-successor.md)
- 2027-01-09 [Restoring an older and then a newer backup skipped or repeated feed events](bugs/feed-across-forked-histories.md)
- 2027-01-09 [A restored cluster without its restore settings ruled a question again](bugs/restore-settings.md)
- 2027-01-09 [A backup omitted a new shard](bugs/backup-from-a-stale-map.md)
- 2027-01-09 [The status could hide an unfinished restore](bugs/restore-risk-after-recovery.md)
- 2027-01-10 [The follower never read its archive](bugs/archive-was-never-read.md)
- 2027-01-10 [A restored ruling could never be released](bugs/withheld-ruling-after-restore.md)
- 2027-01-09 [A second restore of one file made consumers skip payouts](bugs/second-restore.md). *Superseded* by [random-history-ids](decisions/random-history-ids.md)
- 2027-01-10 [A point of the archive had a show's ruling, but none of its answers](bugs/inconsistent-archive-point.md)
- 2027-01-10 [The continuous backup lost its history, or its checks](bugs/archive-clock-and-checkpoints.md)

## Membership and deployment

In `decisions/`:

- 2027-01-08 [Control group and placement](decisions/control-group.md). *Partly superseded* by [shards-for-each-node](decisions/shards-for-each-node.md)
- 2027-01-08 [What a rebuild costs a burst](decisions/rebuild.md)
- 2027-01-08 [Cluster identity](decisions/cluster-identity.md)
- 2027-01-08 [Status during failures](decisions/status-probes.md)
- 2027-01-08 [Keeping the load even](decisions/load-balance.md)
- 2027-01-10 [Founders and old files: what a node cannot know](decisions/indistinguishable-origins.md)
- 2027-01-10 [Headroom for a lost machine or zone](decisions/headroom.md)
- 2027-01-10 [Rebalancing must not feed an overload](decisions/rebalancing-under-overload.md)
- 2027-01-10 [Several shards on a large node](decisions/shards-for-each-node.md)
- 2027-01-10 [The Helm chart](decisions/kubernetes.md)
- 2027-01-10 [Handovers and open questions](decisions/handovers-and-open-questions.md)
- 2027-01-10 [Two processes with one node ID and address are ordered by generations](decisions/process-generations.md)

In `bugs/`:

- 2027-01-09 [An outage cancelled a drain](bugs/drain-tombstones.md)
- 2027-01-09 [A duplicate node ID evicted the running node](bugs/duplicate-node-id.md)
- 2027-01-09 [Status hid a follower without a leader](bugs/leaderless-follower.md)
- 2027-01-09 [Founders with empty disks formed a second cluster](bugs/second-founding.md)
- 2027-01-09 [A drain removed every endpoint of a token](bugs/endpoint-leases.md)
- 2027-01-09 [A drain that could never finish was accepted](bugs/drain-after-lower-replication-factor.md)
- 2027-01-09 [A drain succeeded after an attempt with its key was refused](bugs/refused-drain-outcome.md)
- 2027-01-09 [A drain took a token's last endpoint while that node restarted](bugs/drain-of-restarting-endpoint.md)
- 2027-01-09 [Status missed a failed link between two followers](bugs/follower-link.md)
- 2027-01-09 [The rooms of a starved node sometimes stayed slow](bugs/slow-node-rooms-stay-slow.md)
- 2027-01-09 [A seed that restarted at a new address never rejoined](bugs/seed-address-change.md)
- 2027-01-09 [A shard that never formed blocked backups and room lists](bugs/unformed-shard.md)
- 2027-01-10 [Rebuilds stalled behind stopped shards and control leader changes](bugs/rebuild-stalls.md)
- 2027-01-10 [Nodes that did not start, and false reports](bugs/starts-and-false-reports.md)
- 2027-01-10 [A replaced node's first process still voted](bugs/two-processes-with-one-id.md)
- 2027-01-10 [A replaced process voted under its successor's name, or kept a node from reaching the successor](bugs/replaced-process-with-the-same-name.md)

## Upgrades and stored formats

In `decisions/`:

- 2027-01-09 [Logs of release 0.3.0 replay to the same bytes](decisions/log-replay-check.md)
- 2027-01-10 [A rolling upgrade starts from 0.4.0](decisions/upgrades-from-0.4.0.md)

In `bugs/`:

- 2027-01-09 [A backup at protocol version 2 restored rooms without settings, and voids without events](bugs/backup-without-checkpoints.md). *Partly superseded* by [upgrades-from-0.4.0](decisions/upgrades-from-0.4.0.md)
- 2027-01-09 [The protocol version rose while an old node was down](bugs/lost-member-version-raise.md)
- 2027-01-09 [Replaying a log of 0.1.0 lost flags, and stopped the intact replica](bugs/flag-of-first-release.md)
- 2027-01-09 [A late winner during the upgrade from 0.2.0 was never reported](bugs/late-winner-during-upgrade.md). *Partly superseded* by [upgrades-from-0.4.0](decisions/upgrades-from-0.4.0.md)
- 2027-01-09 [The roster migration dropped players, undid removals and skipped restored shards](bugs/roster-merge.md)
- 2027-01-09 [A roster page behind a deletion stopped every replica](bugs/migration-behind-deletion.md)
- 2027-01-09 [A disk error in the migration of format 1 exited with code 1](bugs/migration-exit-code.md)
- 2027-01-09 [A backup failed when the protocol version rose](bugs/backup-at-end-of-upgrade.md). *Superseded* by [upgrades-from-0.4.0](decisions/upgrades-from-0.4.0.md)
- 2027-01-09 [A delayed prompt gave a verified win during an upgrade](bugs/prompt-delay-during-upgrade.md). *Superseded* by [upgrades-from-0.4.0](decisions/upgrades-from-0.4.0.md)
- 2027-01-09 [One `excessive_delay` refusal in a rolling upgrade](bugs/excessive-delay-during-upgrade.md). *Superseded* by [upgrades-from-0.4.0](decisions/upgrades-from-0.4.0.md)
- 2027-01-09 [Release 0.3.0 restored a backup of 0.4.0, and misread it](bugs/new-backup-in-old-release.md). *Superseded* by [upgrades-from-0.4.0](decisions/upgrades-from-0.4.0.md)
- 2027-01-09 [Going back to 0.3.0 after `recover` ruled a published question again](bugs/rollback-after-recover.md). *Superseded* by [upgrades-from-0.4.0](decisions/upgrades-from-0.4.0.md)
- 2027-01-09 [The `backup` command of 0.3.0 labelled an upgraded cluster's data as its own format](bugs/old-backup-command.md). *Superseded* by [upgrades-from-0.4.0](decisions/upgrades-from-0.4.0.md)
- 2027-01-09 [`status` called recovered shards healthy while they answered 503](bugs/status-of-recovered-shards.md). *Superseded* by [upgrades-from-0.4.0](decisions/upgrades-from-0.4.0.md)
- 2027-01-10 [Protocol 5 and format 5 changed after their release](bugs/version-5-changed-after-its-release.md)

## Overload and resource limits

In `decisions/`:

- 2027-01-08 [250,000 players on one machine, join spikes and heap](decisions/overload-on-one-machine.md). *Partly superseded* by [backpressure](decisions/backpressure.md)
- 2027-01-08 [Why overload cost answers](decisions/overload.md). *Partly superseded* by [backpressure](decisions/backpressure.md)
- 2027-01-08 [Limits on what clients can hold](decisions/client-resource-limits.md)
- 2027-01-08 [One backpressure rule](decisions/backpressure.md)
- 2027-01-09 [A copy of each prompt on each event loop](decisions/prompt-copies.md)
- 2027-01-09 [One ruling wakes 19,000 long polls](decisions/pages-in-progress.md)
- 2027-01-10 [Pacing prompts before a backlog exists](decisions/prompt-pacing.md)
- 2027-01-10 [Verdicts on the known bugs of overload](decisions/known-bug-verdicts-overload.md)
- 2027-01-10 [The order of work in an overload](decisions/order-of-work-in-an-overload.md)

In `bugs/`:

- 2027-01-09 [Unknown field names froze a node](bugs/unknown-field-names.md)
- 2027-01-09 [A seated player at the connection limit](bugs/seated-player-at-connection-limit.md)
- 2027-01-09 [Idle connections to the peer port](bugs/peer-port-handshakes.md)
- 2027-01-09 [Unsent output outside its budget](bugs/uncharged-unsent-output.md)
- 2027-01-09 [Long polls kept writes from a primary](bugs/long-polls-block-writes.md)
- 2027-01-09 [Reruns of the unexplained overload and restart failures](bugs/overload-reruns.md)
- 2027-01-10 [With a low open-file limit, joins halted all nodes](bugs/descriptors-for-replicas.md)
- 2027-01-10 [A full port evicted the slowest link's handshake](bugs/full-port-evicts-slow-rejoin.md)
- 2027-01-10 [A network queue of over 1 s hedged most players](bugs/hedges-behind-a-long-queue.md)
- 2027-01-10 [A node that dropped SYNs reported that it took joins](bugs/hidden-accept-backlog.md)
- 2027-01-10 [The balancer moved players while standbys were being replaced](bugs/moves-competed-with-standbys.md)
- 2027-01-10 [No alert fired for rulings without a winner](bugs/no-alert-without-a-winner.md)
- 2027-01-10 [A new primary ran out of heap](bugs/primary-kept-question-bodies.md)
- 2027-01-10 [One room's answers held another room's prompts](bugs/slow-commits-starve-prompts.md)
- 2027-01-10 [A slightly slow node prevented the relief of a starved one](bugs/slow-node-quota-blocks-relief.md)
- 2027-01-10 [Players lacked a standby for rounds after the loss of a zone](bugs/standbys-missing-after-zone-loss.md)

## Speed and scale

In `decisions/`:

- 2027-01-08 [Service lag in the burst](decisions/burst-latency.md). *Partly superseded* by [commit-path](decisions/commit-path.md)
- 2027-01-08 [Warm-up and the JIT compiler](decisions/warm-up.md)
- 2027-01-08 [Large clusters: start-up, idle cost and failed runs](decisions/large-clusters.md)
- 2027-01-08 [Closing a room of 100,000 players](decisions/large-rooms.md). *Partly superseded* by [commit-path](decisions/commit-path.md)
- 2027-01-08 [A node's start, and the cost of a full restart](decisions/start-up.md)
- 2027-01-08 [Short steps for a room of 100,000](decisions/shard-steps.md)
- 2027-01-08 [Batch openings and long polls during a burst](decisions/host-path.md)
- 2027-01-08 [The garbage collector](decisions/collector.md)
- 2027-01-08 [The commit path](decisions/commit-path.md). *Partly superseded* by [follower-pacing-removed](bugs/follower-pacing-removed.md)
- 2027-01-08 [The cost of players' sockets](decisions/player-sockets.md)
- 2027-01-08 [A primary killed at the peak](decisions/killed-primary.md). *Partly superseded* by [waiting-policy](decisions/waiting-policy.md)
- 2027-01-10 [Where the time goes with 250,000 players on 32 cores](decisions/where-the-time-goes.md)
- 2027-01-10 [What a burst costs behind the gateway](decisions/primary-cost.md)
- 2027-01-10 [What a player costs the gateway](decisions/gateway-costs.md)
- 2027-01-10 [Sending fewer packets](decisions/packets.md)
- 2027-01-10 [What a node does for speed, and what it costs](decisions/speed-trade-offs.md)
- 2027-01-08 [The burst on separate machines](decisions/separate-machines.md). *Superseded* by [where-the-time-goes](decisions/where-the-time-goes.md)
- 2027-01-10 [Sizing and figures of release 0.3.0](decisions/sizing-of-0.3.0.md). *Superseded* by [where-the-time-goes](decisions/where-the-time-goes.md)

## Benchmarks and the load generator

In `decisions/`:

- 2027-01-08 [The load generator's own lag](decisions/load-generator.md)
- 2027-01-08 [The baseline](decisions/baseline.md)
- 2027-01-08 [A measurement that can decide](decisions/measurement.md). *Partly superseded* by [minimal-baseline](decisions/minimal-baseline.md)
- 2027-01-10 [Departures in the load generator](decisions/generated-departures.md)
- 2027-01-10 [The load generator's sockets and compiler](decisions/generator-sockets.md)
- 2027-01-10 [The baseline is the minimal server](decisions/minimal-baseline.md)
- 2027-01-08 [Baseline servers](decisions/baselines.md). *Superseded* by [minimal-baseline](decisions/minimal-baseline.md)

In `bugs/`:

- 2027-01-09 [Wrong winners after a restart: the generator held the dials](bugs/dial-backlog.md)
- 2027-01-10 [`fairbuzz load` could not inject faults into a cluster with a private authority](bugs/load-faults-with-private-authority.md)

## Tests

In `decisions/`:

- 2027-01-08 [The deterministic simulation](decisions/simulation.md). *Partly superseded* by [shared-checker](decisions/shared-checker.md)
- 2027-01-08 [Faults on real processes](decisions/fault-testing.md)
- 2027-01-08 [Tests on a machine that stalls](decisions/test-stalls.md)
- 2027-01-08 [One checker, and tests that charge real connection costs](decisions/shared-checker.md)
- 2027-01-09 [Running tests without their fixes](decisions/tests-without-their-fixes.md)
- 2027-01-09 [Do the tests of recovery fail without their fixes?](decisions/recovery-test-mutations.md). *Partly superseded* by [recover-without-guessing](decisions/recover-without-guessing.md)
- 2027-01-10 [Checking shows](decisions/checking-shows.md)
- 2027-01-10 [Verdicts on the known bugs of 0.5.0: resources and tests](decisions/known-bug-verdicts-resources-and-tests.md)

In `bugs/`:

- 2027-01-09 [The rolling upgrade test's load ended before the upgrade](bugs/upgrade-test-load-duration.md)
- 2027-01-09 [The test of slow votes could livelock](bugs/slow-vote-test.md)
- 2027-01-09 [The warm-up ended early on a busy machine](bugs/warm-up-idle-host.md)
- 2027-01-09 [Two regression cases of late answers no longer reach their assertions](bugs/replaced-late-winner-case.md)
- 2027-01-09 [A test's close raced with the JDK's automatic pong](bugs/close-races-automatic-pong.md)
- 2027-01-09 [Two tests that failed beside other load](bugs/tests-beside-other-load.md)
- 2027-01-10 [Four failures in one run of the fault tests](bugs/races-in-fault-tests.md)
- 2027-01-10 [Tests that failed on a busy machine](bugs/tests-on-a-busy-machine.md)
- 2027-01-10 [The SDK's unit tests depended on a random jitter](bugs/random-jitter-in-sdk-tests.md)

## Independent checks and reviews

In `decisions/`:

- 2027-01-09 [Review of the limits, loosened checks and unexplained runs of release 0.3.0](decisions/limits-review.md). *Partly superseded* by [review-of-replaced-tests-and-limits](decisions/review-of-replaced-tests-and-limits.md)
- 2027-01-09 [Review of the tests that changed since release 0.3.0](decisions/changed-tests-review.md)
- 2027-01-09 [The unreproduced leads of release 0.3.0](decisions/leads-review.md)
- 2027-01-09 [Verdicts on the remaining limits of release 0.3.0](decisions/remaining-limits.md). *Partly superseded* by [review-of-replaced-tests-and-limits](decisions/review-of-replaced-tests-and-limits.md)
- 2027-01-10 [Review of replaced tests and of limits](decisions/review-of-replaced-tests-and-limits.md)
- 2027-01-10 [Review of the changes for shows and capacity](decisions/review-of-shows-and-capacity-changes.md)
- 2027-01-10 [Review of the quiz and production changes](decisions/review-of-the-quiz-and-production-changes.md)
- 2027-01-10 [The independent check of release 0.5.0](decisions/release-check-0.5.0.md)
- 2027-01-10 [Review of the tests that changed in 0.6.0](decisions/review-of-changed-tests-0.6.0.md)
- 2027-01-10 [Review of changed tests and of the verdicts "impossible"](decisions/review-of-later-changed-tests-0.6.0.md)

In `bugs/`:

- 2027-01-08 [The independent promise check](bugs/promise-check.md). *Partly superseded* by [promise-check-with-sdk](bugs/promise-check-with-sdk.md)
- 2027-01-08 [Checking the promises with the real SDK](bugs/promise-check-with-sdk.md)
- 2027-01-09 [Attempts to break the fixes of limits, keys, disks and clients](bugs/break-attempts-node-limits.md)
- 2027-01-09 [Attempts to break the fixes of payouts, reads, erasure and audits](bugs/break-attempts-host-results.md)
- 2027-01-09 [Attempts to break the fixes of retention, snapshots, undone writes and recovery](bugs/break-attempts-data-loss.md)
- 2027-01-10 [An independent check of withholding, the upgrade and recovery](bugs/independent-check-of-withholding-and-recovery.md)
- 2027-01-10 [An independent check of the waiting policy, the standby and closing](bugs/independent-check-of-the-waiting-policy.md)
- 2027-01-10 [An independent check of shows, the alarm's census and large nodes](bugs/independent-check-of-shows.md)
- 2027-01-10 [Independent check of the quiz](bugs/independent-check-of-the-quiz.md)
- 2027-01-10 [Independent check of the continuous backup, scoped keys and one URL](bugs/independent-check-of-production-features.md)
