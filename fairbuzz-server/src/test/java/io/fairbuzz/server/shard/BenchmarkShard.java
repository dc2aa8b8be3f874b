package io.fairbuzz.server.shard;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.primary.ShardReplica;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.show.PartRequest;
import io.fairbuzz.core.show.ShowEnvironment;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.stream.GatewayStatus;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.stream.ReplicaPacket;
import io.fairbuzz.server.storage.RocksStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A primary with its real executor and store, one merge thread and a scripted gateway. Every entry, request, reply and packet is
 * encoded, but there is no network, and an entry commits without followers or a disk.
 */
final class BenchmarkShard implements ReplicaEnvironment, AutoCloseable {
    private static final long TERM = 1;
    private static final int BATCH_SIZE = 256;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    final List<String> roomIds;

    /** By handle. A player's room is the handle modulo the room count. */
    final int[] reactionMicros;

    final int[] ranks;
    final Map<ShowEnvironment.Stage, Long> stageMillis = new EnumMap<>(ShowEnvironment.Stage.class);
    final LongAdder messageBytes = new LongAdder();
    long lastSealNanos;
    long commitNanos;
    long shardCpuNanos;
    long mergeCpuNanos;
    long rankedEntryCount;

    private final int shard;
    private final List<BenchmarkShard> shards;
    private final RocksStore store;
    private final ShardReplica replica;
    private final ShardExecutor thread;
    private final ExecutorService mergeThread = Executors.newSingleThreadExecutor();
    private final Random random;
    private CompletableFuture<Void> prompted = new CompletableFuture<>();
    private CompletableFuture<Void> ruled = new CompletableFuture<>();
    private long sequence;
    private int promptCount;
    private int rulingCount;

    BenchmarkShard(int shard, List<BenchmarkShard> shards, List<String> roomIds, int playerCount, Path directory)
            throws IOException {
        this.shard = shard;
        this.shards = shards;
        this.roomIds = roomIds;
        reactionMicros = new int[playerCount];
        ranks = new int[playerCount];
        random = new Random(shard);
        store = new RocksStore(directory);
        replica = new ShardReplica(this, new ShardState(new Archive(store)), false);
        thread = new ShardExecutor(shard, replica::flushOutputs);
        thread.start();
        thread.execute(() -> replica.startLeading(TERM));
    }

    String getPlayerId(int handle) {
        return "player-" + shard + "-" + handle;
    }

    CompletableFuture<HostReply> submitRequest(HostRequest request) {
        CompletableFuture<HostReply> reply = new CompletableFuture<>();
        thread.execute(() -> replica.submitRequest(request, reply::complete));
        return reply;
    }

    CompletableFuture<?> seatPlayers() {
        roomIds.forEach(
                roomId -> submitRequest(new HostRequest.CreateRoom(roomId, new RoomSettings(1_200_000, 3_000_000)))
                        .join());
        thread.execute(this::sendHeartbeat);
        return sendMessages(
                        0,
                        ranks.length,
                        handle -> LargeRoomBenchmark.createJoin(
                                handle, roomIds.get(handle % roomIds.size()), getPlayerId(handle), false, 0))
                .thenCompose(_ -> awaitCommit());
    }

    void resetMeasures() {
        CompletableFuture.runAsync(
                        () -> {
                            prompted = new CompletableFuture<>();
                            ruled = new CompletableFuture<>();
                            promptCount = 0;
                            rulingCount = 0;
                            rankedEntryCount = 0;
                            mergeCpuNanos = 0;
                            messageBytes.reset();
                        },
                        thread)
                .join();
    }

    CompletableFuture<?> answerExceptLastPlayers(int question) {
        return prompted.thenCompose(
                        _ -> sendMessages(roomIds.size(), ranks.length, handle -> createAnswer(handle, question)))
                .thenCompose(_ -> awaitCommit());
    }

    /** Completes once every player has a ruling. */
    CompletableFuture<?> answerLastPlayers(int question) {
        thread.execute(() -> shardCpuNanos = -THREADS.getCurrentThreadCpuTime());
        return sendMessages(0, roomIds.size(), handle -> createAnswer(handle, question))
                .thenCompose(_ -> ruled);
    }

    /** Does what a node defers until after a burst. */
    CompletableFuture<?> storeResults() {
        return CompletableFuture.supplyAsync(replica.getState().getArchive()::continueWrites, thread)
                .thenCompose(unfinished ->
                        unfinished ? storeResults().thenRun(() -> {}) : CompletableFuture.completedFuture(null));
    }

