package io.fairbuzz.loadtest.generator;

import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.loadtest.faults.ProxyFault;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.ShowFiles;
import io.fairbuzz.loadtest.workload.Draws;
import io.fairbuzz.loadtest.workload.PlayerPlan;
import io.fairbuzz.loadtest.workload.Population;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Plays one worker's rooms and players. One thread calls the phases in the order of their declaration. */
final class Worker implements AutoCloseable {
    /** Consecutive players share a loop, so that a room's frames wake few threads. */
    private static final int PLAYERS_PER_BLOCK = 64;

    private static final int MAX_CONCURRENT_ROOM_REQUESTS = 8;
    private static final int PROBED_ROOM_INTERVAL = 64;
    private static final long STANDBY_TIMEOUT_MICROS = 90_000_000;
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final long MIN_COLLECTION_INTERVAL_MICROS = 2_000_000;
    private static final long COLLECTION_LEAD_MICROS = 800_000;
    private static final long SETTLE_TIMEOUT_MICROS = 60_000_000;

    private final WorkerOptions options;
    private final Workload workload;
    private final Draws draws;
    private final Population population;
    private final IntConsumer firstRulingListener;
    private final Progress progress = new Progress();
    private final List<PlayerLoop> loops = new ArrayList<>();
    private final ScheduledExecutorService hostTimers =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("host-timer", true));
    private final HostClient client;
    private final RulingReader rulingReader;
    private final List<RoomHost> rooms = new ArrayList<>();
    private final Map<JudgementDriver, Thread> judgementThreads = new LinkedHashMap<>();
    private volatile List<SimulatedPlayer> largestRoomPlayers = List.of();

    /** Null unless the workload has a show and this is worker 0. */
    private volatile @Nullable ShowHost showHost;

    /** {@code firstRulingListener} gets each round when a player of room 0 first reads its ruling. */
    Worker(WorkerOptions options, IntConsumer firstRulingListener) throws IOException {
        this.options = options;
        this.workload = options.workload();
        this.draws = new Draws(workload);
        this.population = new Population(workload, options.workerCount());
        this.firstRulingListener = firstRulingListener;
        this.client = options.cluster().createClient();
        this.rulingReader = new RulingReader(client, options.cluster());
        for (int index = 0; index < options.threadCount(); index++) {
            loops.add(new PlayerLoop(options));
            if (!options.loopCpus().isEmpty()) {
                loops.getLast().pinThread(options.loopCpus().get(index));
            }
        }
    }

    /** Creates the rooms, and the tokens of every player who will join during the run. */
    void createPlayers() {
        record PreparedRoom(RoomHost host, List<PlayerPlan> plans, List<PlayerGrant> grants) {}
        Map<Integer, List<PlayerPlan>> plansByRoom = population.listPlayers(options.workerIndex()).stream()
                .collect(Collectors.groupingBy(PlayerPlan::roomIndex));
        Workload.Show show = workload.show();
        boolean isHugeGame = show != null && show.hidesRooms();
        List<String> roomIds = show == null || isHugeGame
                ? options.roomIds()
                : TargetCluster.listShowRooms(client, options.roomIds().getFirst(), workload.seed());
        if (show != null && options.workerIndex() == 0) {
            showHost = new ShowHost(
                    client,
                    options.cluster().getNodeCount(),
                    workload,
                    show,
                    options.roomIds().getFirst());
        }
        List<PreparedRoom> preparedRooms = mapConcurrently(population.listRooms(options.workerIndex()), roomIndex -> {
            String roomId = roomIndex < roomIds.size()
                    ? roomIds.get(roomIndex)
                    : options.cluster().createRoom(client, roomIndex);
            String path = isHugeGame ? TargetCluster.formatShowPath(roomId) : TargetCluster.formatRoomPath(roomId);
            RoomHost host = new RoomHost(
                    roomIndex, roomId, path, client, options.cluster(), hostTimers, this::handleFirstRuling);
            List<PlayerPlan> plans = plansByRoom.getOrDefault(roomIndex, List.of());
            return new PreparedRoom(
                    host,
                    plans,
                    host.createGrants(plans.stream().map(PlayerPlan::playerId).toList()));
        });
        int playerCount = 0;
        for (PreparedRoom room : preparedRooms) {
            rooms.add(room.host());
            List<SimulatedPlayer> players = new ArrayList<>();
            for (int index = 0; index < room.plans().size(); index++) {
                PlayerLoop loop = loops.get(playerCount++ / PLAYERS_PER_BLOCK % loops.size());
                SimulatedPlayer player = new SimulatedPlayer(
                        room.plans().get(index),
                        room.grants().get(index),
                        draws,
                        loop,
                        room.host(),
                        progress,
                        options.standbyMode());
                players.add(player);
                room.host().getHistory().players.add(player.getRecord());
                loop.addPlayer(player);
            }
            if (room.host().getHistory().roomIndex == 0) {
                largestRoomPlayers = players;
            }
        }
    }

    /** Returns whether every initial player was welcomed by {@code deadlineAt}. The others keep trying. */
    boolean joinPlayers(long deadlineAt) throws InterruptedException {
        loops.forEach(PlayerLoop::joinInitialPlayers);
        if (!waitUntil(() -> matchAllPlayers(SimulatedPlayer::hasJoinedIfInitial), deadlineAt)) {
            return false;
        }
        // A busy node postpones some standbys for minutes, and a real show would start without them.
        waitUntil(
                () -> matchAllPlayers(player -> !player.isAwaitingStandby()),
                RunClock.getTimeMicros() + STANDBY_TIMEOUT_MICROS);
        return true;
    }

    /** Returns when the players have received everything that they expect, or no ruling for 60 s. */
    void playRounds(long startAt) throws InterruptedException {
        List<byte[]> bodies = new ArrayList<>();
        for (int round = 1; round <= workload.roundCount(); round++) {
            bodies.add(HostJson.encode(workload.question().buildBody(round)));
        }
        BatchOpener batchOpener = new BatchOpener(client, workload, hostTimers);
        listHostedRooms().forEach(room -> room.scheduleQuestions(draws, bodies, startAt, batchOpener));
        loops.forEach(loop -> loop.scheduleRounds(startAt));
        if (showHost != null) {
            showHost.startQuestions(startAt);
        }
        listHostedRooms().forEach(room -> startJudgementsIfDrawn(room.getHistory()));
        // Round 1 must find the host's connections open, as later rounds do.
        RunClock.sleepUntil(startAt - 1_500_000);
        listHostedRooms().stream()
                .collect(Collectors.toMap(room -> room.getHistory().primary, room -> room, (first, _) -> first))
                .values()
                .forEach(RoomHost::readState);
        if (workload.roundIntervalMicros() >= MIN_COLLECTION_INTERVAL_MICROS) {
            // An empty young generation at the start of each round keeps collections out of its burst.
            for (int round = 1; round <= workload.roundCount(); round++) {
                RunClock.sleepUntil(startAt + workload.getRoundStartMicros(round) - COLLECTION_LEAD_MICROS);
                System.gc();
            }
        }
        long endAt = startAt
                + workload.joinEvents().stream()
                        .mapToLong(event -> event.startMicros() + event.durationMicros())
                        .reduce(workload.getLastWindowEndMicros(), Math::max);
        RunClock.sleepUntil(endAt + POLL_INTERVAL_MILLIS * 1000);
        visitPlayers(SimulatedPlayer::cancelJoin);
        BooleanSupplier isSettled = () -> (showHost == null || showHost.isSettled())
                && rooms.stream().allMatch(RoomHost::isSettled)
                && matchAllPlayers(SimulatedPlayer::isSettled);
        long rulingCount;
        do {
            rulingCount = getProgress().rulingCount();
        } while (!waitUntil(isSettled, RunClock.getTimeMicros() + SETTLE_TIMEOUT_MICROS)
                && getProgress().rulingCount() > rulingCount);
        // A question that opened after its ruling was read would count as lost.
        hostTimers.shutdownNow();
    }

    /** Reads the show's rulings into {@code files}, if this worker is its host. */
    void writeShowHistory(ShowFiles files) throws IOException, InterruptedException {
        if (showHost != null) {
            // Keeps the reads out of other workers' last round.
            TimeUnit.MICROSECONDS.sleep(SimulatedPlayer.LAST_DUPLICATE_MICROS);
            showHost.writeHistory(files);
        }
    }

    /** Reads the stored rulings, disconnects the players, and returns the history by ascending room index. */
    List<RoomHistory> collectHistory() throws InterruptedException {
        // Leaves time for the last duplicates, and keeps the reads out of other workers' last round.
        TimeUnit.MICROSECONDS.sleep(SimulatedPlayer.LAST_DUPLICATE_MICROS);
        finishJudgements();
        mapConcurrently(listHostedRooms(), room -> {
            rulingReader.readRulings(room);
            return room;
        });
        stopPlayers();
        List<RoomHistory> histories = rooms.stream().map(RoomHost::getHistory).toList();
        histories.forEach(room -> room.players.removeIf(player -> player.joinStartedAt == 0 && !player.initial));
        return histories;
    }

    /** Any thread may call it. */
    void applyProxyFault(ProxyFault proxyFault) {
        Map<String, String> nodeIds = new ConcurrentHashMap<>();
        String nodeId = proxyFault.nodeId();
        Predicate<String> isBehindProxy = endpoint ->
                nodeId == null || nodeId.equals(nodeIds.computeIfAbsent(endpoint, options.cluster()::describeEndpoint));
        long endAt = RunClock.getTimeMicros() + proxyFault.fault().durationMs() * 1000;
        visitPlayers(player -> player.applyProxyFault(proxyFault, isBehindProxy, endAt));
    }

    /** Any thread may call it. */
    Progress.Totals getProgress() {
        return progress.getTotals();
    }

    /** Returns the endpoint that most of this worker's players of room 0 use. Any thread may call it. */
    Optional<String> findLargestRoomGateway() {
        return largestRoomPlayers.stream()
                .map(SimulatedPlayer::getEndpoint)
                .filter(Objects::nonNull)
                .collect(Collectors.groupingBy(endpoint -> endpoint, Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }

    @Override
    public void close() {
        hostTimers.shutdownNow();
        client.close();
        stopPlayers();
    }

    private void startJudgementsIfDrawn(RoomHistory room) {
        SplittableRandom random = draws.createRandom(Draws.Purpose.JUDGEMENT, room.roomIndex, 0);
        if (random.nextDouble() < workload.judgementShare()) {
            JudgementDriver driver = new JudgementDriver(client, room, random);
            judgementThreads.put(driver, Thread.startVirtualThread(driver::playRounds));
        }
    }

    private void finishJudgements() throws InterruptedException {
        for (Thread thread : judgementThreads.values()) {
            thread.join();
        }
        Map<String, List<FeedEvent>> eventsByRoom =
                judgementThreads.isEmpty() ? Map.of() : JudgementDriver.readFeeds(client);
        for (JudgementDriver driver : judgementThreads.keySet()) {
            driver.readResults(eventsByRoom, options.cluster().getNodeCount());
        }
    }

    private void stopPlayers() {
        loops.stream().map(PlayerLoop::stopPlayers).toList().forEach(Future::awaitUninterruptibly);
    }

    /** Without faults only a sample of the rooms is probed, because the reads add load at the peak. */
    private void handleFirstRuling(RoomHost room, int round) {
        RoomHistory history = room.getHistory();
        if (history.roomIndex == 0) {
            firstRulingListener.accept(round);
            if (showHost != null) {
                showHost.probeRuling(round);
            }
        }
        if (round <= history.questions.size()
                && (history.roomIndex % PROBED_ROOM_INTERVAL == 0
                        || !workload.faults().isEmpty())) {
            rulingReader.probeRuling(room, history.questions.get(round - 1));
        }
    }

    private List<RoomHost> listHostedRooms() {
        return rooms.stream()
                .filter(room -> workload.show() == null
                        && population.getHostWorker(room.getHistory().roomIndex) == options.workerIndex())
                .toList();
    }

    private void visitPlayers(Consumer<SimulatedPlayer> action) {
        loops.stream().map(loop -> loop.visitPlayers(action)).toList().forEach(CompletableFuture::join);
    }

    private boolean matchAllPlayers(Predicate<SimulatedPlayer> condition) {
        return loops.stream().allMatch(loop -> loop.matchAllPlayers(condition));
    }

    static <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, R> blockingFunction) {
        return inputs.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_ROOM_REQUESTS, blockingFunction))
                .toList();
    }

    private static boolean waitUntil(BooleanSupplier condition, long deadlineAt) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            if (RunClock.getTimeMicros() > deadlineAt) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        return true;
    }
}
