package io.fairbuzz.server.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.PeerId;
import io.fairbuzz.server.replication.raft.RaftNode;
import java.io.IOException;
import java.nio.file.Path;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoteStorageTest {
    @TempDir
    Path directory;

    @Test
    void keepsAVoteUntilTheNextTerm() throws IOException {
        PeerId candidate = RaftNode.createPeerId("n2");
        VoteStorage storage = openStorage();
        storage.setTermAndVotedFor(5, candidate);

        storage.setTermAndVotedFor(5, PeerId.emptyPeer());
        assertThat(openStorage().getVotedFor()).isEqualTo(candidate);

        storage.setTermAndVotedFor(6, PeerId.emptyPeer());
        assertThat(openStorage().getTerm()).isEqualTo(6);
        assertThat(openStorage().getVotedFor().isEmpty()).isTrue();
    }

    private VoteStorage openStorage() throws IOException {
        return new VoteStorage(directory.resolve("vote"), Assertions::fail);
    }
}