    @Override
    public void close() {
        thread.close();
        mergeThread.close();
        store.close();
    }

    private CompletableFuture<HostReply> awaitCommit() {
        return submitRequest(new HostRequest.AppendEmptyEntry());
    }

    /** The times have a browser's resolution of 100 microseconds, so that most of them are tied. */
    private GatewayMessage createAnswer(int handle, int question) {
        reactionMicros[handle] =
                100 * Math.clamp(Math.round(18_000 * Math.exp(0.5 * random.nextGaussian())), 1, 49_000);
        return LargeRoomBenchmark.createAnswer(
                handle, question, new Answer(reactionMicros[handle], random.nextInt(10) < 7 ? "a" : "b"));
    }

    private CompletableFuture<Void> sendMessages(int firstHandle, int endHandle, IntFunction<GatewayMessage> create) {
        int nextHandle = Math.min(endHandle, firstHandle + BATCH_SIZE);
        CompletableFuture<Void> sent = CompletableFuture.runAsync(
                () -> sendBatch(IntStream.range(firstHandle, nextHandle)
                        .mapToObj(create)
                        .toList()),
                thread);
        return nextHandle == endHandle ? sent : sent.thenCompose(_ -> sendMessages(nextHandle, endHandle, create));
    }

    private void sendHeartbeat() {
        sendBatch(List.of());
        CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, thread).execute(this::sendHeartbeat);
    }

    private void sendBatch(List<GatewayMessage> messages) {
        replica.receivePacket(
                "n1", 0, new GatewayPacket.Batch(TERM, TERM, sequence++, GatewayStatus.IDLE, messages, 0));
    }

    private BinaryReader transferMessage(Encodable message) {
        byte[] bytes = message.encode();
        messageBytes.add(bytes.length);
        return new BinaryReader(bytes);
    }

    @Override
    public void sendRequest(int targetShard, HostRequest request, Consumer<HostReply> onReply) {
        if (request instanceof HostRequest.CallPart(PartRequest.AddRanks add)) {
            rankedEntryCount += add.ranks().getEndPosition() - add.ranks().getStartPosition();
        }
        shards.get(targetShard)
                .submitRequest(HostRequest.read(transferMessage(request)))
                .thenApply(this::transferMessage)
                .thenAccept(reply -> thread.execute(() -> onReply.accept(HostReply.read(reply))));
    }

    @Override
    public <T> void computeInBackground(Supplier<T> computation, Consumer<T> onResult) {
        mergeThread.execute(() -> {
            long startNanos = THREADS.getCurrentThreadCpuTime();
            T result = computation.get();
            mergeCpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
            thread.execute(() -> onResult.accept(result));
        });
    }

    @Override
    public void sendPacket(String nodeId, long gatewayId, ReplicaPacket packet) {
        if (packet.encode().length == 0 || !(packet instanceof ReplicaPacket.Batch batch)) {
            throw new IllegalStateException("shard=" + shard + " sent " + packet);
        }
        for (PrimaryMessage message : batch.messages()) {
            if (message instanceof PrimaryMessage.Prompt prompt) {
                promptCount += prompt.recipients().size();
            } else if (message instanceof PrimaryMessage.Ruling ruling) {
                ruling.recipients()
                        .forEach(recipient -> ranks[(int) recipient.handle()] =
                                recipient.outcome().rank());
                rulingCount += ruling.recipients().size();
            }
        }
        if (promptCount == ranks.length) {
            prompted.complete(null);
        }
        if (rulingCount == ranks.length && !ruled.isDone()) {
            shardCpuNanos += THREADS.getCurrentThreadCpuTime();
            ruled.complete(null);
        }
    }

    @Override
    public void appendEntry(long term, byte[] entry) {
        thread.execute(() -> replica.applyEntry(term, entry, false));
    }

    @Override
    public void observeRuling(CloseEvidence evidence, long waitMicros) {
        lastSealNanos = System.nanoTime();
    }

    @Override
    public void observeShowStage(ShowEnvironment.Stage stage, long durationMicros) {
        if (stage != ShowEnvironment.Stage.SEAL && stage != ShowEnvironment.Stage.DELIVER) {
            stageMillis.put(stage, durationMicros / 1000);
            commitNanos = System.nanoTime();
        }
    }

    @Override
    public long readClock() {
        return System.nanoTime() / 1000;
    }

    @Override
    public void sendToReplica(String nodeId, GatewayPacket packet) {}

    @Override
    public int getProtocolVersion() {
        return Integer.MAX_VALUE;
    }

    @Override
    public long getClockId() {
        return shard;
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
