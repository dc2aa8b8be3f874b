package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The thread pool that the library uses for a group. It lets an appending thread run the tasks that send the new entry
 * itself, instead of waking one pool thread for each follower (journal/decisions/raft-latency.md).
 */
final class GroupExecutor extends ThreadPoolExecutor {
    private static final ScopedValue<List<Runnable>> DEFERRED_TASKS = ScopedValue.newInstance();
    static final GroupExecutor INSTANCE = new GroupExecutor();
    /** The library's registry is global and refuses a second registration. */
    private static final Set<String> REGISTERED_GROUP_IDS = ConcurrentHashMap.newKeySet();

    private GroupExecutor() {
        super(
                0,
                Integer.MAX_VALUE,
                30,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Thread.ofPlatform().daemon().name("raft-pool-", 0).factory());
    }

    static void registerGroup(String groupId) {
        if (REGISTERED_GROUP_IDS.add(groupId)) {
            ThreadPoolsFactory.registerThreadPool(groupId, INSTANCE);
        }
    }

    /** Calls {@code action}, and then runs the tasks that it submitted, once it has released its locks. */
    static boolean callThenRunTasks(BooleanSupplier action) {
        List<Runnable> tasks = new ArrayList<>();
        try {
            return ScopedValue.where(DEFERRED_TASKS, tasks).call(action::getAsBoolean);
        } finally {
            tasks.forEach(Runnable::run);
        }
    }

    @Override
    public void execute(Runnable task) {
        if (DEFERRED_TASKS.isBound()) {
            DEFERRED_TASKS.get().add(task);
        } else {
            super.execute(task);
        }
    }
}
