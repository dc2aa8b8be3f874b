# Verdicts on the known bugs of the clients and pages

Browser tests are in `web/test/browser`, and unit tests in `web/test/unit`.

| Bug | Verdict | Evidence |
|---|---|---|
| A tap that slips 16 px on a choice or the buzzer is dropped | Fixed, also [with a picture](../bugs/slip-on-a-page-that-scrolls.md). Where a question is too long for the screen, a vertical slip is a scroll | `touch.spec.js`, `player-layout.spec.js` |
| Media decoding past 40 ms counts as reaction time | Open, by choice: the SDK could time from the display, and leave a close win unverified. Verifying the decoding time is impossible. The key arrives with the prompt, so nothing can be decoded earlier. A device that decodes for 300 ms and reacts in 200 ms sends the same frames at the same times as a script that decodes at once, reacts in 500 ms and claims the difference. Crediting one credits the other | Expected failure in `media.test.js`; [the options](sealed-media.md) |
| A second host tab keeps "Wins this question" and old standings; a row denies a late answer that the verdict cites; "End quiz" does not warn of a contested win | Fixed | `host-judgements.spec.js` (the last two tests), `host-quiz.spec.js` (the first) |
| The host page changes choices such as "A. Lincoln" and "*NSYNC"; pasted names merge | Fixed: each choice has its own field, and each line is one name | `host-forms.spec.js`, `host-invitations.spec.js` |
| Without a DOM, the SDK takes a seat and throws at the first prompt | Fixed | `timing.test.js` ("without a document"), `platforms.test.js` |
| A leave without a working connection keeps the seat | [Fixed beside a dead connection](../bugs/leave-beside-dead-connection.md). Open if the session has no connection | `RemovalReplayTest`; expected failure in `connections.test.js` |
| The projector cuts off a ranking and shows a buzzer; old notices fill a phone; a choice is off the screen in landscape orientation; invitation codes shift | Fixed. Screenshots at 320x480, 375x553, 658x320, 750x342 and 1920x1080 showed [three more faults](../bugs/page-messages.md), which are fixed too | `player-layout.spec.js`, `host-invitations.spec.js` |
| Clients before 0.3.0 can lose an answer when several nodes fail | Fixed in the clients since 0.3.0. Open for the older ones, whose dial policy no server can change; they have no test of it | [The earlier verdict](remaining-limits.md), `scenarios/reconnect` |
