package io.fairbuzz.server.replication.storage;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RaftClientService;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Endpoint;
import io.fairbuzz.server.replication.ReplicationException;
import io.fairbuzz.server.storage.StallWatchdog;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies another node's snapshot. Unlike the library's copier, it treats every error or hang of the local disk as fatal,
 * and a cancellation interrupts no disk access, so that {@link #join} returns only when the files have an owner.
 */
public final class SnapshotDownload extends SnapshotCopier {
    /** Requests the chunk of a remote file that starts at {@code offset}. */
    interface ChunkSource {
        CompletableFuture<GetFileResponse> requestChunk(String fileName, long offset);
    }

    public static final int CHUNK_BYTES = 256 * 1024;

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);
    private static final int CHUNK_TIMEOUT_MILLIS = 30_000;

    /** Bounds the data of one fsync, so that a large file does not look like a hung disk. */
    private static final int CHUNKS_PER_SYNC = (16 << 20) / CHUNK_BYTES;

    private final SnapshotStorage storage;
    private final ChunkSource source;
    private final BiConsumer<String, Throwable> onFatalError;
    private final Thread thread =
            Thread.ofPlatform().daemon().name("raft-snapshot-download").unstarted(this::runDownload);
    private @Nullable CompletableFuture<GetFileResponse> pendingChunk;
    private volatile @Nullable SnapshotReader reader;

    SnapshotDownload(SnapshotStorage storage, ChunkSource source, BiConsumer<String, Throwable> onFatalError) {
        this.storage = storage;
        this.source = source;
        this.onFatalError = onFatalError;
    }

    /** {@code uri} has the library's form {@code remote://nodeId:port/readerId}. */
    static ChunkSource createSource(String uri, RaftClientService client) {
        int slashIndex = uri.lastIndexOf('/');
        Endpoint sender =
                JRaftUtils.getEndPoint(uri.substring(Snapshot.REMOTE_SNAPSHOT_URI_SCHEME.length(), slashIndex));
        long readerId = Long.parseLong(uri.substring(slashIndex + 1));
        return (fileName, offset) -> {
            // The library sends the metadata whole.
            GetFileRequest request = GetFileRequest.newBuilder()
                    .setReaderId(readerId)
                    .setFilename(fileName)
                    .setOffset(offset)
                    .setCount(CHUNK_BYTES)
                    .setReadPartly(true)
                    .build();
            CompletableFuture<GetFileResponse> chunk = new CompletableFuture<>();
            client.getFile(sender, request, CHUNK_TIMEOUT_MILLIS, new RpcResponseClosureAdapter<>() {
                @Override
                public void run(Status status) {
                    if (status.isOk()) {
                        chunk.complete(getResponse());
                    } else {
                        chunk.completeExceptionally(new ReplicationException(status.toString()));
                    }
                }
            });
            return chunk;
        };
    }

    @Override
    public void start() {
        thread.start();
    }

    @Override
    public synchronized void cancel() {
        setError(RaftError.ECANCELED, "the snapshot copy was abandoned");
        if (pendingChunk != null) {
            pendingChunk.cancel(false);
        }
    }

    @Override
    public void join() throws InterruptedException {
        thread.join();
    }

    @Override
    public @Nullable SnapshotReader getReader() {
        return reader;
    }

    /** The library has joined the copy before. */
    @Override
    public void close() {}

    private void runDownload() {
        try (var _ = watchDiskAccess()) {
            SnapshotWriter writer = storage.create();
            if (writer == null) {
                throw new IOException("the temporary directory cannot be created");
            }
            try {
                copyFiles(writer);
            } catch (CancellationException | CompletionException e) {
                LOG.warn("The snapshot copy to {} was abandoned: {}", writer.getPath(), e.toString());
                writer.setError(RaftError.ECANCELED, "incomplete");
                cancel();
            }
            writer.close();
            reader = writer.isOk() ? storage.open() : null;
        } catch (IOException e) {
            cancel();
            onFatalError.accept("cannot store a copied snapshot: " + e.getMessage(), e);
        }
    }

    private void copyFiles(SnapshotWriter writer) throws IOException {
        LocalSnapshotPbMeta metadata = LocalSnapshotPbMeta.parseFrom(
                fetchChunk(Snapshot.JRAFT_SNAPSHOT_META_FILE, 0).getData());
        Path directory = Path.of(writer.getPath());
        for (LocalSnapshotPbMeta.File remoteFile : metadata.getFilesList()) {
            Path file = directory.resolve(remoteFile.getName());
            if (!directory.equals(file.getParent())) {
                throw new IOException(file + " is outside " + directory);
            }
            copyFile(remoteFile.getName(), file);
            writer.addFile(remoteFile.getName(), remoteFile.getMeta());
        }
        writer.saveMeta(metadata.getMeta());
    }

    private void copyFile(String fileName, Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            GetFileResponse chunk;
            int chunkCount = 0;
            do {
                chunk = fetchChunk(fileName, channel.position());
                chunk.getData().writeTo(Channels.newOutputStream(channel));
                if (++chunkCount % CHUNKS_PER_SYNC == 0) {
                    channel.force(false);
                }
            } while (!chunk.getEof());
            channel.force(true);
        } catch (IOException e) {
            throw new IOException(file + ": " + e.getMessage(), e);
        }
    }

    private static StallWatchdog.Scope watchDiskAccess() {
        return StallWatchdog.INSTANCE.watchOperation("a write", "a copied snapshot");
    }

    /** The wait for the sender is no disk access, so it is not watched. */
    private GetFileResponse fetchChunk(String fileName, long offset) {
        StallWatchdog.INSTANCE.exemptOperation();
        try {
            return requestChunk(fileName, offset).join();
        } finally {
            var _ = watchDiskAccess();
        }
    }

    private synchronized CompletableFuture<GetFileResponse> requestChunk(String fileName, long offset) {
        if (!isOk()) {
            throw new CancellationException();
        }
        pendingChunk = source.requestChunk(fileName, offset);
        return pendingChunk;
    }
}
