package io.fairbuzz.server.api.http;

import io.fairbuzz.server.memory.MemoryLimits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.atomic.AtomicLong;

/** A request's body, charged to the node's budget from its first byte until {@link #release}. Confined to an event loop. */
public final class RequestBody {
    /** Shared by all requests of a node. */
    public record Budget(long limitBytes, AtomicLong usedBytes) {}

    private final Budget budget;
    private final long declaredBytes;
    private ByteArrayOutputStream content = new ByteArrayOutputStream(0);
    private long reservedBytes;

    /** {@code declaredBytes} are reserved together, so that concurrent uploads do not all fail half complete. */
    RequestBody(Budget budget, long declaredBytes) {
        this.budget = budget;
        this.declaredBytes = declaredBytes;
    }

    /** Throws {@link ApiException} if the budget is exhausted. */
    void appendChunk(ByteBuf chunk) {
        long increase = Math.max(declaredBytes, (long) content.size() + chunk.readableBytes()) - reservedBytes;
        reservedBytes += increase;
        long usableBytes = MemoryLimits.computeUsableBytes(budget.limitBytes(), reservedBytes);
        if (increase > 0 && budget.usedBytes().addAndGet(increase) > usableBytes) {
            throw new ApiException(
                    ErrorCode.OVERLOADED,
                    "the request bodies in progress on this node would exceed " + usableBytes + " bytes");
        }
        content.writeBytes(ByteBufUtil.getBytes(chunk));
    }

    byte[] takeBytes() {
        byte[] bytes = content.toByteArray();
        content = new ByteArrayOutputStream(0);
        return bytes;
    }

    void release() {
        budget.usedBytes().addAndGet(-reservedBytes);
        reservedBytes = 0;
    }
}
