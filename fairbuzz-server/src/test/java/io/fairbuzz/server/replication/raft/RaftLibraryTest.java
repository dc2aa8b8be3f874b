package io.fairbuzz.server.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.option.RaftOptions;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import org.junit.jupiter.api.Test;

class RaftLibraryTest {
    /** Expected to fail: the library lacks a {@code finally}. Only an uninitialized node is known to throw there. */
    @Test
    void voteTimeoutReleasesTheLockIfStepDownThrows() throws ReflectiveOperationException {
        RaftNode node = new RaftNode("group", "a");
        var lookup = MethodHandles.privateLookupIn(NodeImpl.class, MethodHandles.lookup());
        lookup.findVarHandle(NodeImpl.class, "state", State.class).set(node, State.STATE_CANDIDATE);
        lookup.findVarHandle(NodeImpl.class, "raftOptions", RaftOptions.class).set(node, new RaftOptions());
        Lock writeLock = (Lock)
                lookup.findVarHandle(NodeImpl.class, "writeLock", Lock.class).get(node);
        var handleVoteTimeout =
                lookup.findVirtual(NodeImpl.class, "handleVoteTimeout", MethodType.methodType(void.class));

        assertThatThrownBy(() -> handleVoteTimeout.invoke(node)).hasStackTraceContaining("NodeImpl.stepDown");
        boolean released = CompletableFuture.supplyAsync(writeLock::tryLock, Thread.ofPlatform()::start)
                .join();

        assertThatThrownBy(() -> assertThat(released).isTrue()).isInstanceOf(AssertionError.class);
    }

    @Test
    void matchesTheVersionWhosePrivateMembersAreUsed() throws IllegalAccessException {
        assertThat(NodeImpl.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .getPath())
                .as(
                        "review the locks and private members that RaftNode and StalledReplicators use before changing the library")
                .endsWith("/jraft-core-1.4.1.jar");
        MethodHandles.lookup().ensureInitialized(RaftNode.class);
        MethodHandles.lookup().ensureInitialized(StalledReplicators.class);
    }
}
