package io.fairbuzz.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedGap;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.archive.PlayerErasure;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RestorePage;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.log.Judgements;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Ranking;
import io.fairbuzz.core.log.RankingBuilder;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.ProbeEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Room administration on a primary that commits each record when the test runs its queue. */
class RoomCommandsTest implements PrimaryControl {
    private static final String ROOM = "r0-0123456789abcdef";
    private static final RoomSettings SETTINGS = new RoomSettings(1, 2);
    private static final long SECOND = 1_000_000;

    private final MemoryStore store = new MemoryStore();
    private final Queue<Runnable> commits = new ArrayDeque<>();
    private ShardState state = new ShardState(new Archive(store));
    private RoomCommands commands = new RoomCommands(state, this, false, 0);
    private long now;
    private final List<LogRecord> records = new ArrayList<>();
    private boolean restored;

    @Test
    void theNextCorrectPlayerWinsAcrossResultPages() {
        openQuestion(400, index -> index % 150 == 0);
        ruleQuestion();
        assertThat(disqualifyPlayer("p150").outcome().getWinnerId()).isEqualTo("p0");
        assertThat(disqualifyPlayer("p0").outcome().winner().rank()).isEqualTo(301);
        assertThat(disqualifyPlayer("p300").outcome()).isEqualTo(new QuestionOutcome(false, null, false));
        assertThat(disqualifyPlayer("p0").sequence()).isEqualTo(2);
        assertFailure(new HostRequest.Judge(ROOM, 1, "unknown", "reason"), HostReply.Reason.PLAYER_NOT_FOUND);
        assertFailure(new HostRequest.Judge(ROOM, 2, null, "reason"), HostReply.Reason.QUESTION_NOT_FOUND);
        assertThat(readFeed(0, false).events()).hasSize(4);
    }

    @Test
    void aNewWinnerIsVerifiedAgainstTheNextQualifyingReaction() {
        openQuestion(400, index -> index < 3 || index == 399);
        ruleQuestion();
        assertThat(disqualifyPlayer("p0").outcome().winnerVerified()).isFalse();
        assertThat(disqualifyPlayer("p1").outcome().winnerVerified()).isTrue();
    }

    @Test
    void anEarlyDisqualificationSurvivesASnapshotAndFollowsTheRulingInTheFeed() {
        openQuestion(2, _ -> true);
        assertThat(disqualifyPlayer("p0").outcome()).isNull();
        assertThat(readFeed(0, false).isWaitingForRuling()).isTrue();
        restartReplica();
        ruleQuestion();
        assertThat(readFeed(0, false).events())
                .map(event -> event.outcome().getWinnerId())
                .containsExactly("p0", "p1");
        assertThat(readFeed(1, true)).isEqualTo(new HostReply.FeedPage(List.of(), 2, true));
    }

    @Test
    void anEarlyDisqualificationOfTheWinnerMayPrecedeAnother() {
        openQuestion(3, _ -> true);
        disqualifyPlayer("p0");
        disqualifyPlayer("p1");
        ruleQuestion();

        assertThat(readFeed(0, false).events())
                .map(event -> event.outcome().getWinnerId())
                .containsExactly("p0", "p1", "p2");
    }

    @Test
    void aLoadedSnapshotIsNotOverwrittenWithEarlierResults() {
        openQuestion(3, _ -> true);
        ruleQuestion();
        MemoryStore leaderStore = store.copy();
        state.getArchive().captureUnfinishedWrites().accept(leaderStore);
        ShardState leader = new ShardState(new Archive(leaderStore));
        leader.applyRecord(new LogRecord.StartPlayerErasure(ROOM, "p1"));
        leader.applyRecord(new LogRecord.ContinuePlayerErasure(ROOM, "p1", false));

        leader.getArchive().exportValues(new byte[0]).forEach(stored -> store.put(stored.key(), stored.value()));
        state = new ShardState(state.getArchive());
        state.getArchive().continueWrites();

        var answer = (HostReply.AnswerState) sendRequest(new HostRequest.GetAnswer(ROOM, 1, "p1"));
        assertThat(answer.judged().evidence().isErased()).isTrue();
    }

