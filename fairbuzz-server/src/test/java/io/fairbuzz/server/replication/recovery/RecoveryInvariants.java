package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.core.recovery.HistoryReset;
import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.server.replication.recovery.SimulatedNode.Entry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Checks a {@link GroupSimulation} against what has really been published, which no replica can know. */
final class RecoveryInvariants {
    enum Invariant {
        /** One history has one entry at each index, and no replica removes an entry that it has applied. */
        PUBLISHED_ENTRY_IS_IMMUTABLE,
        /** A read includes each published entry, unless the reader's history has a reset that followed its publication. */
        NO_SILENT_LOSS,
        /** No reset makes an entry final that the earlier history could have replaced. */
        NO_GUESSED_ENTRY,
        /** A term has one leader, and a node votes for no log that lacks a published entry which it has acknowledged. */
        OLD_DISK_NEVER_VOTES,
        /** No proof is confirmed for a disk that lacks a published entry which its node has acknowledged. */
        OLD_DISK_IS_NEVER_CONFIRMED,
        /** Without {@code --disks-may-be-old}, a reset needs a majority of some membership to be lost or wiped. */
        NO_AVOIDABLE_RESET,
        /** Once the faults end, the documented remedies restore the service. */
        GROUP_RESUMES
    }

    static final class Violation extends RuntimeException {
        private static final long serialVersionUID = 1;

        final Invariant invariant;

        Violation(Invariant invariant, String detail) {
            super(invariant + ": " + detail);
            this.invariant = invariant;
        }
    }

    private final List<Entry> publishedEntries = new ArrayList<>();
    private final Set<Entry> publishedSet = new HashSet<>();
    private final Set<Entry> quorumEntries = new HashSet<>();
    private final Map<List<Long>, Entry> entryByEpochAndIndex = new HashMap<>();
    private final Map<HistoryReset, Integer> publishedCountByReset = new HashMap<>();
    private final Set<Long> ledTerms = new HashSet<>();
    private final Map<List<Object>, LogPosition> promiseByNodeAndEpoch = new HashMap<>();

    void recordReset(HistoryReset reset) {
        publishedCountByReset.put(reset, publishedEntries.size());
    }

    void checkUnrequestedReset(List<ReplicaReport> reports, List<String> lostNodes) {
        Set<String> lostDisks = new HashSet<>(lostNodes);
        reports.stream()
                .filter(report -> report.wiped() || report.lastLogPosition().index() == 0)
                .forEach(report -> lostDisks.add(report.nodeId()));
        ReplicaReport best = Collections.max(reports, Comparator.comparing(ReplicaReport::lastLogPosition));
        if (reports.stream()
                .filter(report -> report.lastLogPosition().equals(best.lastLogPosition()))
                .flatMap(report -> Stream.of(
                        report.members().isEmpty() ? report.initialMembers() : report.members(), report.oldMembers()))
                .noneMatch(members ->
                        2 * members.stream().filter(lostDisks::contains).count() > members.size())) {
            throw new Violation(
                    Invariant.NO_AVOIDABLE_RESET, "lostDisks=" + lostDisks + " are no majority for " + best);
        }
    }

    /** A quorum has stored {@code entries} from one leader. That commits them, even if the leader never learns of it. */
    void recordQuorumEntries(List<Entry> entries) {
        quorumEntries.addAll(entries);
    }

    /** A replica in {@code term} applies {@code entry}. */
    void checkAppliedEntry(Entry entry, long term) {
        if (!publishedSet.add(entry)) {
            return;
        }
        publishedEntries.add(entry);
        long epoch = ResetEpochs.getEpoch(entry.position().term());
        if (epoch != ResetEpochs.getEpoch(term) && !quorumEntries.contains(entry)) {
            throw new Violation(Invariant.NO_GUESSED_ENTRY, entry + " is first applied in term=" + term);
        }
        Entry rival = entryByEpochAndIndex.put(List.of(epoch, entry.position().index()), entry);
        if (rival != null) {
            throw new Violation(Invariant.PUBLISHED_ENTRY_IS_IMMUTABLE, entry + " replaces " + rival);
        }
    }

    void checkTruncation(String nodeId, long firstRemovedIndex, long appliedIndex) {
        if (firstRemovedIndex <= appliedIndex) {
            throw new Violation(
                    Invariant.PUBLISHED_ENTRY_IS_IMMUTABLE, nodeId + " removes the applied index=" + firstRemovedIndex);
        }
    }

    void checkRead(String nodeId, Set<Entry> appliedEntries, List<HistoryReset> resets, long term) {
        int firstIndex = resets.stream()
                .filter(reset -> reset.term() <= term)
                .mapToInt(publishedCountByReset::get)
                .max()
                .orElse(0);
        for (Entry entry : publishedEntries.subList(firstIndex, publishedEntries.size())) {
            if (!appliedEntries.contains(entry)) {
                throw new Violation(Invariant.NO_SILENT_LOSS, nodeId + " serves without " + entry);
            }
        }
    }

    /** A leader has committed {@code position} with the acknowledgement of {@code nodeId}. */
    void recordPromise(String nodeId, LogPosition position) {
        promiseByNodeAndEpoch.merge(
                List.of(nodeId, ResetEpochs.getEpoch(position.term())),
                position,
                (first, second) -> first.compareTo(second) > 0 ? first : second);
    }

    void checkConfirmedDisk(String nodeId, long term, LogPosition position) {
        LogPosition promise = findPromise(nodeId, term);
        if (position.compareTo(promise) < 0) {
            throw new Violation(
                    Invariant.OLD_DISK_IS_NEVER_CONFIRMED,
                    nodeId + " has acknowledged " + promise + " and holds " + position);
        }
    }

    private LogPosition findPromise(String nodeId, long term) {
        return promiseByNodeAndEpoch.getOrDefault(List.of(nodeId, ResetEpochs.getEpoch(term)), LogPosition.EMPTY);
    }

    void checkElection(String leaderId, long term) {
        if (!ledTerms.add(term)) {
            throw new Violation(Invariant.OLD_DISK_NEVER_VOTES, leaderId + " is the second leader of term=" + term);
        }
    }

    void checkVote(String voterId, long term, String candidateId, LogPosition candidatePosition) {
        LogPosition promise = findPromise(voterId, term);
        if (candidatePosition.compareTo(promise) < 0) {
            throw new Violation(
                    Invariant.OLD_DISK_NEVER_VOTES,
                    voterId + " has acknowledged " + promise + " and votes for " + candidatePosition + " of "
                            + candidateId);
        }
    }
}
