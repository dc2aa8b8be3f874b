package io.fairbuzz.server.replication;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Holds the storage's read lock from the range check of an index until its entry has been read. The library holds no
 * lock between the two, and reports an entry that was truncated meanwhile as corruption.
 */
final class LockingLogManager extends LogManagerImpl {
    private final Lock storageReadLock;

    LockingLogManager(Lock storageReadLock) {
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
}