    @Test
    void aRepeatedJudgementAndWritesToADeletedRoomLogNoData() {
        openQuestion(1, _ -> true);
        ruleQuestion();
        disqualifyPlayer("p0");
        disqualifyPlayer("p0");
        assertThat(records.getLast()).isEqualTo(new LogRecord.ConfirmLeadership());
        sendRequest(new HostRequest.DeleteRoom(ROOM));
        records.clear();

        for (HostRequest request : List.of(
                new HostRequest.ReserveTokens(ROOM, 1, List.of("p0")),
                new HostRequest.SetBan(ROOM, "p0", "reason"),
                new HostRequest.RemovePlayer(ROOM, "p0"),
                new HostRequest.Judge(ROOM, 1, "p0", "reason"),
                new HostRequest.CreateRoom(ROOM, SETTINGS))) {
            assertFailure(request, HostReply.Reason.ROOM_DELETED);
        }
        assertThat(records).containsOnly(new LogRecord.ConfirmLeadership());
    }

    @Test
    void retentionAwaitsTheEndOfAnUnrecordedRestore() {
        sendRequest(new HostRequest.CreateRoom(ROOM, SETTINGS, new RoomMetadata(null, 60)));
        commands = new RoomCommands(state, this, true, now);
        advanceSeconds(100);

        assertThat(state.findRoom(ROOM).isClosed()).isFalse();
    }

    @Test
    void aRepeatedErasureVisitsTheQuestionsOfAnEarlierTermAgain() {
        openQuestion(2, _ -> true);
        ruleQuestion();
        state.getArchive().getPlayerErasures().putErasure(new PlayerErasure(ROOM, "p1", 2, 2));

        assertThat(sendRequest(new HostRequest.ErasePlayer(ROOM, "p1"))).isEqualTo(new HostReply.Created(false));

        var answer = (HostReply.AnswerState) sendRequest(new HostRequest.GetAnswer(ROOM, 1, "p1"));
        assertThat(answer.judged().evidence().isErased()).isTrue();
    }

    @Test
    void aQuestionAtItsDisqualificationLimitCanStillBeVoided() {
        openQuestion(Judgements.MAX_DISQUALIFICATION_COUNT + 1, _ -> true);
        ruleQuestion();
        for (int index = 0; index < Judgements.MAX_DISQUALIFICATION_COUNT; index++) {
            assertThat(disqualifyPlayer("p" + index).outcome().getWinnerId()).isEqualTo("p" + (index + 1));
        }
        assertFailure(new HostRequest.Judge(ROOM, 1, "p1000", "reason"), HostReply.Reason.TOO_MANY_JUDGEMENTS);
        assertThat(disqualifyPlayer(null).outcome()).isEqualTo(QuestionOutcome.VOID);
    }

    @Test
    void aDelayedJudgementUndoesNoLaterOne() {
        openQuestion(5, _ -> true);
        ruleQuestion();
        disqualifyPlayer("p1");
        assertThat(disqualifyPlayer("p0").outcome().getWinnerId()).isEqualTo("p2");
        disqualifyPlayer(null);
        assertThat(disqualifyPlayer("p2").outcome()).isEqualTo(QuestionOutcome.VOID);
        disqualifyPlayer("p0");
        assertThat(readFeed(0, false).events())
                .map(event -> event.outcome().getWinnerId())
                .containsExactly("p0", "p0", "p2", null, null);
    }

    @Test
    void closingReleasesEverySeatAndMakesOutcomesFinal() {
        openQuestion(5, _ -> true);
        assertFailure(new HostRequest.CloseRoom(ROOM), HostReply.Reason.QUESTION_OPEN);
        ruleQuestion();
        StoredJudgement judgement = disqualifyPlayer("p0");
        sendRequest(new HostRequest.CloseRoom(ROOM));
        assertThat(state.getSeatCount()).isZero();
        sendRequest(new HostRequest.CloseRoom(ROOM));
        assertThat(disqualifyPlayer("p0")).isEqualTo(judgement);
        assertFailure(new HostRequest.Judge(ROOM, 1, null, "reason"), HostReply.Reason.ROOM_CLOSED);
        assertThat(readFeed(0, false).events()).hasSize(3);
    }

