package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.Utils;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;

/**
 * Enforces an invariant that the library can break: a replicator that is not replicating has a request in flight or a
 * retry scheduled. Otherwise its follower gets no entry for the rest of the term
 * (journal/decisions/raft-library-review.md).
 */
final class StalledReplicators {
    private static final VarHandle REPLICATOR_GROUP;
    private static final VarHandle STATE;
    private static final VarHandle IN_FLIGHT_REQUESTS;
    /** Schedules a probe unless one is scheduled, and releases the replicator's lock. */
    private static final MethodHandle BLOCK;

    static {
        try {
            REPLICATOR_GROUP = MethodHandles.privateLookupIn(NodeImpl.class, MethodHandles.lookup())
                    .findVarHandle(NodeImpl.class, "replicatorGroup", ReplicatorGroup.class);
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(Replicator.class, MethodHandles.lookup());
            STATE = lookup.findVarHandle(Replicator.class, "state", Replicator.State.class);
            IN_FLIGHT_REQUESTS = lookup.findVarHandle(Replicator.class, "inflights", ArrayDeque.class);
            BLOCK = lookup.findVirtual(
                    Replicator.class, "block", MethodType.methodType(void.class, long.class, int.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this class requires SOFAJRaft 1.4.1", e);
        }
    }

    private StalledReplicators() {}

    /** Call after the library has handled a response of {@code followerId}. Only a response ends or discards a request. */
    static void restartIfStalled(RaftNode node, String followerId) {
        ThreadId lock = ((ReplicatorGroup) REPLICATOR_GROUP.get(node)).getReplicator(RaftNode.createPeerId(followerId));
        if (lock == null || !(lock.lock() instanceof Replicator replicator)) {
            return;
        }
        if (STATE.getVolatile(replicator) == Replicator.State.Replicate
                || !((ArrayDeque<?>) IN_FLIGHT_REQUESTS.get(replicator)).isEmpty()) {
            lock.unlock();
            return;
        }
        STATE.setVolatile(replicator, Replicator.State.Probe);
        try {
            BLOCK.invoke(replicator, Utils.nowMs(), RaftError.EAGAIN.getNumber());
        } catch (Throwable e) {
            throw new IllegalStateException(
                    "groupId=" + node.getGroupId() + " cannot restart the replication to followerId=" + followerId, e);
        }
    }
}
