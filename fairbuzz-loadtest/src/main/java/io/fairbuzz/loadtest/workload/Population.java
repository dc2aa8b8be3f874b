package io.fairbuzz.loadtest.workload;

import io.fairbuzz.loadtest.workload.Workload.JoinEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The rooms and players of a workload, and their assignment to workers. Room 0 is the largest. The first {@link
 * #getSharedRoomCount()} rooms have players on every worker; each other room is on one worker. The players and their
 * draws do not depend on the number of workers.
 */
public final class Population {
    /** Also bounds the difference between the workers' player counts. */
    private static final int MAX_UNSHARED_ROOM_SIZE = 3000;

    private final Workload workload;
    private final int workerCount;
    private final int[] initialSizes;
    private final int[] hostWorkers;
    private final int sharedRoomCount;

    public Population(Workload workload, int workerCount) {
        this.workload = workload;
        this.workerCount = workerCount;
        this.initialSizes = workload.roomSizes().computeSizes(workload.roomCount(), workload.playerCount());
        int[] peakSizes = initialSizes.clone();
        peakSizes[0] += countPeakPlayers(workload) - workload.playerCount();
        this.sharedRoomCount = workerCount == 1
                ? 0
                : (int) Arrays.stream(peakSizes)
                        .filter(size -> size > MAX_UNSHARED_ROOM_SIZE)
                        .count();
        this.hostWorkers = new int[peakSizes.length];
        long[] loads = new long[workerCount];
        PriorityQueue<Integer> workers = new PriorityQueue<>(
                Comparator.<Integer>comparingLong(worker -> loads[worker]).thenComparing(Comparator.naturalOrder()));
        IntStream.range(0, workerCount).forEach(workers::add);
        for (int roomIndex = 0; roomIndex < peakSizes.length; roomIndex++) {
            int worker = workers.remove();
            hostWorkers[roomIndex] = worker;
            loads[worker] += 1 + (roomIndex < sharedRoomCount ? 0 : peakSizes[roomIndex]);
            workers.add(worker);
        }
    }

    public static int countPeakPlayers(Workload workload) {
        return workload.playerCount()
                + workload.joinEvents().stream()
                        .mapToInt(JoinEvent::playerCount)
                        .sum();
    }

    public int getSharedRoomCount() {
        return sharedRoomCount;
    }

    /** Returns the worker that opens the questions of the room and reads its rulings. It is 0 for room 0. */
    public int getHostWorker(int roomIndex) {
        return hostWorkers[roomIndex];
    }

    public List<Integer> listRooms(int workerIndex) {
        return IntStream.range(0, hostWorkers.length)
                .filter(roomIndex -> roomIndex < sharedRoomCount || hostWorkers[roomIndex] == workerIndex)
                .boxed()
                .toList();
    }

    public List<PlayerPlan> listPlayers(int workerIndex) {
        List<PlayerPlan> players = new ArrayList<>();
        int slot = 0;
        for (int roomIndex = 0; roomIndex < initialSizes.length; roomIndex++) {
            for (int index = 0; index < initialSizes[roomIndex]; index++) {
                addSlot(players, workerIndex, slot++, roomIndex, PlayerPlan.INITIAL);
            }
        }
        for (JoinEvent event : workload.joinEvents()) {
            for (int index = 0; index < event.playerCount(); index++) {
                long joinMicros = event.startMicros() + event.durationMicros() * index / event.playerCount();
                addSlot(players, workerIndex, slot++, 0, joinMicros);
            }
        }
        return players;
    }

    /** Adds every generation of {@code slot} if the slot belongs to {@code workerIndex}. */
    private void addSlot(List<PlayerPlan> players, int workerIndex, int slot, int roomIndex, long firstJoinMicros) {
        if (workerIndex != (roomIndex < sharedRoomCount ? slot % workerCount : hostWorkers[roomIndex])) {
            return;
        }
        long joinMicros = firstJoinMicros;
        int generation = 0;
        for (int round = 1; round <= workload.roundCount() && workload.churnPerRound() > 0; round++) {
            SplittableRandom random = new Draws(workload).createRandom(Draws.Purpose.CHURN, slot, round);
            long leaveMicros = workload.getRoundStartMicros(round) + random.nextLong(workload.roundIntervalMicros());
            if (random.nextDouble() < workload.churnPerRound() && leaveMicros > joinMicros) {
                players.add(new PlayerPlan(slot, generation++, roomIndex, joinMicros, leaveMicros));
                joinMicros = leaveMicros;
            }
        }
        players.add(new PlayerPlan(slot, generation, roomIndex, joinMicros, PlayerPlan.NEVER));
    }
}
