package io.fairbuzz.core.recovery;

import java.util.List;

/**
 * A starting replica's evidence that its disk holds every vote and acknowledgement up to the end of {@code incarnations}. The disk
 * is current if a quorum has run throughout and seen no other start since, because a start on another disk would have needed a report
 * from one of them.
 *
 * @param witnesses nodes that must be in that quorum. Evidence that is stored on the disk is also in each copy of it, and two copies
 *     could otherwise be confirmed by different quorums
 */
public record DiskProof(List<Long> incarnations, List<String> witnesses) {
    /** A replica with a current disk can carry a quorum before it has caught up, and may then need the next start of its peer to do so. */
    public static boolean canBeConfirmedBy(ReplicaReport report) {
        return report.stage() == Stage.RECOVERED || report.diskCurrent();
    }

    /** Returns whether {@code report} shows that the start of {@code nodeId} which requested it is the first after the proof's. */
    boolean isConfirmedBy(ReplicaReport report, String nodeId) {
        return canBeConfirmedBy(report)
                && incarnations.contains(
                        report.incarnations().previousByNode().getOrDefault(nodeId, Incarnations.UNKNOWN));
    }
}
