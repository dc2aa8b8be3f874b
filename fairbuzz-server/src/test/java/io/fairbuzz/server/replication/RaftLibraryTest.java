package io.fairbuzz.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.NodeImpl;
import java.lang.invoke.MethodHandles;
import org.junit.jupiter.api.Test;

class RaftLibraryTest {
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