    @Test
    void pagesHoldEachAnswerAndPlayerOnce() {
        openQuestion(300, _ -> true);
        ruleQuestion();
        List<ListedAnswer> answers = new ArrayList<>();
        List<ListedPlayer> players = new ArrayList<>();
        for (int page = 0; page < 3; page++) {
            var answerList =
                    (HostReply.AnswerList) sendRequest(new HostRequest.ListAnswers(ROOM, 1, answers.size(), 100));
            var playerList = (HostReply.PlayerList) sendRequest(new HostRequest.ListPlayers(
                    ROOM, page == 0 ? "" : players.getLast().playerId(), 100));
            assertThat(answerList.hasMore()).isEqualTo(playerList.hasMore()).isEqualTo(page < 2);
            answers.addAll(answerList.answers());
            players.addAll(playerList.players());
        }
        assertThat(answers)
                .map(answer -> answer.result().rank())
                .isSorted()
                .doesNotHaveDuplicates()
                .hasSize(300);
        assertThat(players)
                .map(ListedPlayer::playerId)
                .isSorted()
                .doesNotHaveDuplicates()
                .hasSize(300);
    }

    @Test
    void listsTheFirstCreationTimeIfTheRecordHasOne() {
        RoomMetadata metadata = new RoomMetadata("name", 60);
        sendRequest(new HostRequest.CreateRoom("a", SETTINGS, metadata));
        sendRequest(new HostRequest.CreateRoom("b", SETTINGS, metadata.withCreationTime(1_800_000_000_000L)));
        sendRequest(new HostRequest.CreateRoom("b", SETTINGS, metadata.withCreationTime(1_900_000_000_000L)));
        restartReplica();

        assertThat(((HostReply.RoomList) sendRequest(new HostRequest.ListRooms("", 10))).rooms())
                .map(ListedRoom::createdAtEpochMillis)
                .containsExactly(0L, 1_800_000_000_000L);
        assertThat(metadata.encode())
                .as("the encoding of release 0.2.0")
                .isEqualTo(
                        new BinaryWriter().writeString("name").writeNumber(60).toByteArray());
    }

    @Test
    void retentionCountsFromTheLastActivityAndLogsNothingByDefault() {
        sendRequest(new HostRequest.CreateRoom("kept", SETTINGS));
        advanceSeconds(100);
        assertThat(records).hasSize(1);

        for (int index = 0; index < 200; index++) {
            sendRequest(new HostRequest.CreateRoom(
                    index == 0 ? ROOM : "unused" + index, SETTINGS, new RoomMetadata(null, 60)));
        }
        state.applyRecord(new LogRecord.SeatPlayer(ROOM, "p", 1));
        advanceSeconds(149);
        assertThat(listRoomIds()).containsExactly("kept", ROOM);
        state.applyRecord(new LogRecord.UnseatPlayer(ROOM, "p"));
        advanceSeconds(60);
        assertThat(listRoomIds()).containsExactly("kept", ROOM);
        restartReplica();
        assertThat(state.findRoom(ROOM).isClosed()).isFalse();
        advanceSeconds(10);
        assertThat(state.findRoom(ROOM).isClosed()).isTrue();
        advanceSeconds(60);
        assertThat(listRoomIds())
                .as("a whole period for payouts follows room_closed")
                .containsExactly("kept", ROOM);
        advanceSeconds(10);
        assertThat(listRoomIds()).containsExactly("kept");
        assertFailure(new HostRequest.CreateRoom(ROOM, SETTINGS), HostReply.Reason.ROOM_DELETED);
    }

