package io.fairbuzz.core.host;

import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The next part of a query. Long reads of the archive are separate steps, so that they need not delay the shard's rounds. */
public sealed interface QueryStep {
    record Done(HostReply reply) implements QueryStep {}

    /** Any thread may call {@code next}. */
    record ReadArchive(Supplier<QueryStep> next) implements QueryStep {}

    /** The shard's thread must call {@code next}. */
    record ReadState(Supplier<QueryStep> next) implements QueryStep {}

    /** Passes the reply through {@code finish} on the shard's thread, which must also call this method. */
    default QueryStep finishOnShardThread(UnaryOperator<HostReply> finish) {
        return switch (this) {
            case Done done -> new Done(finish.apply(done.reply()));
            case ReadState step -> new ReadState(() -> step.next().get().finishOnShardThread(finish));
            case ReadArchive step ->
                new ReadArchive(() -> {
                    QueryStep next = step.next().get();
                    return next instanceof Done
                            ? new ReadState(() -> next.finishOnShardThread(finish))
                            : next.finishOnShardThread(finish);
                });
        };
    }

    /** Runs all remaining steps on the calling thread, which must be the shard's. */
    default HostReply runToCompletion() {
        return switch (this) {
            case Done done -> done.reply();
            case ReadArchive step -> step.next().get().runToCompletion();
            case ReadState step -> step.next().get().runToCompletion();
        };
    }
}
