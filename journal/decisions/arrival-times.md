# Knowing when the sockets are drained

## Problem

After a pause, an event loop may run a timer before it has read the answers that arrived in time. The gateway needs an
instant before which all input is known to have been read.

## Options

| Option | Result |
|---|---|
| A Netty timer, or a tail task | In the prototypes it fired ahead of the reads in 91 of 92 pauses |
| The kernel's receive time | TCP merges segments, so it bounds only the end of an arrival; it also costs a system call |
| The start of any poll | Netty can skip a blocking poll when a task arrives, and then reports no events |
| **The start of a non-blocking poll that returned a partial batch** | Chosen: `DrainTracker` is the loop's select strategy, so it makes that poll itself |

Three details keep the rule true:

- The JDK's selector returns as few as 256 events, so a larger NIO batch does not count as partial.
- One readiness event must empty a socket. The receive buffer never shrinks below 2 KB, so its 16 reads cover more than
  the rate limit admits.
- The rate limit also works on arrival intervals, so frames that queued up during a pause do not close the connection.

`SocketServerTest.deadlineDuringPauseExpiresOnlyAfterBacklogIsRead` covers epoll, NIO and TLS, with a 40 KB backlog.
