package floor;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The level-triggered socket I/O of one event loop. Only {@link #wakeUp} may be called from another thread.
 *
 * <p>Calls epoll, recv and send through the foreign function API, for 64-bit Linux. errno is never read: a failed send is
 * treated as EAGAIN, and a socket is closed when recv returns 0, or fails with EPOLLERR or EPOLLHUP set.
 */
final class Transport {
    static final int BUFFER_BYTES = 65536;
    private static final int EPOLLIN = 1,
            EPOLLOUT = 4,
            EPOLLERR = 8,
            EPOLLHUP = 16,
            EPOLL_CTL_ADD = 1,
            EPOLL_CTL_MOD = 3;
    private static final int AF_INET = 2, SOCK_STREAM = 1, NONBLOCK = 0x800, MSG_NOSIGNAL = 0x4000, MAX_EVENTS = 1024;
    private static final int SOL_SOCKET = 1, SO_REUSEADDR = 2, IPPROTO_TCP = 6, TCP_NODELAY = 1;
    /** struct epoll_event is packed on x86-64 only. */
    private static final int EVENT_BYTES = System.getProperty("os.arch").equals("amd64") ? 12 : 16;

    private static final int EVENT_DATA_OFFSET = EVENT_BYTES - 8;
    private static final MethodHandle RECV = linkFunction("recv", Linker.Option.critical(false)),
            SEND = linkFunction("send", Linker.Option.critical(false)),
            EPOLL_WAIT = linkFunction("epoll_wait"),
            EPOLL_CTL = linkFunction("epoll_ctl"),
            EPOLL_CREATE = linkFunction("epoll_create1"),
            EVENTFD = linkFunction("eventfd"),
            SOCKET = linkFunction("socket"),
            SETSOCKOPT = linkFunction("setsockopt"),
            BIND = linkFunction("bind"),
            LISTEN = linkFunction("listen"),
            ACCEPT = linkFunction("accept4"),
            CLOSE = linkFunction("close"),
            READ = linkFunction("read"),
            WRITE = linkFunction("write");
    private final ByteBuffer buffer = allocateBuffer(BUFFER_BYTES),
            events = allocateBuffer(MAX_EVENTS * EVENT_BYTES),
            argument = allocateBuffer(16),
            increment = allocateBuffer(8).putLong(0, 1);
    private final long bufferAddress = getAddress(buffer),
            eventsAddress = getAddress(events),
            argumentAddress = getAddress(argument),
            incrementAddress = getAddress(increment);
    private Connection[] connectionsByDescriptor = new Connection[1024];
    private int epollDescriptor, listenerDescriptor, wakeUpDescriptor, currentEventMask;
    private EventLoop loop;

    /** Every function is linked with five integer registers; the callee ignores those that it does not declare. */
    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        MemoryLayout[] arguments = {JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG};
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_LONG, arguments), options);
    }

    private static int callFunction(
            MethodHandle function, long first, long second, long third, long fourth, long fifth) {
        try {
            return (int) (long) function.invokeExact(first, second, third, fourth, fifth);
        } catch (Throwable throwable) {
            throw new IllegalStateException(throwable);
        }
    }

    private static ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocateDirect(capacity).order(ByteOrder.nativeOrder());
    }

    private static long getAddress(ByteBuffer directBuffer) {
        return MemorySegment.ofBuffer(directBuffer).address();
    }

    void startListener(String address, int port, EventLoop newLoop) throws IOException {
        loop = newLoop;
        listenerDescriptor = callFunction(SOCKET, AF_INET, SOCK_STREAM | NONBLOCK, 0, 0, 0);
        argument.putInt(0, 1);
        // Accepted sockets inherit TCP_NODELAY.
        int result = callFunction(SETSOCKOPT, listenerDescriptor, SOL_SOCKET, SO_REUSEADDR, argumentAddress, 4)
                | callFunction(SETSOCKOPT, listenerDescriptor, IPPROTO_TCP, TCP_NODELAY, argumentAddress, 4);
        argument.putShort(0, (short) AF_INET)
                .put(2, (byte) (port >> 8))
                .put(3, (byte) port)
                .put(4, InetAddress.getByName(address).getAddress())
                .putLong(8, 0);
        if (result != 0
                || callFunction(BIND, listenerDescriptor, argumentAddress, 16, 0, 0) != 0
                || callFunction(LISTEN, listenerDescriptor, 65535, 0, 0, 0) != 0)
            throw new IOException("cannot listen on " + address + ":" + port);
        epollDescriptor = callFunction(EPOLL_CREATE, 0, 0, 0, 0, 0);
        wakeUpDescriptor = callFunction(EVENTFD, 0, NONBLOCK, 0, 0, 0);
        watchDescriptor(EPOLL_CTL_ADD, listenerDescriptor, EPOLLIN);
        watchDescriptor(EPOLL_CTL_ADD, wakeUpDescriptor, EPOLLIN);
    }

    private void watchDescriptor(int operation, int descriptor, int eventMask) {
        argument.putInt(0, eventMask).putLong(EVENT_DATA_OFFSET, descriptor);
        if (callFunction(EPOLL_CTL, epollDescriptor, operation, descriptor, argumentAddress, 0) != 0)
            throw new IllegalStateException("epoll_ctl failed for descriptor=" + descriptor);
    }

    void pollConnections(int timeoutMs) {
        int eventCount = callFunction(EPOLL_WAIT, epollDescriptor, eventsAddress, MAX_EVENTS, timeoutMs, 0);
        for (int index = 0; index < eventCount; index++)
            handleEvent(
                    (int) events.getLong(index * EVENT_BYTES + EVENT_DATA_OFFSET), events.getInt(index * EVENT_BYTES));
    }

    private void handleEvent(int descriptor, int eventMask) {
        if (descriptor == wakeUpDescriptor) {
            callFunction(READ, wakeUpDescriptor, argumentAddress, 8, 0, 0);
        } else if (descriptor == listenerDescriptor) {
            acceptConnections();
        } else {
            Connection connection = connectionsByDescriptor[descriptor];
            if (connection == null) return;
            currentEventMask = eventMask;
            if ((eventMask & ~EPOLLOUT) != 0) loop.readConnection(connection);
            if ((eventMask & EPOLLOUT) != 0) loop.flushConnection(connection);
        }
    }

    private void acceptConnections() {
        for (int descriptor; (descriptor = callFunction(ACCEPT, listenerDescriptor, 0, 0, NONBLOCK, 0)) >= 0; ) {
            if (descriptor >= connectionsByDescriptor.length)
                connectionsByDescriptor = Arrays.copyOf(connectionsByDescriptor, 2 * descriptor);
            Connection connection = connectionsByDescriptor[descriptor] = new Connection();
            connection.descriptor = descriptor;
            watchDescriptor(EPOLL_CTL_ADD, descriptor, EPOLLIN);
        }
    }

    /** Returns the number of bytes read, possibly 0, or -1 if the connection has ended. */
    int readBytes(Connection connection, byte[] destination) {
        int count;
        try {
            count = (int)
                    (long) RECV.invokeExact((long) connection.descriptor, bufferAddress, (long) BUFFER_BYTES, 0L, 0L);
        } catch (Throwable throwable) {
            throw new IllegalStateException(throwable);
        }
        if (count <= 0) return count == 0 || (currentEventMask & (EPOLLERR | EPOLLHUP)) != 0 ? -1 : 0;
        buffer.get(0, destination, 0, count);
        return count;
    }

    /** Returns the number of bytes written: 0 to {@link #BUFFER_BYTES}. */
    int writeBytes(Connection connection, byte[] source, int length) {
        int count = Math.min(length, BUFFER_BYTES);
        buffer.put(0, source, 0, count);
        try {
            return Math.max(0, (int) (long) SEND.invokeExact(
                    (long) connection.descriptor, bufferAddress, (long) count, (long) MSG_NOSIGNAL, 0L));
        } catch (Throwable throwable) {
            throw new IllegalStateException(throwable);
        }
    }

    void setWriteInterest(Connection connection, boolean isEnabled) {
        watchDescriptor(EPOLL_CTL_MOD, connection.descriptor, EPOLLIN | (isEnabled ? EPOLLOUT : 0));
    }

    void closeConnection(Connection connection) {
        connectionsByDescriptor[connection.descriptor] = null;
        callFunction(CLOSE, connection.descriptor, 0, 0, 0, 0);
    }

    void wakeUp() {
        callFunction(WRITE, wakeUpDescriptor, incrementAddress, 8, 0, 0);
    }

    void closeAll() {
        for (Connection connection : connectionsByDescriptor) if (connection != null) closeConnection(connection);
        for (int descriptor : new int[] {listenerDescriptor, epollDescriptor, wakeUpDescriptor})
            callFunction(CLOSE, descriptor, 0, 0, 0, 0);
    }
}
