package io.fairbuzz.cli.backup;

import io.fairbuzz.cli.cluster.AdminClient;
import io.fairbuzz.client.host.HostApiException;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Runs an {@link ArchiveWriter} until the thread is interrupted, or a failure needs the operator. */
record ArchiveFollower(AdminClient client, ObjectStore store, Duration history) {
    private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(1);

    /** A standby takes over if the archive has no new commit for this long. */
    private static final Duration STANDBY_INTERVAL = Duration.ofSeconds(2);

    private static final int MIN_CHECKS_PER_HISTORY = 24;

    /** A check reads the whole newest point, so the pause after it is this many times its duration. */
    private static final int CHECK_PAUSE_FACTOR = 100;

    private static final Duration MIN_CHECK_PAUSE = Duration.ofSeconds(10);

    /** Another cluster, or a wrong key. */
    private static final Set<Integer> PERMANENT_STATUSES = Set.of(400, 401, 403);

    void followCluster() throws IOException, InterruptedException {
        ClusterStatus status = client.waitForCurrentStatus();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        try {
            List<Integer> shardIds = client.listShardIds();
            ArchiveWriter writer = new ArchiveWriter(
                    new HttpChangeSource(client, status.clusterId()),
                    shardIds,
                    store,
                    history,
                    new ArchiveClock(InstantSource.system(), System::nanoTime),
                    executor,
                    ArchiveFollower::reportEvent);
            writer.reloadHead();
            new CommitLog(store).verifyExclusiveCreation();
            Future<Boolean> checkLoop = executor.submit(() -> runCheckLoop(writer));
            reportEvent("following cluster_id=" + status.clusterId() + " into " + store);
            runCommitLoop(writer, checkLoop);
        } finally {
            executor.shutdownNow();
            executor.close();
        }
    }

    private static void runCommitLoop(ArchiveWriter writer, Future<?> checkLoop)
            throws IOException, InterruptedException {
        boolean wasCurrent = false;
        while (true) {
            // Without checks, events would count as archived although their point is damaged.
            if (checkLoop.state() == Future.State.FAILED) {
                throw new IOException(
                        "the checks of the archive have ended: " + checkLoop.exceptionNow(), checkLoop.exceptionNow());
            }
            long nextCommitNanos = System.nanoTime() + COMMIT_INTERVAL.toNanos();
            boolean isCurrent = false;
            try {
                if (writer.archiveChanges()) {
                    isCurrent = writer.isRestorable();
                } else {
                    reportEvent("standing by: another follower writes this archive, or a commit cannot be read back");
                    while (writer.reloadHead()) {
                        Thread.sleep(STANDBY_INTERVAL);
                    }
                }
            } catch (IOException | UncheckedIOException exception) {
                if (listCauses(exception)
                        .anyMatch(cause -> cause instanceof HostApiException refusal
                                && PERMANENT_STATUSES.contains(refusal.getStatus()))) {
                    throw exception;
                }
                reportEvent("retrying after a failure: " + describeFailure(exception));
            }
            if (isCurrent && !wasCurrent) {
                reportEvent("the archive is current");
            }
            wasCurrent = isCurrent;
            Thread.sleep(Duration.ofNanos(Math.max(0, nextCommitNanos - System.nanoTime())));
        }
    }

    private boolean runCheckLoop(ArchiveWriter writer) throws InterruptedException {
        while (true) {
            long startNanos = System.nanoTime();
            Duration pause;
            try {
                pause = writer.checkAndPruneArchive()
                        ? computeCheckPause(Duration.ofNanos(System.nanoTime() - startNanos))
                        : COMMIT_INTERVAL;
            } catch (IOException | RuntimeException exception) {
                // Parallel reads wrap an OutOfMemoryError, which every later check would repeat.
                if (listCauses(exception).anyMatch(Error.class::isInstance)) {
                    throw new IllegalStateException(exception);
                }
                reportEvent("cannot check the archive, or delete expired objects: " + describeFailure(exception));
                pause = computeCheckPause(Duration.ZERO);
            }
            Thread.sleep(pause);
        }
    }

    private static Stream<Throwable> listCauses(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
    }

    private Duration computeCheckPause(Duration checkDuration) {
        Duration pause = Collections.max(List.of(checkDuration.multipliedBy(CHECK_PAUSE_FACTOR), MIN_CHECK_PAUSE));
        return Collections.min(
                List.of(pause, history.dividedBy(MIN_CHECKS_PER_HISTORY).plus(COMMIT_INTERVAL)));
    }

    /** The message of a FileSystemException is only a path. */
    private static String describeFailure(Exception exception) {
        return String.valueOf(exception instanceof UncheckedIOException ? exception.getCause() : exception);
    }

    private static void reportEvent(String text) {
        System.err.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + text);
    }
}
