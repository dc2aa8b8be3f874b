package io.fairbuzz.core.primary.commit;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.show.ShowEnvironment;
import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.stream.ReplicaPacket;
import io.fairbuzz.core.timing.SilenceMonitor;
import io.fairbuzz.core.wait.TimeoutCause;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The inputs and outputs of a {@code ShardReplica}. No method blocks or calls back. */
public interface ReplicaEnvironment {
    /** Returns monotonic microseconds. */
    long readClock();

    /** Returns the wall-clock time. It starts scheduled questions, and dates log entries. */
    default long readEpochMillis() {
        return readClock() / 1000;
    }

    /** Proposes an entry. The entries of {@code term} commit in order without gaps, or its leadership ends. */
    void appendEntry(long term, byte[] entry);

    /** Returns the protocol version that every member reads. A primary must not propose a record of a later one. */
    default int getProtocolVersion() {
        return NodeProtocol.VERSION_4;
    }

    /** A committed record of {@code version} shows that every member reads it, although the cached cluster map may not. */
    default void observeProtocolVersion(int version) {}

    /** Sends a packet, which may be lost. */
    void sendPacket(String nodeId, long gatewayId, ReplicaPacket packet);

    /** Sends a packet, which may be lost, to the shard's replica on {@code nodeId}. */
    void sendToReplica(String nodeId, GatewayPacket packet);

    /**
     * Sends {@code request} to the primary of {@code shard}, which may be this one. Later it calls {@code onReply} once, as an input of
     * this replica: with the reply, or with {@code UNAVAILABLE}. Only shows need it.
     */
    default void sendRequest(int shard, HostRequest request, Consumer<HostReply> onReply) {
        throw new UnsupportedOperationException("this environment cannot reach shard=" + shard);
    }

    /** Passes the result of {@code computation}, which any thread may run, to {@code onResult}: at once, or later as an input of this replica. */
    default <T> void computeInBackground(Supplier<T> computation, Consumer<T> onResult) {
        onResult.accept(computation.get());
    }

    default boolean isOtherReplica(String nodeId) {
        return listOtherReplicas().contains(nodeId);
    }

    /** Returns the node IDs of the shard's other replicas. */
    default List<String> listOtherReplicas() {
        return List.of();
    }

    /** Returns a random number that changes whenever {@link #readClock} may have another origin. */
    long getClockId();

    /** Returns the leader as last known to this replica. */
    @Nullable
    String findLeader();

    /** Returns false if too few followers for a quorum have recently answered this leader. Must not depend on the Raft node's lock. */
    default boolean hasResponsiveQuorum() {
        return true;
    }

    /** Returns whether this node, which is an endpoint of all the shard's rooms, accepts players. */
    boolean isAcceptingPlayers();

    /** Returns whether the node of another replica, which is an endpoint too, is live and not draining. */
    default boolean hasAvailableReplica() {
        return false;
    }

    /** Returns whether connections to another node time out. A proxy skips a stopped node at once, but not such a node. */
    default boolean hasUnresponsivePeer() {
        return false;
    }

    /** Returns the usual round trip from this node to the farthest other zone, or 0. */
    default long getZoneRoundTripMicros() {
        return 0;
    }

    /** Returns the monitor of this node's gateways, or null if it is unknown what they hear. */
    default @Nullable SilenceMonitor findSilenceMonitor() {
        return null;
    }

    /** Returns the seats of all this node's replicas, as a fraction of those that its memory budget allows. */
    default double getSeatBudgetUsage() {
        return 0;
    }

    /** Returns the heap that the primary's rooms may use for values that they can read again from the archive. */
    default long getDeliveryCacheBytes() {
        return 16L << 20;
    }

    /** Returns how many players one step of a ranking or fan-out handles. The other rooms are served between steps. */
    default int getStepPlayerCount() {
        return 1024;
    }

    /** Reports a ruling that was committed {@code waitMicros} after the question's last answer or pass arrived. */
    default void observeRuling(CloseEvidence evidence, long waitMicros) {}

    /** Reports the committed verdict on a player's first answer. */
    default void observeVerdict(@Nullable RefusalReason refusal) {}

    /** Reports that a question has stopped awaiting a player. */
    default void observeTimeout(TimeoutCause cause) {}

    /** Reports a late answer that would have won. */
    default void observeLateWinner() {}

    /** Reports a stage of a show's question that this primary coordinates. */
    default void observeShowStage(ShowEnvironment.Stage stage, long durationMicros) {}
}
