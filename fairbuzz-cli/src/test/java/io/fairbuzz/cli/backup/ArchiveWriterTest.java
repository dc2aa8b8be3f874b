package io.fairbuzz.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.cli.backup.ArchiveCommit.ObjectRun;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveWriterTest {
    private static final Duration HISTORY = Duration.ofHours(1);
    private static final String ROOM = "r0-0000000000000001";
    private static final String OTHER_ROOM = "r1-0000000000000002";

    @TempDir
    Path directory;

    private final MemoryCluster cluster = new MemoryCluster();
    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private final List<String> reports = new ArrayList<>();
    private volatile Instant now = Instant.parse("2027-01-10T20:00:00Z");
    private volatile Duration clockError = Duration.ZERO;
    private ObjectStore store;
    private ArchiveWriter writer;

    @BeforeEach
    void startArchive() throws Exception {
        store = new DirectoryStore(directory.resolve("archive"));
        cluster.applyEntry(0, shard -> shard.createRoom(ROOM));
        cluster.applyEntry(1, shard -> shard.createRoom(OTHER_ROOM));
        cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, 1));
        writer = createWriter(store);
    }

    @AfterEach
    void stopExecutor() {
        executor.close();
    }

    @Test
    void feedIsMarkedOnlyOnceThePointIsRestorable() throws Exception {
        runCycle(writer);
        assertThat(cluster.getJournal(0).getArchivedPosition()).isZero();
        assertThatThrownBy(() -> restorePoint(null)).hasMessageContaining("first copy is unfinished");

        runCycle(writer);
        assertThat(cluster.getJournal(0).getArchivedPosition()).isOne();
        assertThat(restorePoint(null)).isEqualTo(cluster.describeState());
    }

    @Test
    void idleClusterCausesNoCommit() throws Exception {
        catchUp(writer);
        List<String> commits = store.listNames("commits", 100);
        catchUp(writer);
        assertThat(store.listNames("commits", 100)).isEqualTo(commits);
    }

    @Test
    void earlierPointHoldsARoomThatWasDeletedLater() throws Exception {
        Instant beforeFirstCopy = now;
        catchUp(writer);
        List<String> earlierState = cluster.describeState();
        Instant earlier = now;
        deleteRoom(0, ROOM);
        catchUp(writer);

        assertThat(restorePoint(earlier)).isEqualTo(earlierState);
        assertThat(restorePoint(null)).isEqualTo(cluster.describeState()).isNotEqualTo(earlierState);
        assertThatThrownBy(() -> restorePoint(beforeFirstCopy)).hasMessageContaining("no point at or before");
    }

    @Test
    void deletedAndErasedDataLeavesTheArchiveAfterTwoHistories() throws Exception {
        cluster.applyRecord(0, new LogRecord.InvitePlayers(ROOM, List.of("in-deleted-room")));
        catchUp(writer);
        cluster.applyRecord(1, new LogRecord.InvitePlayers(OTHER_ROOM, List.of("erased-player", "kept-player")));
        catchUp(writer);
        Instant beforeErasure = now;
        deleteRoom(0, ROOM);
        cluster.applyRecord(1, new LogRecord.StartPlayerErasure(OTHER_ROOM, "erased-player"));
        cluster.applyRecord(1, new LogRecord.ContinuePlayerErasure(OTHER_ROOM, "erased-player", true, true));
        catchUp(writer);

        advanceHistory();
        assertThat(readAllData()).contains("in-deleted-room", "erased-player");
        advanceHistory();
        assertThat(readAllData()).contains("kept-player").doesNotContain("in-deleted-room", "erased-player");
        assertThat(restorePoint(now.minus(HISTORY))).isEqualTo(cluster.describeState());
        assertThatThrownBy(() -> restorePoint(beforeErasure)).hasMessageContaining("no point at or before");
    }

    @Test
    void compressiblePagesDoNotMakeAnObjectExceedAReadersHeap() throws Exception {
        DataObjects.RunWriter run = new DataObjects(store).startRun(1);
        for (int pageIndex = 0; pageIndex < 4; pageIndex++) {
            run.addPage(0, new byte[DataObjects.OBJECT_BYTES / 2]);
        }

        assertThat(run.finishRun().objectCount()).isEqualTo(2);
    }

    @Test
    void erasureThatIsTheLastWriteLeavesTheArchiveAfterTwoHistories() throws Exception {
        cluster.applyRecord(0, new LogRecord.InvitePlayers(ROOM, List.of("erased-player")));
        catchUp(writer);
        catchUp(writer);
        cluster.applyRecord(0, new LogRecord.StartPlayerErasure(ROOM, "erased-player"));
        cluster.applyRecord(0, new LogRecord.ContinuePlayerErasure(ROOM, "erased-player", true, true));
        catchUp(writer);

        advanceHistory();
        advanceHistory();

        assertThat(readAllData()).doesNotContain("erased-player");
        assertThat(restorePoint(now.minus(HISTORY))).isEqualTo(cluster.describeState());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forwardStepOfTheClockExpiresNoPoint(boolean restarts) throws Exception {
        catchUp(writer);
        List<String> earlierState = cluster.describeState();
        Instant earlier = now;
        deleteRoom(0, ROOM);
        catchUp(writer);

        for (int stepCount = 1; stepCount <= 2; stepCount++) {
            clockError = Duration.ofDays(stepCount);
            writer = restarts ? createWriter(store) : writer;
            catchUp(writer);
            assertThat(writer.checkAndPruneArchive()).isTrue();
        }

        assertThat(restorePoint(earlier)).isEqualTo(earlierState);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedRoomLeavesTheArchiveDespiteRestartsOrACorrectedClock(boolean restarts) throws Exception {
        cluster.applyRecord(0, new LogRecord.InvitePlayers(ROOM, List.of("in-deleted-room")));
        catchUp(writer);
        clockError = restarts ? Duration.ZERO : Duration.ofDays(7);
        catchUp(writer);
        clockError = Duration.ZERO;
        deleteRoom(0, ROOM);

        for (int stepCount = 0; stepCount < 10; stepCount++) {
            writer = restarts ? createWriter(store) : writer;
            now = now.plus(HISTORY.dividedBy(4));
            catchUp(writer);
            assertThat(writer.checkAndPruneArchive()).isTrue();
        }

        assertThat(readAllData()).doesNotContain("in-deleted-room");
    }

    @Test
    void pointsAfterACorrectedStepOfTheClockHaveTheirTrueTimes() throws Exception {
        catchUp(writer);
        clockError = Duration.ofDays(365);
        ruleNextQuestion();
        catchUp(writer);

        clockError = Duration.ZERO;
        ruleNextQuestion();
        catchUp(writer);

        assertThat(restorePoint(now)).isEqualTo(cluster.describeState());
    }

    @Test
    void failedCyclesLeaveAtMostOneCheckpointOfEachShard() throws Exception {
        catchUp(writer);
        ruleNextQuestion();
        cluster.checkpointListener = shard -> {
            if (shard == 1) {
                throw new UncheckedIOException(new IOException("injected"));
            }
        };

        for (int cycle = 0; cycle < 10; cycle++) {
            assertThatThrownBy(writer::archiveChanges).hasMessageContaining("injected");
        }

        synchronized (cluster) {
            assertThat(cluster.openCheckpointIds).hasSizeLessThanOrEqualTo(2);
        }
    }

    @Test
    void longAbsenceCopiesOnlyThatShardAndKeepsTheLastPointMeanwhile() throws Exception {
        catchUp(writer);
        List<String> lastPoint = cluster.describeState();
        List<String> playerIds =
                IntStream.range(0, 20_000).mapToObj("%0250d"::formatted).toList();
        cluster.applyRecord(0, new LogRecord.InvitePlayers(ROOM, playerIds));
        cluster.applyEntry(1, shard -> shard.ruleQuestion(OTHER_ROOM, 1));
        now = now.plus(HISTORY.dividedBy(2));

        ArchiveWriter resumed = createWriter(store);
        runCycle(resumed);
        assertThat(reports).singleElement().asString().startsWith("copying shard=0 again");
        assertThat(restorePoint(null)).isEqualTo(lastPoint);
        assertThat(cluster.getJournal(1).getArchivedPosition()).isZero();

        cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, 2));
        runCycle(resumed);
        assertThat(restorePoint(null)).isEqualTo(cluster.describeState());
        assertThat(cluster.getJournal(1).getArchivedPosition()).isOne();
    }

    @Test
    void newShardJoinsTheArchive() throws Exception {
        catchUp(writer);
        cluster.shards.put(7, new BackupFixture());
        cluster.applyEntry(7, shard -> shard.createRoom("r7-0000000000000003"));
        catchUp(writer);
        assertThat(restorePoint(null)).isEqualTo(cluster.describeState());
    }

    @Test
    void showWriteBetweenTwoCheckpointsRepeatsTheCut() throws Exception {
        catchUp(writer);
        // The shard with the earlier checkpoint writes a cause, and the other one its effect.
        cluster.checkpointListener = shard -> {
            cluster.checkpointListener = _ -> {};
            cluster.applyEntry(shard, fixture -> fixture.createRoom("r%d-0000000000000004".formatted(shard)));
            createShow(1 - shard, 5);
        };
        runCycle(writer);
        assertThat(restorePoint(null)).isEqualTo(cluster.describeState());
    }

    @Test
    void closeOfAShowCountsAsAWriteThatDependsOnOtherShards() throws Exception {
        createShow(1, 5);
        catchUp(writer);
        long showIndex = cluster.getJournal(1).getLastShowIndex();

        cluster.applyRecord(1, new LogRecord.CloseRoom(OTHER_ROOM, true));
        assertThat(cluster.getJournal(1).getLastShowIndex()).isEqualTo(showIndex);

        cluster.applyRecord(1, new LogRecord.CloseRoom("s1-%016x".formatted(5), true));
        assertThat(cluster.getJournal(1).getLastShowIndex()).isGreaterThan(showIndex);
    }

    @Test
    void showWriteAfterTheLastRoundDoesNotDelayThePoint() throws Exception {
        catchUp(writer);
        cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, 2));
        Random random = new Random(1);
        cluster.checkpointListener = shard -> createShow(shard, random.nextLong());
        runCycle(writer);
        assertThat(cluster.getJournal(0).getArchivedPosition()).isEqualTo(2);
    }

    @Test
    void cutDuringWritesOfShowsIsArchivedButIsNoPoint() throws Exception {
        catchUp(writer);
        List<String> lastPoint = cluster.describeState();
        int commitCount = store.listNames("commits", 100).size();
        cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, 2));
        runCycle(createInterceptedWriter(() -> createShow(0, 5)));
        Instant duringWrites = now;
        assertThat(store.listNames("commits", 100)).hasSize(commitCount + 1);
        assertThat(restorePoint(null)).isEqualTo(lastPoint);
        assertThat(cluster.getJournal(0).getArchivedPosition()).isOne();

        runCycle(createWriter(store));
        assertThat(cluster.getJournal(0).getArchivedPosition()).isEqualTo(2);
        assertThat(restorePoint(null)).isEqualTo(cluster.describeState());
        assertThat(restorePoint(duringWrites)).isEqualTo(lastPoint);
    }

    @Test
    void unchangedCutBecomesAPointOnceItIsKnownToBeConsistent() throws Exception {
        catchUp(writer);
        ArchiveWriter slowWriter = createInterceptedWriter(() -> createShow(0, 5));
        runCycle(slowWriter);
        assertThat(slowWriter.isRestorable()).isFalse();

        runCycle(createWriter(store));
        assertThat(restorePoint(null)).isEqualTo(cluster.describeState());
    }

    @Test
    void secondWriterLosesTheCommitAndMarksNothing() throws Exception {
        catchUp(writer);
        ArchiveWriter second = createWriter(store);
        cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, 2));
        catchUp(writer);
        cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, 3));

        assertThat(second.archiveChanges()).isFalse();
        assertThat(cluster.getJournal(0).getArchivedPosition()).isEqualTo(2);
        assertThat(second.reloadHead()).isTrue();
        runCycle(second);
        assertThat(restorePoint(null)).isEqualTo(cluster.describeState());
    }

    @Test
    void writerThatWasPausedBeyondTheHistoryCannotReuseAnExpiredSequence() throws Exception {
        catchUp(writer);
        ArchiveWriter paused = createWriter(store);
        for (int question = 2; question <= 4; question++) {
            int number = question;
            cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, number));
            catchUp(writer);
            advanceHistory();
        }
        List<String> lastPoint = cluster.describeState();
        cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, 5));

        assertThat(paused.archiveChanges()).isFalse();
        assertThat(cluster.getJournal(0).getArchivedPosition()).isEqualTo(4);
        assertThat(restorePoint(null)).isEqualTo(lastPoint);
    }

    @Test
    void markedEventsSurviveFailingAndCompetingWriters() throws Exception {
        Random random = new Random(7);
        // Each call fails before or after it has taken effect, one time in 12.
        ObjectStore failingStore = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    int draw = method.getName().endsWith("Object") ? random.nextInt(24) : 2;
                    Object result = draw == 0 ? null : method.invoke(store, arguments);
                    if (draw <= 1) {
                        throw new IOException("injected");
                    }
                    return result;
                });
        List<ArchiveWriter> writers = List.of(createWriter(failingStore), createWriter(failingStore));
        for (int question = 2; question < 120; question++) {
            int number = question;
            cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, number));
            now = now.plus(HISTORY.dividedBy(10));
            ArchiveWriter selected = writers.get(random.nextInt(8) == 0 ? 1 - question / 20 % 2 : question / 20 % 2);
            try {
                if (!selected.archiveChanges()) {
                    selected.reloadHead();
                }
                selected.checkAndPruneArchive();
            } catch (IOException | UncheckedIOException _) {
                // The next cycle retries.
            }
            executor.submit(() -> {}).get();
            long markedPosition = cluster.getJournal(0).getArchivedPosition();
            if (markedPosition > 0 && question % 6 == 0) {
                assertThat(restorePoint(null))
                        .as("the point after question=%d", question)
                        .anyMatch(line -> line.startsWith("0:02%016x=".formatted(markedPosition)));
            }
        }
        assertThat(cluster.getJournal(0).getArchivedPosition()).isGreaterThan(100);
        catchUp(createWriter(store));
        assertThat(restorePoint(null)).isEqualTo(cluster.describeState());
    }

    @Test
    void emptiedArchiveGetsNewCopiesBeforeAnyFurtherMark() throws Exception {
        catchUp(writer);
        Directories.deleteRecursively(directory.resolve("archive"));
        cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, 2));

        assertThat(writer.archiveChanges()).isFalse();
        writer.reloadHead();
        runCycle(writer);
        assertThat(cluster.getJournal(0).getArchivedPosition()).isOne();

        runCycle(writer);
        assertThat(cluster.getJournal(0).getArchivedPosition()).isEqualTo(2);
        assertThat(restorePoint(null)).isEqualTo(cluster.describeState());
    }

    @Test
    void archiveThatLostItsNewestCommitsGetsNewCopiesBeforeAnyFurtherMark() throws Exception {
        catchUp(writer);
        cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, 2));
        catchUp(writer);
        for (String name : store.listNames("commits", 2)) {
            store.deleteObject("commits", name);
        }
        cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, 3));

        assertThat(writer.archiveChanges()).isFalse();
        writer.reloadHead();
        runCycle(writer);
        assertThat(cluster.getJournal(0).getArchivedPosition()).isEqualTo(2);

        runCycle(writer);
        assertThat(cluster.getJournal(0).getArchivedPosition()).isEqualTo(3);
        assertThat(restorePoint(null)).isEqualTo(cluster.describeState());
    }

    @Test
    void pointBeforeMissingCommitsIsRestorable() throws Exception {
        catchUp(writer);
        List<String> earlierState = cluster.describeState();
        Instant earlier = now;
        for (int question = 2; question <= 9; question++) {
            int number = question;
            cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, number));
            runCycle(writer);
        }
        for (String name : store.listNames("commits", 8).subList(1, 8)) {
            store.deleteObject("commits", name);
        }

        assertThat(restorePoint(earlier)).isEqualTo(earlierState);
        assertThatThrownBy(() -> restorePoint(null)).hasMessageContaining("lacks the object commits/");
    }

    @Test
    void otherClusterIsRefused() throws Exception {
        catchUp(writer);
        cluster.clusterId = "restored";
        assertThatThrownBy(() -> createWriter(store))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("cluster_id=first");
    }

    @Test
    void recoveredShardIsRefusedAndTheArchiveKeepsItsPoint() throws Exception {
        catchUp(writer);
        List<String> lastPoint = cluster.describeState();
        cluster.applyRecord(0, new LogRecord.MarkHistoryLoss(5, true, 0));

        assertThatThrownBy(writer::archiveChanges)
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("shard=0 may have lost data");
        assertThat(restorePoint(null)).isEqualTo(lastPoint);
    }

    @Test
    void corruptOrMissingObjectIsNamedAndLeavesNoFile() throws Exception {
        catchUp(writer);
        cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, 2));
        runCycle(writer);
        Path object = directory
                .resolve("archive/data")
                .resolve(store.listNames("data", 100).getLast());
        byte[] content = Files.readAllBytes(object);
        content[content.length / 2] ^= 1;
        Files.write(object, content);
        assertThatThrownBy(() -> restorePoint(null))
                .hasMessageContainingAll(object.getFileName().toString(), "corrupt");

        Files.delete(object);
        assertThatThrownBy(() -> restorePoint(null))
                .hasMessageContainingAll(object.getFileName().toString(), "missing");
        try (Stream<Path> files = Files.list(directory)) {
            assertThat(files).containsExactly(directory.resolve("archive"));
        }
    }

    @ParameterizedTest
    @CsvSource({"data, false", "data, true", "commits, false", "commits, true"})
    void damageOfAnyObjectLeavesARestorableNewestPoint(String group, boolean deletes) throws Exception {
        int damageCount = 0;
        for (int index = 0, objectCount = 1; index < objectCount; index++) {
            store = new DirectoryStore(directory.resolve("archive-" + index));
            writer = createWriter(store);
            catchUp(writer);
            for (int change = 0; change < 2; change++) {
                ruleNextQuestion();
                runCycle(writer);
            }
            List<String> names = store.listNames(group, 100);
            objectCount = names.size();
            damageObject(store, group, names.get(index), deletes);
            reports.clear();

            if (!writer.checkAndPruneArchive()) {
                damageCount++;
                long markedPosition = cluster.getJournal(0).getArchivedPosition();
                ruleNextQuestion();
                commitAfterReload(writer);
                assertThat(cluster.getJournal(0).getArchivedPosition()).isEqualTo(markedPosition);
                assertThat(reports.getFirst()).containsSubsequence("again: the archive is damaged", names.get(index));
                catchUp(writer);
                assertThat(cluster.getJournal(0).getArchivedPosition()).isEqualTo(markedPosition + 1);
            }
            assertThat(writer.checkAndPruneArchive()).isTrue();
            assertThat(restorePoint(null)).isEqualTo(cluster.describeState());
        }
        assertThat(damageCount).isGreaterThanOrEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"data, false", "data, true", "commits, false", "commits, true"})
    void objectThatCannotBeReadBackMarksNothing(String group, boolean deletes) throws Exception {
        catchUp(writer);
        AtomicBoolean damagesWrite = new AtomicBoolean(true);
        ArchiveWriter affected = createWriter((ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    Object result = method.invoke(store, arguments);
                    if (method.getName().matches("(put|create)Object")
                            && arguments[0].equals(group)
                            && damagesWrite.getAndSet(false)) {
                        damageObject(store, group, (String) arguments[1], deletes);
                    }
                    return result;
                }));
        ruleNextQuestion();

        if (group.equals("data")) {
            assertThatThrownBy(affected::archiveChanges).hasMessageContaining("does not return the bytes just written");
        } else {
            assertThat(affected.archiveChanges()).isFalse();
            affected.reloadHead();
        }
        assertThat(cluster.getJournal(0).getArchivedPosition()).isOne();

        catchUp(affected);
        assertThat(cluster.getJournal(0).getArchivedPosition()).isEqualTo(2);
        assertThat(restorePoint(null)).isEqualTo(cluster.describeState());
    }

    @Test
    void olderCopyOutlivesItsHistoryWhileTheNewerOneIsDamaged() throws Exception {
        catchUp(writer);
        List<String> earlierState = cluster.describeState();
        Instant earlier = now;
        ruleNextQuestion();
        now = now.plus(HISTORY);
        catchUp(writer);
        damageObject(store, "data", store.listNames("data", 100).getLast(), false);
        now = now.plus(HISTORY);

        assertThat(writer.checkAndPruneArchive()).isFalse();
        assertThat(restorePoint(earlier)).isEqualTo(earlierState);

        catchUp(writer);
        advanceHistory();
        assertThatThrownBy(() -> restorePoint(earlier)).hasMessageContaining("no point at or before");
        assertThat(restorePoint(null)).isEqualTo(cluster.describeState());
    }

    @Test
    void outageOfTheStoreDuringACheckIsNoDamage() throws Exception {
        catchUp(writer);
        AtomicBoolean isDown = new AtomicBoolean();
        ArchiveWriter affected = createWriter((ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (isDown.get() && !method.getName().equals("toString")) {
                        throw new IOException("injected");
                    }
                    return method.invoke(store, arguments);
                }));
        isDown.set(true);
        assertThatThrownBy(affected::checkAndPruneArchive).hasMessage("injected");

        isDown.set(false);
        catchUp(affected);
        assertThat(reports).isEmpty();
    }

    private static void damageObject(ObjectStore target, String group, String name, boolean deletes)
            throws IOException {
        if (deletes) {
            target.deleteObject(group, name);
        } else {
            byte[] content = target.findObject(group, name);
            // The last 8 bytes are the checksum and the length of the compressed content.
            content[content.length - 8] ^= 1;
            target.putObject(group, name, content);
        }
    }

    private void ruleNextQuestion() {
        int question = (int) cluster.shards.get(0).state.getFeedLength() + 1;
        cluster.applyEntry(0, shard -> shard.ruleQuestion(ROOM, question));
    }

    /** Like the follower, which reloads the head if a commit has lost its parent. */
    private void commitAfterReload(ArchiveWriter target) throws Exception {
        if (!target.archiveChanges()) {
            target.reloadHead();
        }
    }

    private ArchiveClock createClock() {
        return new ArchiveClock(() -> now.plus(clockError), () -> now.toEpochMilli() * 1_000_000);
    }

    private ArchiveWriter createWriter(ObjectStore target) throws IOException {
        var created = new ArchiveWriter(cluster, Set.of(0), target, HISTORY, createClock(), executor, reports::add);
        created.reloadHead();
        return created;
    }

    /** Runs {@code write} before each checkpoint of shard 0's changes, and delays that beyond the duration of a cut's retries. */
    private ArchiveWriter createInterceptedWriter(Runnable write) throws IOException {
        ChangeSource source = (ChangeSource) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ChangeSource.class}, (_, method, arguments) -> {
                    if (method.getName().equals("openChanges")
                            && arguments[0].equals(0)
                            && !arguments[1].equals(ChangeSource.NO_CHANGES)) {
                        write.run();
                        Thread.sleep(1100);
                    }
                    return method.invoke(cluster, arguments);
                });
        var created = new ArchiveWriter(source, Set.of(0), store, HISTORY, createClock(), executor, reports::add);
        created.reloadHead();
        return created;
    }

    /** Also finishes the copies that the cycle starts. */
    private void runCycle(ArchiveWriter target) throws Exception {
        now = now.plusMillis(500);
        assertThat(target.archiveChanges()).isTrue();
        executor.submit(() -> {}).get();
        now = now.plusMillis(500);
    }

    private void catchUp(ArchiveWriter target) throws Exception {
        for (int cycle = 0; cycle < 4; cycle++) {
            runCycle(target);
        }
    }

    private void advanceHistory() throws Exception {
        now = now.plus(HISTORY);
        catchUp(writer);
        assertThat(writer.checkAndPruneArchive()).isTrue();
    }

    private void deleteRoom(int shard, String roomId) {
        cluster.applyRecord(shard, new LogRecord.CloseRoom(roomId, true));
        cluster.applyRecord(shard, new LogRecord.DeleteRoom(roomId, true));
    }

    private void createShow(int shard, long number) {
        cluster.applyRecord(
                shard,
                new LogRecord.CreateShow(
                        new ShowDefinition("s%d-%016x".formatted(shard, number), List.of(ROOM), 0),
                        new RoomMetadata(null, 0)));
    }

    private List<String> restorePoint(Instant until) throws IOException {
        Path file = directory.resolve(UUID.randomUUID() + ".backup");
        new ArchiveExtractor(store).savePoint(until, file);
        List<String> lines = new ArrayList<>();
        try (BackupFile backup = new BackupFile(file)) {
            for (var shard : backup.getPageCounts().entrySet()) {
                for (int page = 0; page < shard.getValue(); page++) {
                    backup.readPage(shard.getKey(), page)
                            .values()
                            .forEach(stored -> lines.add(MemoryCluster.describeValue(shard.getKey(), stored)));
                }
            }
        }
        return lines;
    }

    /** Returns the keys and values of every data object, whether or not a commit refers to it. */
    private String readAllData() throws IOException {
        StringBuilder text = new StringBuilder();
        for (String name : store.listNames("data", Integer.MAX_VALUE)) {
            int separator = name.lastIndexOf('-');
            new DataObjects(store)
                    .readObject(
                            new ObjectRun(name.substring(0, separator), 0),
                            Integer.parseInt(name.substring(separator + 1)))
                    .forEach(page -> text.append(new String(page.page().encode(), ISO_8859_1)));
        }
        return text.toString();
    }
}
