package io.fairbuzz.core.scenario;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.ProbeEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.primary.ReplicaEnvironment;
import io.fairbuzz.core.primary.ShardReplica;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.stream.GatewayStatus;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.stream.ReplicaPacket;
import io.fairbuzz.core.stream.SessionIdentity;
import io.fairbuzz.core.timing.AnswerTiming;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Times the shard thread's work for one room of 100,000 players on 16 gateways, without I/O. Each figure is an
 * uninterrupted step, for which every other room of the shard waits, except the time from the close to the last packet.
 */
final class LargeRoomBenchmark implements ReplicaEnvironment {
    private static final int GATEWAY_COUNT = 16;
    private static final int PLAYER_COUNT = 100_000;

    private final Queue<byte[]> entries = new ArrayDeque<>();
    private final ShardReplica replica = new ShardReplica(this, new ShardState(new Archive(new MemoryStore())), false);
    private final long[] sequences = new long[GATEWAY_COUNT];
    private long longestStepNanos;
    private long firstRulingAt;
    private long lastRulingAt;
    private int rulingCount;

    public static void main(String[] arguments) {
        new LargeRoomBenchmark().playRounds();
    }

    private void playRounds() {
        replica.startLeading(1);
        submitRequest(new HostRequest.CreateRoom(ShardFixture.ROOM, new RoomSettings(1_200_000, 3_000_000)));
        var random = new Random(1);
        var handles = new ArrayList<>(IntStream.range(0, PLAYER_COUNT).boxed().toList());
        handles.forEach(handle -> sendMessage(new GatewayMessage.Join(
                handle,
                new SessionIdentity(ShardFixture.ROOM, "player-" + handle, 1, false),
                false,
                false,
                0,
                Long.MAX_VALUE)));
        for (int question = 1; question <= 8; question++) {
            longestStepNanos = 0;
            submitRequest(new HostRequest.OpenQuestion(
                    ShardFixture.ROOM, question, new QuestionSettings("1", 5_000_000, 0, null, null, List.of(), "00")));
            long openNanos = longestStepNanos;
            Collections.shuffle(handles, random);
            var timing = new AnswerTiming(5_000_000, 0, 0, 0, 0, ProbeEvidence.NONE, false, false);
            long answersStartedAt = System.nanoTime();
            long closedAt = 0;
            rulingCount = 0;
            for (int handle : handles) {
                longestStepNanos = 0;
                closedAt = System.nanoTime();
                sendMessage(new GatewayMessage.SubmitAnswer(
                        handle, 1, question, new Answer(random.nextInt(5_000_000), "a"), timing, 0));
            }
            System.out.printf(
                    "rulings=%d open_step_ms=%.1f answer_us=%.2f close_step_ms=%.1f close_to_first_ms=%.1f close_to_last_ms=%.1f%n",
                    rulingCount,
                    openNanos / 1e6,
                    (closedAt - answersStartedAt) / 1e3 / PLAYER_COUNT,
                    longestStepNanos / 1e6,
                    (firstRulingAt - closedAt) / 1e6,
                    (lastRulingAt - closedAt) / 1e6);
        }
    }

    private void submitRequest(HostRequest request) {
        replica.submitRequest(request, _ -> {});
        runUntilIdle();
    }

    private void sendMessage(GatewayMessage message) {
        int gateway = message.handle() % GATEWAY_COUNT;
        replica.receivePacket(
                "n1",
                gateway,
                new GatewayPacket.Batch(1, 1, sequences[gateway]++, GatewayStatus.IDLE, List.of(message)));
        runUntilIdle();
    }

    private void runUntilIdle() {
        boolean busy = true;
        while (busy) {
            long startedAt = System.nanoTime();
            if (!entries.isEmpty()) {
                replica.applyEntry(1, entries.remove(), false);
            }
            busy = replica.flush() == 0 || !entries.isEmpty();
            longestStepNanos = Math.max(longestStepNanos, System.nanoTime() - startedAt);
        }
    }

    @Override
    public long readClock() {
        return 0;
    }

    @Override
    public void appendEntry(long term, byte[] entry) {
        entries.add(entry);
    }

    @Override
    public void sendPacket(String nodeId, long gatewayId, ReplicaPacket packet) {
        for (var message : ((ReplicaPacket.Batch) packet).messages()) {
            if (message.encode().length > 0 && message instanceof PrimaryMessage.Ruling ruling) {
                lastRulingAt = System.nanoTime();
                firstRulingAt = rulingCount == 0 ? lastRulingAt : firstRulingAt;
                rulingCount += ruling.recipients().size();
            }
        }
    }

    @Override
    public void sendToReplica(String nodeId, GatewayPacket packet) {}

    @Override
    public long getClockId() {
        return 0;
    }

    @Override
    public String findLeader() {
        return "n1";
    }

    @Override
    public boolean isAcceptingPlayers() {
        return true;
    }
}
