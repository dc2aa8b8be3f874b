package io.fairbuzz.loadtest.generator;

import io.fairbuzz.client.player.StandbyMode;
import io.fairbuzz.loadtest.workload.Workload;
import java.util.List;

/**
 * The part of a run that one worker plays.
 *
 * @param roomIds the IDs of the first rooms, which exist already; they include every shared room. For a show, its ID alone
 * @param threadCount the number of event loops for players
 * @param loopCpus the CPU of each event loop, or an empty list for no affinity
 */
public record WorkerOptions(
        Workload workload,
        TargetCluster cluster,
        int workerIndex,
        int workerCount,
        List<String> roomIds,
        int threadCount,
        List<Integer> loopCpus,
        StandbyMode standbyMode) {}
