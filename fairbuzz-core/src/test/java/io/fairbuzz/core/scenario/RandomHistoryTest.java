package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.ChangePages;
import io.fairbuzz.core.archive.Guest;
import io.fairbuzz.core.archive.JoinCode;
import io.fairbuzz.core.archive.KeyRange;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.archive.RosterPage;
import io.fairbuzz.core.host.HostQueries;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.log.LogEntry;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.Grading;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.Regrade;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.Scoring;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Runs seeded sequences of host requests and player inputs, with held commits, failovers and restarts. No record may throw, every
 * request gets a reply, no write applies twice, and a follower that restarts from its own snapshots ends with the primary's store. So does a
 * continuous backup of that follower.
 */
class RandomHistoryTest {
    private static final int SEED_COUNT = Integer.getInteger("history.seeds", 60);
    private static final int STEP_COUNT = 600;
    private static final List<String> PLAYER_IDS = List.of("ana", "ben", "cy", "di");

    /** The fixture's primary has no log indexes. */
    private static final String JOURNAL_INDEX_KEY = "ba=";

    private final Set<Class<?>> effectiveRecordTypes = new HashSet<>();

    @Test
    void replicasStayEqual() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            try {
                new History(seed).runSteps();
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("seed=" + seed + ": " + failure, failure);
            }
        }
        assertThat(effectiveRecordTypes)
                .contains(
                        LogRecord.CreateRoom.class,
                        LogRecord.ClaimRoomId.class,
                        LogRecord.InvitePlayers.class,
                        LogRecord.SeatPlayer.class,
                        LogRecord.MarkPresence.class,
                        LogRecord.ReleaseSeat.class,
                        LogRecord.OpenQuestion.class,
                        LogRecord.BindAnswer.class,
                        LogRecord.BindPass.class,
                        LogRecord.Ruling.class,
                        LogRecord.Judge.class,
                        LogRecord.SetBan.class,
                        LogRecord.RemovePlayer.class,
                        LogRecord.StartPlayerErasure.class,
                        LogRecord.AnnounceMedia.class,
                        LogRecord.SendMessage.class,
                        LogRecord.SetJoinCode.class,
                        LogRecord.AddGuest.class,
                        LogRecord.MergeRoster.class,
                        LogRecord.CloseRoom.class,
                        LogRecord.DeleteRoom.class,
                        LogRecord.ExpireRoom.class,
                        LogRecord.IdentifiedWrite.class,
                        LogRecord.RefuseWrite.class,
                        Regrade.class);
    }

    private static List<String> dumpStore(MemoryStore store) {
        return store.listValues(new KeyRange(new byte[0], new byte[] {-1, -1}), Integer.MAX_VALUE).stream()
                .map(stored -> HexFormat.of().formatHex(stored.key()) + "="
                        + HexFormat.of().formatHex(stored.value()))
                .toList();
    }

    private static MemoryStore exportStore(MemoryStore store) {
        MemoryStore exported = new MemoryStore();
        Archive archive = new Archive(store);
        for (var page = archive.exportValues(new byte[0]);
                !page.isEmpty();
                page = archive.exportValues(page.getLast().key())) {
            page.forEach(stored -> exported.put(stored.key(), stored.value()));
        }
        return exported;
    }

    private final class History {
        private final Random random;
        private final ShardFixture shard = new ShardFixture();
        private final List<String> roomIds = new ArrayList<>(List.of(ShardFixture.ROOM));
        private final List<TestConnection> connections = new ArrayList<>();
        private final List<HostRequest.Fenced> keyedWrites = new ArrayList<>();
        private final List<CompletableFuture<HostReply>> replies = new ArrayList<>();
        private final Set<String> appliedWrites = new HashSet<>();
        private MemoryStore followerStore = shard.copySnapshot();
        private ShardState follower = new ShardState(new Archive(followerStore));
        private final MemoryStore continuousBackup = shard.copySnapshot();
        private long appliedIndex;
        private long archivedIndex;

        History(int seed) {
            random = new Random(seed);
            shard.stepPlayerCount = seed % 2 == 0 ? 2 : shard.stepPlayerCount;
            shard.commitListener = this::applyToFollower;
            replies.add(shard.submitRequest(new HostRequest.MarkArchived(0)));
        }

        void runSteps() {
            for (int step = 0; step < STEP_COUNT; step++) {
                runStep();
            }
            for (int step = 0; step < 100; step++) {
                shard.commitsHeld = false;
                shard.advanceMillis(100);
            }
            assertThat(replies).filteredOn(reply -> !reply.isDone()).isEmpty();
            copyChanges();
            follower.saveLiveState();
            assertThat(dumpStore(exportStore(continuousBackup))).isEqualTo(dumpStore(exportStore(followerStore)));
            assertThat(dumpStore(followerStore).stream().filter(line -> !line.startsWith(JOURNAL_INDEX_KEY)))
                    .containsExactlyElementsOf(dumpStore(shard.copySnapshot()).stream()
                            .filter(line -> !line.startsWith(JOURNAL_INDEX_KEY))
                            .toList());
        }

        private void copyChanges() {
            assertThat(follower.getArchive().getJournal().hasChangesAfter(archivedIndex))
                    .isTrue();
            var pages = follower.getArchive().captureChanges(archivedIndex).apply(followerStore.copy());
            for (var page = pages.apply(new byte[0]);
                    !page.isEmpty();
                    page = pages.apply(page.getLast().key())) {
                ChangePages.applyPage(continuousBackup, page);
            }
            archivedIndex = appliedIndex;
        }

        private void applyToFollower(byte[] entry) {
            follower.setEntryTime(LogEntry.readTime(entry));
            for (LogRecord record : LogEntry.decode(entry).records()) {
                if (follower.applyRecord(record)) {
                    effectiveRecordTypes.add(record.getClass());
                    effectiveRecordTypes.add(record.unwrapRecord().getClass());
                    if (record.unwrapRecord() instanceof LogRecord.Judge judge && judge.regrade() != null) {
                        effectiveRecordTypes.add(Regrade.class);
                    }
                    if (record instanceof LogRecord.IdentifiedWrite write) {
                        assertThat(appliedWrites.add(write.toString()))
                                .as("first effect of %s", write)
                                .isTrue();
                    }
                }
            }
            follower.getArchive().getJournal().finishEntry(++appliedIndex);
            archivedIndex = Math.max(archivedIndex, 1);
            if (appliedIndex % 3 == 0) {
                copyChanges();
            }
            if (random.nextInt(10) == 0) {
                copyChanges();
                follower.saveLiveState();
                followerStore = followerStore.copy();
                follower = new ShardState(new Archive(followerStore));
            }
            shard.commitsHeld = random.nextInt(8) == 0;
        }

        private void runStep() {
            int action = random.nextInt(100);
            if (action < 33) {
                submitCommand(createCommand());
            } else if (action < 38 && !keyedWrites.isEmpty()) {
                HostRequest.Fenced earlier = selectRecent(keyedWrites, 8);
                replies.add(shard.submitRequest(
                        random.nextBoolean() ? earlier : addToken(earlier.command(), earlier.idempotencyKey())));
            } else if (action < 42) {
                runQueries();
            } else if (action < 54) {
                joinPlayer();
            } else if (action < 76 && !connections.isEmpty()) {
                sendInput(selectRecent(connections, 8));
            } else if (action < 97) {
                shard.commitsHeld = random.nextInt(4) == 0;
                shard.gatewayA.paused = random.nextInt(10) == 0;
                shard.advanceMillis(random.nextInt(random.nextInt(12) == 0 ? 8_000 : 300));
            } else if (action < 99) {
                shard.failOver();
            } else {
                replies.clear(); // A process that ends sends none.
                shard.restartFromSnapshot();
            }
        }

        private HostRequest createCommand() {
            String roomId = selectRecent(roomIds, 2);
            String playerId = selectRecent(PLAYER_IDS, PLAYER_IDS.size());
            Room room = follower.findRoom(roomId);
            int lastQuestion = room == null ? 0 : room.getLastQuestion();
            int judgedQuestion = lastQuestion + 1 - random.nextInt(3);
            if ((room == null || room.isClosed()) && random.nextBoolean()) {
                roomIds.add("r0-%016x".formatted(roomIds.size()));
                return new HostRequest.CreateRoom(
                        roomIds.getLast(),
                        new RoomSettings(100_000, 500_000),
                        new RoomMetadata(null, 10 * random.nextInt(2)));
            }
            if (random.nextInt(4) == 0) {
                return createQuizCommand(roomId, judgedQuestion, playerId);
            }
            return switch (random.nextInt(32)) {
                case 0 -> new HostRequest.ClaimRoomId("0" + random.nextInt(3), new RoomClaim(roomId, "00"));
                case 1, 2 -> new HostRequest.ReserveTokens(roomId, 1, List.of(playerId));
                case 3 -> new HostRequest.SetBan(roomId, playerId, "reason");
                case 4, 5 -> new HostRequest.SetBan(roomId, playerId, null);
                case 6 -> new HostRequest.RemovePlayer(roomId, playerId);
                case 7, 8, 9 -> new HostRequest.ErasePlayer(roomId, playerId);
                case 10 -> new HostRequest.AnnounceMedia(List.copyOf(roomIds), List.of("https://cdn.test/" + playerId));
                case 11 -> random.nextBoolean() ? new HostRequest.GetMedia(roomId) : new HostRequest.AppendEmptyEntry();
                case 12 -> createMergeRequest();
                case 13 ->
                    random.nextBoolean() ? new HostRequest.CloseRoom(roomId) : new HostRequest.DeleteRoom(roomId);
                case 14 -> new HostRequest.Judge(roomId, judgedQuestion, null, "reason");
                case 15, 16, 17, 18, 19, 20, 21 -> new HostRequest.Judge(roomId, judgedQuestion, playerId, "reason");
                case 22, 23 ->
                    new HostRequest.OpenQuestions(
                            roomIds.stream()
                                    .map(id -> new QuestionId(id, lastQuestion + 1))
                                    .toList(),
                            createSettings(playerId),
                            Map.of());
                default ->
                    new HostRequest.OpenQuestion(
                            roomId, lastQuestion + 1 + random.nextInt(5) / 4, createSettings(playerId));
            };
        }

        private HostRequest createQuizCommand(String roomId, int question, String playerId) {
            String code = "0CODE" + roomIds.indexOf(roomId);
            return switch (random.nextInt(12)) {
                case 0 -> new HostRequest.SendMessage(List.copyOf(roomIds), "\"" + playerId + "\"");
                case 1 -> new HostRequest.SetJoinCode(roomId, null);
                case 2, 3, 4 -> new HostRequest.SetJoinCode(roomId, new JoinCode(code, random.nextInt(6) == 0, 3, ""));
                case 5, 6, 7 ->
                    new HostRequest.AddGuest(
                            roomId, code, new Guest(playerId, List.of(playerId), "0" + random.nextInt(5)));
                default ->
                    new HostRequest.Judge(roomId, question, null, "reason")
                            .withRegrade(new Regrade(1 + random.nextInt(3) / 2, createAnswerKey(playerId)));
            };
        }

        private AnswerKey createAnswerKey(String playerId) {
            return random.nextInt(3) == 0
                    ? new AnswerKey(Grading.NEAREST, List.of("5"))
                    : new AnswerKey(
                            Grading.TEXT,
                            List.of("2"),
                            random.nextBoolean() ? List.of(playerId) : List.of(),
                            List.of());
        }

        private HostRequest createMergeRequest() {
            List<String> nodeIds = List.of("n1", "n2");
            RosterPage page = follower.getArchive()
                    .getRosterMerge()
                    .readNextPage(
                            random.nextInt(4) == 0 ? new byte[] {-1} : new byte[0], selectRecent(nodeIds, 2), nodeIds);
            return page == null ? new HostRequest.AppendEmptyEntry() : new HostRequest.MergeRoster(page);
        }

        private QuestionSettings createSettings(String playerId) {
            QuestionSettings settings = new QuestionSettings(
                    "1",
                    random.nextLong(200_000, 2_000_000),
                    10_000,
                    random.nextBoolean() ? List.of("1") : null,
                    random.nextBoolean() ? new QuestionSettings.CloseAfter(1, 50_000) : null,
                    random.nextInt(4) == 0 ? List.of(playerId) : List.of(),
                    "00");
            Grading grading = settings.correctChoices() != null && settings.closeAfter() == null && random.nextBoolean()
                    ? Grading.NEAREST
                    : Grading.EXACT;
            return random.nextBoolean()
                    ? settings
                    : settings.withScoring(new Scoring(grading, QuizFixture.POINTS, true));
        }

        private void submitCommand(HostRequest command) {
            HostRequest request = command;
            if (random.nextBoolean()) {
                keyedWrites.add(addToken(command, "key" + keyedWrites.size()));
                request = keyedWrites.getLast();
            }
            replies.add(shard.submitRequest(request));
        }

        private HostRequest.Fenced addToken(HostRequest command, String key) {
            var issued = shard.submitRequest(new HostRequest.GetFencingToken()).getNow(null);
            return new HostRequest.Fenced(((HostReply.FencingTokenIssued) issued).token(), command, key);
        }

        private void runQueries() {
            String roomId = selectRecent(roomIds, 3);
            int question = 1 + random.nextInt(4);
            for (HostRequest query : List.of(
                    new HostRequest.GetRoom(roomId),
                    new HostRequest.GetMessage(roomId),
                    new HostRequest.GetJoinCode(roomId),
                    new HostRequest.GetRuling(roomId, question, 0, 9, 0),
                    new HostRequest.GetAnswer(roomId, question, "ana"),
                    new HostRequest.GetQuestion(roomId, question),
                    new HostRequest.GetFeed(0, 1_000, 0, false),
                    new HostRequest.ListRooms("", 99),
                    new HostRequest.ListPlayers(roomId, "", 9),
                    new HostRequest.ListQuestions(roomId, 0, 99),
                    new HostRequest.ListAnswers(roomId, question, 0, 9))) {
                HostReply reply = shard.runQuery(query);
                assertThat(new HostQueries(follower, false)
                                .answerQuery(query, "n1")
                                .encode())
                        .as("the follower's reply to %s", query)
                        .isEqualTo(reply.encode());
            }
        }

        private void joinPlayer() {
            var gateway = random.nextBoolean() ? shard.gatewayA : shard.gatewayB;
            var connection = new TestConnection(shard);
            String roomId = selectRecent(roomIds, 2);
            String playerId = selectRecent(PLAYER_IDS, PLAYER_IDS.size());
            connection.session = random.nextInt(8) == 0
                    ? gateway.core.joinSpectator(connection, roomId, playerId)
                    : gateway.core.joinPlayer(connection, roomId, playerId, "session" + random.nextInt(5) / 4);
            connections.add(connection);
        }

        private void sendInput(TestConnection connection) {
            int action = random.nextInt(12);
            if (action == 0) {
                connection.session.onClosed(random.nextBoolean());
            } else if (action == 1) {
                connection.silent = !connection.silent;
            } else if (connection.prompt != null && action == 2) {
                connection.session.onPass(connection.prompt.question(), shard.now, shard.now);
            } else if (connection.prompt != null) {
                connection.session.onAnswer(
                        connection.prompt.question(),
                        connection.prompt.stamp(),
                        random.nextLong(150_000),
                        random.nextInt(4) == 0 ? "2" : "1",
                        shard.now,
                        shard.now);
            }
        }

        private <T> T selectRecent(List<T> values, int maxCount) {
            return values.get(values.size() - 1 - random.nextInt(Math.min(maxCount, values.size())));
        }
    }
}
