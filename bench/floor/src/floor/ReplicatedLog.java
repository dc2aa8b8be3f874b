package floor;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * One byte stream for the whole process. Three threads copy it independently, to the local file and to two followers,
 * each with one batch in flight. The commit offset is the median of their three synchronized offsets.
 */
final class ReplicatedLog {
    static final int MAX_BATCH_BYTES = 1 << 20, BATCH_HEADER_BYTES = 12, NAME_BYTES = 64;
    private static final int RING_BYTES = 16 << 20, PREALLOCATED_BYTES = 16 << 20, PAGE_BYTES = 4096;

    private final byte[] ring = new byte[RING_BYTES];
    private final AtomicLong commitOffset = new AtomicLong();
    private final Replica[] replicas = new Replica[3];
    private volatile long reservedOffset, appendedOffset;
    private volatile boolean isStopped;
    private volatile EventLoop[] loops = {};

    ReplicatedLog(Path directory, String leaderName, List<InetSocketAddress> followers) throws IOException {
        replicas[0] = new LocalReplica(openPreallocatedFile(directory.resolve("leader.log")));
        for (int index = 0; index < 2; index++)
            replicas[index + 1] = new RemoteReplica(followers.get(index), leaderName + "-" + index, index);
        for (Replica replica : replicas) replica.start();
    }

    /** Writes zeros, so that fdatasync changes no metadata. Page-sized writes keep the page cache's folios small. */
    static FileChannel openPreallocatedFile(Path path) throws IOException {
        FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        ByteBuffer zeros = ByteBuffer.allocateDirect(PAGE_BYTES);
        for (long offset = file.size(); offset < PREALLOCATED_BYTES; offset += PAGE_BYTES)
            file.write(zeros.clear(), offset);
        file.force(true);
        try (FileChannel directory = FileChannel.open(path.toAbsolutePath().getParent())) {
            directory.force(true);
        }
        return file;
    }

    static void writeDurably(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
        while (bytes.hasRemaining()) offset += file.write(bytes, offset);
        file.force(false);
    }

    static void readFully(SocketChannel channel, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) if (channel.read(bytes) < 0) throw new EOFException();
    }

    static void writeFully(SocketChannel channel, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) channel.write(bytes);
    }

    void setLoops(EventLoop[] newLoops) {
        loops = newLoops;
    }

    long getCommitOffset() {
        return commitOffset.get();
    }

    /** Returns the offset after {@code records}. The caller must then call {@link #signalReplicas}. */
    synchronized long appendRecords(Bytes records) {
        long endOffset = reservedOffset = appendedOffset + records.length;
        if (endOffset - commitOffset.get() > RING_BYTES)
            throw new IllegalStateException("uncommitted bytes exceed RING_BYTES=" + RING_BYTES);
        VarHandle.storeStoreFence();
        int position = (int) (appendedOffset & (RING_BYTES - 1)),
                count = Math.min(records.length, RING_BYTES - position);
        System.arraycopy(records.data, 0, ring, position, count);
        System.arraycopy(records.data, count, ring, 0, records.length - count);
        return appendedOffset = endOffset;
    }

    void signalReplicas() {
        for (int index = replicas.length - 1; index >= 0; index--)
            if (replicas[index].isIdle) LockSupport.unpark(replicas[index]);
    }

    void stopReplicas() throws InterruptedException {
        isStopped = true;
        for (Replica replica : replicas) LockSupport.unpark(replica);
        for (Replica replica : replicas) replica.join();
    }

    private void advanceCommitOffset() {
        long first = replicas[0].syncedOffset, second = replicas[1].syncedOffset, third = replicas[2].syncedOffset;
        long median = Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
        for (long current; (current = commitOffset.get()) < median; ) {
            if (!commitOffset.compareAndSet(current, median)) continue;
            for (EventLoop loop : loops) loop.notifyCommit(median);
        }
    }

    private abstract class Replica extends Thread {
        final ByteBuffer batch = ByteBuffer.allocateDirect(BATCH_HEADER_BYTES + MAX_BATCH_BYTES);
        volatile long syncedOffset;
        volatile boolean isIdle;

        Replica(String name) {
            super(name);
        }

        /** Returns when the payload of {@code batch} is durable at {@code offset}, or false if it must be repeated. */
        abstract boolean storeBatch(long offset);

        abstract void openStorage();

        abstract void closeStorage();

        @Override
        public void run() {
            openStorage();
            while (copyBatch()) {}
            closeStorage();
        }

        private boolean copyBatch() {
            long offset = syncedOffset;
            isIdle = true;
            while (appendedOffset == offset && !isStopped) LockSupport.park();
            isIdle = false;
            if (isStopped) return false;
            int position = (int) (offset & (RING_BYTES - 1));
            int count = (int) Math.min(appendedOffset - offset, Math.min(MAX_BATCH_BYTES, RING_BYTES - position));
            batch.clear()
                    .putLong(offset)
                    .putInt(count)
                    .put(ring, position, count)
                    .flip();
            VarHandle.loadLoadFence();
            if (reservedOffset - offset > RING_BYTES) {
                System.err.println(getName() + " is dropped: offset=" + offset + " has left the ring buffer");
                return false;
            }
            if (storeBatch(offset)) {
                syncedOffset = offset + count;
                advanceCommitOffset();
            }
            return true;
        }
    }

    private final class LocalReplica extends Replica {
        private final FileChannel file;

        LocalReplica(FileChannel file) {
            super("log-writer");
            this.file = file;
        }

        @Override
        void openStorage() {}

        @Override
        boolean storeBatch(long offset) {
            try {
                writeDurably(file, batch.position(BATCH_HEADER_BYTES), offset);
                return true;
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }

        @Override
        void closeStorage() {
            try {
                file.close();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    private final class RemoteReplica extends Replica {
        private final ByteBuffer acknowledgement = ByteBuffer.allocateDirect(8);
        private final InetSocketAddress address;
        private final String fileName;
        private SocketChannel channel;

        RemoteReplica(InetSocketAddress address, String fileName, int index) {
            super("replicator-" + index);
            this.address = address;
            this.fileName = fileName;
        }

        /** The follower acknowledges the name when its file is preallocated. */
        @Override
        void openStorage() {
            while (!isStopped) {
                try {
                    channel = SocketChannel.open(StandardProtocolFamily.INET)
                            .setOption(StandardSocketOptions.TCP_NODELAY, true);
                    channel.socket().connect(new InetSocketAddress(address.getHostString(), address.getPort()), 2000);
                    writeFully(channel, ByteBuffer.allocate(NAME_BYTES).put(0, Bytes.encodeText(fileName)));
                    readFully(channel, acknowledgement.clear());
                    System.err.println(
                            getName() + " connected to " + address.getHostString() + ":" + address.getPort());
                    return;
                } catch (IOException exception) {
                    closeStorage();
                    LockSupport.parkNanos(200_000_000);
                }
            }
        }

        @Override
        boolean storeBatch(long offset) {
            try {
                writeFully(channel, batch);
                readFully(channel, acknowledgement.clear());
                if (acknowledgement.getLong(0) != offset + batch.limit() - BATCH_HEADER_BYTES)
                    throw new IllegalStateException("unexpected acknowledgement=" + acknowledgement.getLong(0));
                return true;
            } catch (IOException exception) {
                System.err.println(getName() + " disconnected at offset=" + offset + ": " + exception);
                closeStorage();
                openStorage();
                return false;
            }
        }

        @Override
        void closeStorage() {
            try {
                if (channel != null) channel.close();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }
}
