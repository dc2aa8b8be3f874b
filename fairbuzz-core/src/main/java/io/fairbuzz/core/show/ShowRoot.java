package io.fairbuzz.core.show;

import io.fairbuzz.core.model.ShowRuling;
import io.fairbuzz.core.model.ShowVerdict;
import java.util.function.Consumer;

/** The replicated state of a primary's shows, as their coordinator uses it. For the shard's thread; no callback follows the term's end. */
public interface ShowRoot {
    /** Passes each pending task to {@code listener} from a timer, and again whenever it changes. A task replaces the earlier one of its question. */
    void setListener(Consumer<ShowTask> listener);

    /** Has no effect if the question has a ruling. The listener then gets the task with its verdict. */
    void commitRuling(ShowRuling ruling);

    /** Call once every part has applied {@code verdict}. Ends the task, unless its verdict has changed. */
    void markDelivered(ShowVerdict verdict);
}
