package io.fairbuzz.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotDownloadTest {
    @Test
    void copyThatIsCancelledDuringItsLastWriteKeepsAnOwner(@TempDir Path directory) throws Exception {
        RaftOptions options = new RaftOptions();
        AtomicReference<SnapshotDownload> download = new AtomicReference<>();
        LocalSnapshotStorage storage = new LocalSnapshotStorage(directory.toString(), null, options) {
            @Override
            public SnapshotWriter create(boolean fromEmpty) {
                return new LocalSnapshotWriter(super.create(fromEmpty).getPath(), this, options) {
                    @Override
                    public boolean sync() throws IOException {
                        boolean saved = super.sync();
                        download.get().cancel();
                        return saved;
                    }
                };
            }
        };
        storage.init(null);
        LocalSnapshotPbMeta metadata = LocalSnapshotPbMeta.newBuilder()
                .setMeta(SnapshotMeta.newBuilder().setLastIncludedIndex(20).setLastIncludedTerm(1))
                .build();
        GetFileResponse chunk = GetFileResponse.newBuilder()
                .setEof(true)
                .setData(metadata.toByteString())
                .build();
        List<String> fatalErrors = new ArrayList<>();
        download.set(new SnapshotDownload(
                storage, (_, _) -> CompletableFuture.completedFuture(chunk), (message, _) -> fatalErrors.add(message)));

        download.get().start();
        download.get().join();

        assertThat(download.get().isOk()).isFalse();
        assertThat(fatalErrors).isEmpty();
        try (SnapshotReader latest = storage.open()) {
            assertThat(ChecksummedSnapshotStorage.listSnapshots(directory)).containsExactly(Path.of(latest.getPath()));
        }
    }
}
