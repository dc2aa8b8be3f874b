package io.fairbuzz.loadtest.check;

import static io.fairbuzz.loadtest.history.RoomFixture.START_AT;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.loadtest.check.Findings.Counter;
import io.fairbuzz.loadtest.history.Interruption;
import io.fairbuzz.loadtest.history.JudgementHistory;
import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.QuestionRecord.RulingRead;
import io.fairbuzz.loadtest.history.RoomFixture;
import io.fairbuzz.loadtest.workload.Draws.Honesty;
import io.fairbuzz.loadtest.workload.Workloads;
import io.fairbuzz.protocol.host.LateAnswer;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class HistoryCheckerTest {
    private final RoomFixture fixture = new RoomFixture();

    record Defect(Violation expectedKind, String description, Consumer<RoomFixture> mutation) {}

    static List<Defect> listDefects() {
        return List.of(
                new Defect(Violation.CHANGED_RULING, "a frame differs", room -> room.getRound("b").rulingFingerprint++),
                new Defect(Violation.CHANGED_RULING, "own rank differs", room -> room.getRound("b").rank = 1),
                new Defect(
                        Violation.CHANGED_RULING,
                        "a replica has another digest",
                        room -> room.question.reads.add(new RulingRead("n2", 200, "other", 0))),
                new Defect(Violation.CHANGED_RULING, "replicas have different bytes", room -> {
                    room.question.reads.add(new RulingRead("n1", 200, "digest", 1));
                    room.question.reads.add(new RulingRead("n2", 200, "digest", 2));
                }),
                new Defect(Violation.LOST_RULING, "absent after the run", room -> room.question.ruling = null),
                new Defect(
                        Violation.LOST_RULING,
                        "202 after a delivery",
                        room -> room.question.reads.add(new RulingRead("n2", 202, null, 0))),
                new Defect(Violation.LOST_RULING, "404 after a failed read", room -> {
                    room.question.ruling = null;
                    room.question.reads.add(new RulingRead("any node", 0, null, 0));
                    room.question.reads.add(new RulingRead("any node", 404, null, 0));
                }),
                new Defect(Violation.UNREADABLE_RULING, "no response", room -> {
                    room.question.ruling = null;
                    room.question.reads.add(new RulingRead("any node", 0, null, 0));
                }),
                new Defect(
                        Violation.MISSING_DELIVERY, "a long poll never returns", room -> room.question.polled = true),
                new Defect(Violation.WRONG_ORDER, "arrival order", room -> room.publishRuling("b", "c", "a")),
                new Defect(
                        Violation.WRONG_CUTOFF,
                        "notice below the final cutoff",
                        room -> room.getRound("c").lowestCutoffUs = 500_000L),
                new Defect(Violation.WRONG_CUTOFF, "cutoff without buzzer mode", room -> {
                    room.cutoffMicros = 500_000;
                    room.publishRuling("a", "b", "c");
                }),
                new Defect(Violation.SILENT_DROP, "no reply", room -> room.getRound("c").reply = null),
                new Defect(Violation.ADDED_AFTER_REFUSAL, "late but ranked", room -> room.getRound("c").reply = "late"),
                new Defect(Violation.RECEIPT_NOT_HONORED, "not ranked", room -> room.publishRuling("a", "b")),
                new Defect(Violation.RECEIPT_NOT_HONORED, "another time", room -> room.getRound("c").acceptedUs++),
                new Defect(
                        Violation.INVALID_ANSWER_ACCEPTED,
                        "a time that was not sent",
                        room -> room.getRound("c").reportedUs++),
                new Defect(
                        Violation.IMPOSSIBLE_TIME_ACCEPTED,
                        "400 ms within exactly 356 ms",
                        room -> room.getRound("c").exactRoundTripUs = 356_000),
                new Defect(Violation.FALSE_REFUSAL_REASON, "400 ms as a false start", room -> {
                    room.getRound("c").reply = "false_start";
                    room.publishRuling("a", "b");
                }),
                new Defect(Violation.UNFLAGGED_UNDERSTATEMENT, "a page script wins", room -> {
                    room.getPlayer("a").honesty = Honesty.UNDER_REPORT;
                    room.getRound("a").trueReactionUs = 400_001;
                }),
                new Defect(Violation.UNFLAGGED_UNDERSTATEMENT, "a native client wins by over 1.1 s", room -> {
                    room.getPlayer("a").honesty = Honesty.INFLATE_RTT;
                    room.getRound("a").trueReactionUs = 1_400_001;
                }),
                new Defect(Violation.UNFLAGGED_UNDERSTATEMENT, "over 2 s at rank 3", room -> {
                    room.getPlayer("c").honesty = Honesty.INFLATE_RTT;
                    room.getRound("c").trueReactionUs = 2_400_001;
                }),
                new Defect(Violation.WRONGLY_VERIFIED_WINNER, "a native client wins", room -> {
                    room.getPlayer("a").honesty = Honesty.INFLATE_RTT;
                    room.getRound("a").trueReactionUs = 350_001;
                    room.winnerVerified = true;
                    room.publishRuling("a", "b", "c");
                }),
                new Defect(Violation.WRONGLY_VERIFIED_WINNER, "450 ms after the room's first prompt", room -> {
                    room.winnerVerified = true;
                    room.publishRuling("a", "b", "c");
                }),
                new Defect(Violation.WRONG_JUDGEMENT, "the runner-up is skipped", room -> room.publishOutcome("c")),
                new Defect(
                        Violation.WRONG_LATE_WINNER,
                        "an accepted answer",
                        room -> room.publishOutcome("b", new LateAnswer("c", 250_000))),
                new Defect(Violation.WRONG_LATE_WINNER, "omitted", room -> {
                    room.getRound("b").reply = "late";
                    room.publishRuling("a", "c");
                    room.publishOutcome("c");
                }),
                new Defect(Violation.WRONGLY_VERIFIED_WINNER, "at the wall-time limit", room -> {
                    room.winnerVerified = true;
                    room.closeReason = "time_limit";
                    room.question.sentAt = START_AT - 60_000_000;
                    room.publishRuling();
                }),
                new Defect(Violation.WRONG_ORDER, "a winner at the wall-time limit", room -> {
                    room.closeReason = "time_limit";
                    room.question.sentAt = START_AT - 60_000_000;
                    room.publishRuling("a", "b", "c");
                }),
                new Defect(
                        Violation.WRONG_JUDGEMENT,
                        "missing in the feed",
                        room -> room.addJudgements().events.remove(1)),
                new Defect(Violation.WRONG_JUDGEMENT, "stale outcome", room -> {
                    JudgementHistory history = room.addJudgements();
                    history.reads.add(new JudgementHistory.OutcomeRead(
                            history.acknowledged.getFirst(),
                            new Outcome(
                                    "room",
                                    1,
                                    "digest",
                                    "deadline",
                                    3,
                                    false,
                                    "a",
                                    List.of(),
                                    false,
                                    null,
                                    List.of(),
                                    List.of(),
                                    false)));
                }),
                new Defect(Violation.WRONG_JUDGEMENT, "wrong winner in a frame", room -> {
                    room.addJudgements();
                    room.getRound("b").outcomes =
                            List.of(new ServerMessage.JudgedOutcome(1, 1, false, "c", null, List.of("a")));
                }),
                new Defect(
                        Violation.INCOMPLETE_DELETION,
                        "a replica keeps the ruling",
                        room -> room.addJudgements()
                                .deletions
                                .getFirst()
                                .localStatuses()
                                .add(200)),
                new Defect(Violation.PROTOCOL_ERROR, "an early wall-time limit", room -> {
                    room.closeReason = "time_limit";
                    room.publishRuling("a", "b", "c");
                }),
                new Defect(Violation.FALSE_REFUSAL_REASON, "an honest answer 2 s late", room -> {
                    room.getRound("c").reply = "excessive_delay";
                    room.getRound("c").replyReadAt += 2_000_000;
                    room.publishRuling("a", "b");
                }),
                new Defect(Violation.COUNTED_TWICE, "two entries", room -> room.publishRuling("a", "b", "b", "c")),
                new Defect(Violation.IMPOSSIBLE_TIME_ACCEPTED, "462 ms within 427 ms", room -> {
                    room.setReaction("c", 462_000);
                    room.publishRuling("a", "b", "c");
                }),
                new Defect(Violation.INVALID_ANSWER_ACCEPTED, "unknown player", room -> room.room.players.removeLast()),
                new Defect(Violation.INVALID_ANSWER_ACCEPTED, "false start", room -> {
                    room.setReaction("a", 99_999);
                    room.publishRuling("a", "b", "c");
                }),
                new Defect(
                        Violation.INCONSISTENT_REPLY,
                        "refusal after a receipt",
                        room -> room.getRound("a").recordReply("late", START_AT)),
                new Defect(Violation.MISSING_DELIVERY, "no ruling", room -> room.getRound("b").rulingReadAt = 0),
                new Defect(Violation.MISSING_DELIVERY, "no prompt", room -> {
                    room.getPlayer("c").rounds.clear();
                    room.publishRuling("a", "b");
                }),
                new Defect(
                        Violation.PROTOCOL_ERROR,
                        "elapsed_us for a seated session",
                        room -> room.getRound("b").elapsedUs = 1));
    }

    @Test
    void correctHistoryPasses() {
        fixture.publishOutcome("b");
        fixture.addJudgements();
        Findings findings = checkHistory("");
        assertThat(findings.hasFailure()).isFalse();
        assertThat(findings.getCount("fiber", Counter.ELIGIBLE_ANSWERS)).isEqualTo(3);
    }

    @ParameterizedTest
    @MethodSource("listDefects")
    void defectIsDetectedAsItsKindOnly(Defect defect) {
        defect.mutation().accept(fixture);
        Findings findings = checkHistory("");
        assertThat(findings.violations).containsOnlyKeys(defect.expectedKind());
        assertThat(findings.hasFailure()).isTrue();
    }

    @Test
    void everyKindHasADefect() {
        assertThat(Stream.concat(
                        listDefects().stream().map(Defect::expectedKind),
                        ShowCheckerTest.listDefects().stream().map(ShowCheckerTest.Defect::expectedKind)))
                .contains(Violation.values());
    }

    @Test
    void tieIsOrderedByHash() {
        fixture.setReaction("c", 300_000);
        // The SHA-256 of room:1:b starts with 5e57, and that of room:1:c with d9f0.
        fixture.publishRuling("a", "b", "c");
        assertThat(checkHistory("").violations).isEmpty();
        fixture.publishRuling("a", "c", "b");
        assertThat(checkHistory("").violations).containsOnlyKeys(Violation.WRONG_ORDER);
    }

    @ParameterizedTest
    @CsvSource({"550000, 0, 1", "550001, 0, 0", "450000, 100000, 1", "450000, 100001, 0", "0, 3000001, 0"})
    void lateFastestAnswerIsAWrongWinnerOnlyIfEligible(long uplinkMicros, long injectedMicros, int expectedCount) {
        fixture.getRound("a").reply = "late";
        fixture.getRound("a").uplinkDelayUs = uplinkMicros;
        fixture.getPlayer("a").interruptions.add(Interruption.ofStall(1, START_AT + 400_000, injectedMicros));
        fixture.publishRuling("b", "c");
        Findings findings = checkHistory("");
        assertThat(findings.violations).isEmpty();
        assertThat(findings.wrongWinnerCount).isEqualTo(expectedCount);
        assertThat(findings.sumCounts(Counter.ELIGIBLE_REFUSED)).isEqualTo(expectedCount);
        assertThat(findings.sumCounts(Counter.HONEST_REFUSED)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"0.25, true", "0.24, false"})
    void onlyAWidespreadResetIsAServiceFault(double share, boolean expected) {
        assertThat(ServiceFaults.includesReset(share)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"100000, 1", "100001, 0"})
    void proxyStallIsLinkDelayOnlyUntilTheNextWelcome(long stalledMicros, int expectedCount) {
        fixture.getRound("a").reply = "late";
        fixture.getRound("a").uplinkDelayUs = 450_000;
        fixture.getPlayer("a").recordProxyStall(START_AT + 200_000, START_AT + 9_000_000);
        fixture.getPlayer("a").endProxyStalls(START_AT + 200_000 + stalledMicros);
        fixture.publishRuling("b", "c");
        assertThat(checkHistory("").wrongWinnerCount).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"late, 100000, 1", "late, 100001, 0", "exceeds_round_trip, 5000000, 1"})
    void generatorLagExemptsOnlyARefusalForDelay(String reason, long lagMicros, int expectedCount) {
        fixture.getRound("a").reply = reason;
        fixture.getRound("a").writeLagUs = lagMicros;
        fixture.publishRuling("b", "c");
        Findings findings = checkHistory("");
        assertThat(findings.sumCounts(Counter.ELIGIBLE_REFUSED)).isEqualTo(expectedCount);
        assertThat(findings.sumCounts(Counter.REFUSED_AFTER_GENERATOR_LAG)).isEqualTo(1 - expectedCount);
        assertThat(findings.hasFailure()).isTrue();
    }

    /** Two dials wait together for {@code waitMillis}, until {@code leadMillis} before the ruling. */
    @ParameterizedTest
    @CsvSource({
        "late, 1001, 0, 1",
        "late, 1000, 0, 0",
        "late, 5000, 7200, 0",
        "late, 5000, -4000, 0",
        "exceeds_round_trip, 5000, 0, 0"
    })
    void dialLagBeforeTheRulingIsReportedAndExemptsNothing(
            String reason, long waitMillis, long leadMillis, int expectedCount) {
        long dialedAt = fixture.getRound("b").rulingReadAt - leadMillis * 1000;
        fixture.getPlayer("a").recordDialWait(dialedAt - waitMillis * 1000, dialedAt - 1);
        fixture.getPlayer("a").recordDialWait(dialedAt - waitMillis * 500, dialedAt);
        fixture.getRound("a").reply = reason;
        fixture.publishRuling("b", "c");
        Findings findings = checkHistory("");
        assertThat(findings.sumCounts(Counter.REFUSED_AFTER_DIAL_LAG)).isEqualTo(expectedCount);
        assertThat(findings.sumCounts(Counter.ELIGIBLE_REFUSED)).isOne();
        assertThat(findings.wrongWinnerCount).isOne();
    }

    @ParameterizedTest
    @CsvSource({
        "CLOSE, 900000, 1, 1",
        "CLOSE, 900001, 1, 0",
        "CLOSE, 900000, 2, 0",
        "SERVICE, 900000, 2, 1",
        "SILENT_LOSS, 80000, 1, 0"
    })
    void connectionSetupIsLinkDelayOnlyAfterASilentLossOrASecondClose(
            Interruption.Cause cause, long rttMicros, int setupCount, int expectedCount) {
        fixture.getRound("a").reply = "late";
        fixture.getPlayer("a")
                .interruptions
                .addAll(Collections.nCopies(
                        setupCount,
                        new Interruption(cause, START_AT, START_AT + 4 * rttMicros, 4 * rttMicros, rttMicros)));
        fixture.publishRuling("b", "c");

        assertThat(checkHistory("").sumCounts(Counter.ELIGIBLE_REFUSED)).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"a, true, false", "a, false, true", "b, true, true", "b, false, false"})
    void lateWinnerAtTheWallTimeLimitBeatsEveryAcceptedAnswer(
            String playerId, boolean isReported, boolean expectsViolation) {
        fixture.closeReason = "time_limit";
        fixture.question.sentAt = START_AT - 60_000_000;
        var late = fixture.getRound(playerId);
        late.reply = "late";
        fixture.publishRuling();
        late.status = "no_answer";
        var lateWinners = isReported ? List.of(new LateAnswer(playerId, late.reportedUs)) : List.<LateAnswer>of();
        fixture.question.outcome = new Outcome(
                "room",
                1,
                "digest",
                "time_limit",
                0,
                false,
                null,
                List.of(),
                false,
                null,
                List.of(),
                lateWinners,
                false);

        assertThat(checkHistory("").hasFailure()).isEqualTo(expectsViolation);
    }

    @ParameterizedTest
    @CsvSource({"20, 0", "78, 1"})
    void wallTimeLimitThatNobodyReadIsEarlyOnlyIfTheNextQuestionShowsIt(int nextOpeningSeconds, int expectedCount) {
        fixture.closeReason = "time_limit";
        fixture.room.players.clear();
        fixture.publishRuling();
        QuestionRecord next = new QuestionRecord();
        next.round = 2;
        next.openedAt = START_AT + nextOpeningSeconds * 1_000_000L;
        fixture.room.questions.add(next);

        assertThat(checkHistory("").wallTimeLimitCount).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"deadline, 1", "time_limit, 0"})
    void missedPromptIsAnEligibleRefusalUnlessTheRulingReportsTheLimit(String closeReason, int expectedCount) {
        fixture.getPlayer("a").rounds.clear();
        fixture.closeReason = closeReason;
        fixture.question.sentAt = START_AT - 60_000_000;
        fixture.publishRuling(closeReason.equals("time_limit") ? new String[0] : new String[] {"b", "c"});

        Findings findings = checkHistory("");

        assertThat(findings.sumCounts(Counter.ELIGIBLE_REFUSED)).isEqualTo(expectedCount);
        assertThat(findings.sumCounts(Counter.MISSED_AT_WALL_TIME_LIMIT)).isEqualTo(1 - expectedCount);
        assertThat(findings.hasFailure()).isEqualTo(expectedCount == 1);
    }

    @ParameterizedTest
    @CsvSource({
        "true, 300000, false",
        "true, 299999, true",
        "true, 400000, true",
        "false, 300000, false",
        "false, 400000, false",
        "false, 400001, true"
    })
    void cutoffAtTheWallTimeLimitFollowsFromTheAcceptedAnswers(
            boolean fastestHasReply, long cutoffMicros, boolean expectsViolation) {
        fixture.closeReason = "time_limit";
        fixture.question.sentAt = START_AT - 60_000_000;
        fixture.cutoffMicros = cutoffMicros;
        fixture.publishRuling();
        if (!fastestHasReply) {
            fixture.getRound("a").reply = null;
            fixture.getRound("a").status = null;
        }

        Findings findings = checkHistory("'question': {'close_after': {'answer_count': 1, 'trailing_ms': 100}}");

        assertThat(findings.violations.containsKey(Violation.WRONG_CUTOFF)).isEqualTo(expectsViolation);
    }

    @Test
    void playerWhoLeftIsOwedARulingOnlyIfConnectedLongAfterIt() {
        fixture.getRound("b").rulingReadAt = 0;
        fixture.getPlayer("b").leftAt = START_AT + 20_000_000;
        fixture.getPlayer("b").lastConnectedAt = START_AT + 1_000_000;
        assertThat(checkHistory("").violations).isEmpty();
        fixture.getPlayer("b").lastConnectedAt = START_AT + 20_000_000;
        assertThat(checkHistory("").violations).containsOnlyKeys(Violation.MISSING_DELIVERY);
    }

    @Test
    void playerWhoLeftWhileReconnectingIsOwedAReplyOnceTheRoomPlaysAgain() {
        fixture.getRound("b").reply = null;
        fixture.getPlayer("b").lastConnectedAt = START_AT + 300_000;
        QuestionRecord later = new QuestionRecord();
        later.round = 2;
        later.sentAt = START_AT + 5_000_000;
        fixture.room.questions.add(later);
        fixture.getPlayer("a").getOrCreateRound(2).rulingReadAt = START_AT + 6_000_000;
        fixture.getPlayer("b").leftAt = START_AT + 15_000_000;
        assertThat(checkHistory("").violations).doesNotContainKey(Violation.SILENT_DROP);
        fixture.getPlayer("b").leftAt = START_AT + 17_000_000;
        assertThat(checkHistory("").violations).containsKey(Violation.SILENT_DROP);
    }

    /** The winner's margin is 100 ms, so more than 150 ms of unexplained time is flagged. */
    @ParameterizedTest
    @CsvSource({
        "unexplained_delay, 30, 0, 1, 1",
        "unexplained_delay, 29, 1, 0, 1",
        "unexplained_delay, 20, 9, 0, 0",
        "unverified_round_trip, 500, 0, 0, 0"
    })
    void flagIsAttributedToTheGeneratorOnlyIfItsLagCoversTheExcess(
            String flag, long writeLagMillis, long readLagMillis, int expectedMinCount, int expectedMaxCount) {
        fixture.flags = List.of(flag);
        fixture.publishRuling("a", "b", "c");
        fixture.question.winnerUnexplainedUs = 180_000L;
        fixture.getRound("a").writeLagUs = writeLagMillis * 1000;
        fixture.getRound("a").promptReadLagUs = readLagMillis * 1000;
        Findings findings = checkHistory("");
        assertThat(findings.sumCounts(Counter.HONEST_WINNERS_FLAGGED)).isEqualTo(1);
        assertThat(findings.sumCounts(Counter.WINNER_FLAGS_FROM_GENERATOR_MIN)).isEqualTo(expectedMinCount);
        assertThat(findings.sumCounts(Counter.WINNER_FLAGS_FROM_GENERATOR_MAX)).isEqualTo(expectedMaxCount);
    }

    @Test
    void unverifiedImpossibleTimeIsCountedSeparately() {
        fixture.setReaction("c", 590_000);
        fixture.flags = List.of("unverified_round_trip");
        fixture.publishRuling("a", "b", "c");
        Findings findings = checkHistory("");
        assertThat(findings.violations).isEmpty();
        assertThat(findings.sumCounts(Counter.UNVERIFIED_ROUND_TRIP)).isEqualTo(3);
    }

    @Test
    void acceptedAnswerPastAFallenCutoffMustBeUnranked() {
        String buzzerMode = "'question': {'close_after': {'answer_count': 1, 'trailing_ms': 100}}";
        fixture.cutoffMicros = 300_000;
        fixture.publishRuling("a", "b");
        assertThat(checkHistory(buzzerMode).violations).containsOnlyKeys(Violation.RECEIPT_NOT_HONORED);
        fixture.getRound("c").status = "unranked";
        assertThat(checkHistory(buzzerMode).hasFailure()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "700000, 0"})
    void answerAfterADisqualificationMustLowerNoCutoff(long disqualifiedAfterMicros, int expectedCount) {
        fixture.cutoffMicros = 400_000;
        fixture.publishRuling("a", "b", "c");
        fixture.question.earlyDisqualifications.put("a", START_AT + disqualifiedAfterMicros);

        assertThat(checkHistory("'question': {'close_after': {'answer_count': 1, 'trailing_ms': 200}}").violations)
                .hasSize(expectedCount);
    }

    private Findings checkHistory(String workloadFields) {
        Findings findings = new Findings();
        HistoryChecker.checkRoom(
                fixture.room, _ -> Workloads.createWorkload(workloadFields).question(), findings);
        return findings;
    }
}
