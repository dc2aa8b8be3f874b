package io.fairbuzz.server.replication.storage;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * Holds the storage's read lock from the range check of an index until its entry has been read. The library holds no
 * lock between the two, and reports an entry that was truncated meanwhile as corruption.
 *
 * <p>Also keeps the disk thread running until every flush has returned. The library checks for a shutdown and then queues
 * the flush, which would wait for ever if that thread had exited between the two.
 */
public class LockingLogManager extends LogManagerImpl {
    private final Lock storageReadLock;
    private final ReadWriteLock diskThreadLock = new ReentrantReadWriteLock();

    public LockingLogManager(Lock storageReadLock) {
        this.storageReadLock = storageReadLock;
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        storageReadLock.lock();
        try {
            return super.getEntry(index);
        } finally {
            storageReadLock.unlock();
        }
    }

    @Override
    public long getTerm(long index) {
        storageReadLock.lock();
        try {
            return super.getTerm(index);
        } finally {
            storageReadLock.unlock();
        }
    }

    @Override
    public LogId getLastLogId(boolean isFlush) {
        if (!isFlush) {
            return super.getLastLogId(false);
        }
        diskThreadLock.readLock().lock();
        try {
            return super.getLastLogId(true);
        } finally {
            diskThreadLock.readLock().unlock();
        }
    }

    /** Ends the disk thread. The library refuses any later flush, because {@link #shutdown} precedes this call. */
    @Override
    public void join() throws InterruptedException {
        diskThreadLock.writeLock().lockInterruptibly();
        try {
            super.join();
        } finally {
            diskThreadLock.writeLock().unlock();
        }
    }
}
