package io.fairbuzz.loadtest.socket;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** An edge-triggered epoll instance, and non-blocking transfers on 64-bit Linux. Not thread-safe. */
final class NativeSockets implements AutoCloseable {
    static final int BUFFER_BYTES = 64 * 1024;

    /** Exceeds the number of sockets of a worker, so that a poll omits no ready socket. */
    private static final int MAX_EVENT_COUNT = 65_536;

    private static final int EVENT_BYTES = Native.sizeofEpollEvent();
    private static final int EVENT_DATA_OFFSET = Native.offsetofEpollData();
    private static final int MSG_NOSIGNAL = 0x4000;
    private static final IntegerUnixChannelOption TIMESTAMP_OPTION =
            new IntegerUnixChannelOption("SO_TIMESTAMPNS", 1, 35);

    private static final MethodHandle EPOLL_WAIT =
            linkFunction("epoll_wait", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT));
    private static final MethodHandle RECVMSG =
            linkFunction("recvmsg", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT));
    private static final MethodHandle SEND =
            linkFunction("send", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    // The offsets in a msghdr, which is followed by an iovec, and by a cmsghdr with a timespec.
    private static final int VECTOR_POINTER = 16;
    private static final int VECTOR_COUNT = 24;
    private static final int CONTROL_POINTER = 32;
    private static final int CONTROL_LENGTH = 40;
    private static final int VECTOR = 64;
    private static final int CONTROL = 80;
    private static final int CONTROL_BYTES = 32;

    private final FileDescriptor epoll = Native.newEpollCreate();
    private final ByteBuffer events = allocateBuffer(MAX_EVENT_COUNT * EVENT_BYTES);
    private final ByteBuffer header = allocateBuffer(CONTROL + CONTROL_BYTES);
    private final ByteBuffer buffer = allocateBuffer(BUFFER_BYTES);
    private final long eventsAddress = MemorySegment.ofBuffer(events).address();
    private final long headerAddress = MemorySegment.ofBuffer(header).address();
    private final long bufferAddress = MemorySegment.ofBuffer(buffer).address();

    NativeSockets() {
        header.putLong(VECTOR_POINTER, headerAddress + VECTOR)
                .putLong(VECTOR_COUNT, 1)
                .putLong(CONTROL_POINTER, headerAddress + CONTROL)
                .putLong(VECTOR, bufferAddress)
                .putLong(VECTOR + Long.BYTES, BUFFER_BYTES);
    }

    /** Closing the socket removes it. */
    void addSocket(Channel channel, int descriptor) {
        channel.config().setOption(TIMESTAMP_OPTION, 1);
        try {
            Native.epollCtlAdd(epoll.intValue(), descriptor, Native.EPOLLIN | Native.EPOLLET);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the number of sockets with new input, without blocking. */
    int pollSockets() {
        try {
            return Math.max(0, (int) EPOLL_WAIT.invokeExact(epoll.intValue(), eventsAddress, MAX_EVENT_COUNT, 0));
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call epoll_wait", failure);
        }
    }

    int getReadyDescriptor(int eventIndex) {
        return events.getInt(eventIndex * EVENT_BYTES + EVENT_DATA_OFFSET);
    }

    /** Returns the number of bytes read into {@code destination}, or at most 0 without input. */
    int receiveBytes(int descriptor, byte[] destination) {
        header.putLong(CONTROL_LENGTH, CONTROL_BYTES);
        int byteCount;
        try {
            byteCount = (int) (long) RECVMSG.invokeExact(descriptor, headerAddress, 0);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call recvmsg", failure);
        }
        buffer.get(0, destination, 0, Math.max(0, byteCount));
        return byteCount;
    }

    /** Returns the wall time at which the kernel received the last segment of the last read, or {@link Long#MAX_VALUE}. */
    long getTimestampMicros() {
        return header.getLong(CONTROL_LENGTH) == CONTROL_BYTES
                ? header.getLong(CONTROL + 16) * 1_000_000 + header.getLong(CONTROL + 24) / 1000
                : Long.MAX_VALUE;
    }

    /** Returns the number of bytes written, which is 0 after an error. */
    int sendBytes(int descriptor, byte[] source, int byteCount) {
        buffer.put(0, source, 0, byteCount);
        try {
            return Math.max(
                    0, (int) (long) SEND.invokeExact(descriptor, bufferAddress, (long) byteCount, MSG_NOSIGNAL));
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call send", failure);
        }
    }

    @Override
    public void close() throws IOException {
        epoll.close();
    }

    private static ByteBuffer allocateBuffer(int byteCount) {
        return ByteBuffer.allocateDirect(byteCount).order(ByteOrder.nativeOrder());
    }

    @SuppressWarnings("restricted") // Workers run with --enable-native-access.
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), descriptor, Linker.Option.critical(false));
    }
}