    @Test
    void aBackupCarriesBodiesJudgementsAndBansAndARestoredRoomCanBeDeleted() {
        openQuestion(3, _ -> true);
        ruleQuestion();
        disqualifyPlayer("p0");
        sendRequest(new HostRequest.SetBan(ROOM, "p2", "reason"));
        sendRequest(new HostRequest.CloseRoom(ROOM));
        List<HostRequest> reads = List.of(
                new HostRequest.ListQuestions(ROOM, 0, 9),
                new HostRequest.ListPlayers(ROOM, "p1", 9),
                new HostRequest.GetFeed(0, 9, 0, false));
        List<HostReply> expectedReplies = reads.stream().map(this::sendRequest).toList();
        restorePages(List.of(state.getArchive().exportValues(new byte[0])));
        assertThat(reads).map(this::sendRequest).isEqualTo(expectedReplies);

        sendRequest(new HostRequest.DeleteRoom(ROOM));
        assertFailure(new HostRequest.GetRuling(ROOM, 1, 0, 9, 0), HostReply.Reason.ROOM_DELETED);
        assertThat(readFeed(0, false).events())
                .map(ListedEvent::position)
                .as("the positions that the original cluster may have used are skipped")
                .containsExactly(1L, 2L, 3L, FeedGap.MIN_RESUME_POSITION + 1);
    }

    @Test
    void aRoomThatIsDeletedDuringABackupIsRestoredAsDeleted() {
        openQuestion(3, _ -> true);
        ruleQuestion();
        List<StoredValue> firstPage =
                state.getArchive().exportValues(new byte[0]).subList(0, 3);
        sendRequest(new HostRequest.DeleteRoom(ROOM));
        List<StoredValue> lastPage =
                state.getArchive().exportValues(firstPage.getLast().key());
        assertThat(lastPage).as("the tombstone").hasSize(1);

        restorePages(List.of(firstPage, lastPage));
        assertThat(listRoomIds()).isEmpty();
        assertFailure(new HostRequest.GetAnswer(ROOM, 1, "p0"), HostReply.Reason.ROOM_DELETED);
        assertThat(readFeed(0, true)).isEqualTo(new HostReply.FeedPage(List.of(), 1, true));
    }

    @Override
    public void commitRecord(LogRecord record, Consumer<Boolean> completion) {
        records.add(record);
        commits.add(() -> completion.accept(state.applyRecord(LogRecord.read(new BinaryReader(record.encode())))));
    }

    @Override
    public void runAfterCommit(Runnable action) {
        commits.add(action);
    }

    @Override
    public boolean hasPendingRecord(Predicate<LogRecord> filter) {
        return false;
    }

    @Override
    public void sendRequest(int shard, HostRequest request, Consumer<HostReply> onReply) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int getProtocolVersion() {
        return NodeProtocol.VERSION_4;
    }

    @Override
    public long readClock() {
        return now;
    }

    @Override
    public void voidOpenQuestion(String roomId, int question) {}

    @Override
    public void recordDisqualification(String roomId, int question, String playerId) {}

    @Override
    public void removePlayer(String roomId, String playerId, boolean banned) {}

    @Override
    public boolean removeSomeMembers(String roomId) {
        var seats = state.findRoom(roomId).getSeats();
        seats.stream()
                .limit(2)
                .forEach(seat -> commitRecord(new LogRecord.UnseatPlayer(roomId, seat.playerId()), _ -> {}));
        return seats.size() > 2;
    }

    @Override
    public void sendAnnouncements(String roomId) {}

    @Override
    public void runAfterStandings(String roomId, Runnable action) {
        action.run();
    }

    @Override
    public void closeOpenQuestion(String roomId, int question) {}

    @Override
    public AwaitedPlayers listAwaitedPlayers(String roomId, int question) {
        return AwaitedPlayers.NONE;
    }

    @Override
    public MediaProgress getMediaProgress(String roomId) {
        return MediaProgress.NO_PLAYERS;
    }

    @Override
    public void announceOutcome(String roomId, int question) {}

