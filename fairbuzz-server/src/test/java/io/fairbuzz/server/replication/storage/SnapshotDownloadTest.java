package io.fairbuzz.server.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import io.fairbuzz.server.replication.replica.TestGroup;
import io.fairbuzz.server.storage.StallWatchdog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotDownloadTest {
    private final List<String> fatalErrors = new ArrayList<>();

    @Test
    void copyThatIsCancelledDuringItsLastWriteKeepsAnOwner(@TempDir Path directory) throws Exception {
        AtomicReference<SnapshotDownload> download = new AtomicReference<>();
        LocalSnapshotStorage storage =
                createStorage(directory, () -> download.get().cancel());
        GetFileResponse chunk = createMetadataChunk();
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

    @Test
    @Tag("slow")
    void watchdogCountsAHungDiskAccessButNoWaitForAChunk(@TempDir Path directory) throws Exception {
        CompletableFuture<Void> syncEnd = new CompletableFuture<>();
        CompletableFuture<GetFileResponse> chunk = new CompletableFuture<>();
        SnapshotDownload download = new SnapshotDownload(
                createStorage(directory, syncEnd::join), (_, _) -> chunk, (message, _) -> fatalErrors.add(message));
        download.start();
        try {
            Thread.sleep(3500);
            assertThat(StallWatchdog.INSTANCE.getStallMillis()).isZero();

            chunk.complete(createMetadataChunk());
            TestGroup.waitUntil("the stall is reported", () -> StallWatchdog.INSTANCE.getStallMillis() > 0);
        } finally {
            chunk.cancel(false);
            syncEnd.complete(null);
            download.join();
        }

        assertThat(download.isOk()).isTrue();
        assertThat(StallWatchdog.INSTANCE.getStallMillis()).isZero();
    }

    private static LocalSnapshotStorage createStorage(Path directory, Runnable afterSync) {
        RaftOptions options = new RaftOptions();
        LocalSnapshotStorage storage = new LocalSnapshotStorage(directory.toString(), null, options) {
            @Override
            public SnapshotWriter create(boolean fromEmpty) {
                return new LocalSnapshotWriter(super.create(fromEmpty).getPath(), this, options) {
                    @Override
                    public boolean sync() throws IOException {
                        boolean saved = super.sync();
                        afterSync.run();
                        return saved;
                    }
                };
            }
        };
        storage.init(null);
        return storage;
    }

    private static GetFileResponse createMetadataChunk() {
        LocalSnapshotPbMeta metadata = LocalSnapshotPbMeta.newBuilder()
                .setMeta(SnapshotMeta.newBuilder().setLastIncludedIndex(20).setLastIncludedTerm(1))
                .build();
        return GetFileResponse.newBuilder()
                .setEof(true)
                .setData(metadata.toByteString())
                .build();
    }
}
