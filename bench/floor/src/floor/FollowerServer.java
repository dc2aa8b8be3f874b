package floor;

import static floor.ReplicatedLog.BATCH_HEADER_BYTES;
import static floor.ReplicatedLog.MAX_BATCH_BYTES;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** Stores the opaque batches of each leader in one file, on one thread for each leader. */
final class FollowerServer {
    private final ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.INET);
    private final Thread acceptor = new Thread(this::acceptLeaders, "acceptor");
    private final Path directory;

    FollowerServer(String address, int port, Path directory) throws IOException {
        this.directory = directory;
        listener.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(new InetSocketAddress(address, port));
        acceptor.start();
    }

    /** Frees the port. The kernel keeps a closed socket listening until its blocked accept call has returned. */
    void stopListener() throws IOException, InterruptedException {
        listener.close();
        acceptor.join();
    }

    private void acceptLeaders() {
        try {
            for (int index = 0; ; index++) {
                SocketChannel channel = listener.accept();
                new Thread(() -> serveLeader(channel), "follower-" + index).start();
            }
        } catch (ClosedChannelException exception) {
            // stopListener was called.
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void serveLeader(SocketChannel channel) {
        ByteBuffer batch = ByteBuffer.allocateDirect(BATCH_HEADER_BYTES + MAX_BATCH_BYTES);
        try (channel) {
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
            ByteBuffer nameBytes = ByteBuffer.allocate(ReplicatedLog.NAME_BYTES);
            ReplicatedLog.readFully(channel, nameBytes);
            String name = new String(nameBytes.array(), StandardCharsets.ISO_8859_1).trim();
            if (!name.matches("[0-9.-]+")) throw new IOException("the leader name must match [0-9.-]+");
            try (FileChannel file =
                    ReplicatedLog.openPreallocatedFile(directory.resolve("follower-" + name + ".log"))) {
                ReplicatedLog.writeFully(channel, batch.clear().putLong(0).flip());
                while (true) storeBatch(channel, file, batch);
            }
        } catch (EOFException exception) {
            // The leader has exited.
        } catch (IOException exception) {
            System.err.println(Thread.currentThread().getName() + " failed: " + exception);
        }
    }

    /** The leader has one batch in flight, so a read never returns bytes of the next batch. */
    private static void storeBatch(SocketChannel channel, FileChannel file, ByteBuffer batch) throws IOException {
        batch.clear();
        while (batch.position() < BATCH_HEADER_BYTES) if (channel.read(batch) < 0) throw new EOFException();
        long offset = batch.getLong(0);
        int count = batch.getInt(8);
        if (offset < 0 || count < 0 || count > MAX_BATCH_BYTES)
            throw new IOException("invalid batch: offset=" + offset + ", count=" + count);
        ReplicatedLog.readFully(channel, batch.limit(BATCH_HEADER_BYTES + count));
        ReplicatedLog.writeDurably(file, batch.position(BATCH_HEADER_BYTES), offset);
        ReplicatedLog.writeFully(channel, batch.clear().putLong(offset + count).flip());
    }
}