    /** Player {@code index} reacts in {@code index} ms, with a round trip 200 ms longer. */
    private void openQuestion(int playerCount, IntPredicate isCorrect) {
        sendRequest(new HostRequest.CreateRoom(ROOM, SETTINGS));
        for (int index = 0; index < playerCount; index++) {
            state.applyRecord(new LogRecord.SeatPlayer(ROOM, "p" + index, index));
        }
        state.applyRecord(new LogRecord.OpenQuestion(
                ROOM, 1, new QuestionSettings("1", 10 * SECOND, 0, List.of("true"), null, List.of(), "00")));
        for (int index = 0; index < playerCount; index++) {
            var answer = new Answer(index * 1_000L, Boolean.toString(isCorrect.test(index)));
            var evidence = new AnswerEvidence(
                    answer.reactionMicros() + 200_000,
                    1,
                    1,
                    1,
                    1,
                    0,
                    0,
                    false,
                    false,
                    false,
                    ProbeEvidence.NONE,
                    0,
                    false,
                    false);
            state.applyRecord(new LogRecord.BindAnswer(ROOM, 1, "p" + index, new JudgedAnswer(answer, null, evidence)));
        }
    }

    private void ruleQuestion() {
        ruleQuestion(state, ROOM);
    }

    static void ruleQuestion(ShardState state, String roomId) {
        Question question = state.findOpenQuestion(roomId, 1);
        var close = new CloseEvidence(CloseEvidence.Reason.ALL_RESPONDED, 1, 1, 0, false);
        String digest = RankingBuilder.computeRanking(roomId, question, close.reason(), Ranking.FORMAT)
                .getShared()
                .summary()
                .digest();
        state.applyRecord(new LogRecord.Ruling(
                roomId, 1, question.getAnswerCount(), question.getCutoffMicros(), digest, close, Ranking.FORMAT));
    }

    private StoredJudgement disqualifyPlayer(String playerId) {
        return ((HostReply.Judged) sendRequest(new HostRequest.Judge(ROOM, 1, playerId, "reason"))).judgement();
    }

    private HostReply.FeedPage readFeed(long after, boolean rulingsOnly) {
        return (HostReply.FeedPage) sendRequest(new HostRequest.GetFeed(after, 100, 0, rulingsOnly));
    }

    private List<String> listRoomIds() {
        return ((HostReply.RoomList) sendRequest(new HostRequest.ListRooms("", 1_000)))
                .rooms().stream().map(ListedRoom::roomId).toList();
    }

    private void assertFailure(HostRequest request, HostReply.Reason expectedReason) {
        assertThat(sendRequest(request)).isEqualTo(new HostReply.Failure(expectedReason));
    }

    /** Passes the request and its reply through their codecs. */
    private HostReply sendRequest(HostRequest request) {
        HostRequest decoded = HostRequest.read(new BinaryReader(request.encode()));
        List<HostReply> replies = new ArrayList<>();
        if (RequestDescriptor.of(decoded).needsPrimary()) {
            commands.submitRequest(decoded, replies::add);
            runCommits();
        } else {
            replies.add(new HostQueries(state, restored).answerQuery(decoded, "n1"));
        }
        assertThat(replies).hasSize(1);
        return HostReply.read(new BinaryReader(replies.getFirst().encode()));
    }

    private void advanceSeconds(int seconds) {
        for (int count = 0; count < seconds; count++) {
            now += SECOND;
            commands.runTimers(now);
            runCommits();
        }
    }

    private void runCommits() {
        while (!commits.isEmpty()) {
            commits.remove().run();
        }
    }

    @Test
    void restoreAddsAClockThatIsBehindTheFeedToItsGap() {
        restorePages(List.of());

        sendRequest(new HostRequest.ImportPage(new RestorePage("a", 0, true, 7, List.of())));

        assertThat(state.getArchive().getRestore().listGaps())
                .containsExactly(new FeedGap(0, FeedGap.MIN_RESUME_POSITION + 7));
    }

    private void restartReplica() {
        state.saveLiveState();
        state = new ShardState(new Archive(store));
        commands = new RoomCommands(state, this, false, now);
    }

    private void restorePages(List<List<StoredValue>> pages) {
        state = new ShardState(new Archive(new MemoryStore()));
        commands = new RoomCommands(state, this, true, now);
        restored = true;
        for (int index = 0; index < pages.size(); index++) {
            sendRequest(new HostRequest.ImportPage(new RestorePage(
                    "a", index, index == pages.size() - 1, 0, pages.reversed().get(index))));
        }
    }
}
