package io.fairbuzz.core.show;

import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomRanks;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.core.model.ShowVerdict;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A primary's rooms as parts of shows. Every method is idempotent. For the shard's thread; no callback follows the term's end. */
public interface ShowRooms {
    /**
     * Opens the question in each room that has not had it, and calls {@code onSealed} from a timer when all rooms have a committed
     * ruling. A later call replaces {@code onSealed}.
     *
     * @param firstPromptEarliest precedes every prompt of the show, on this primary's clock; null if unknown
     * @param stopReason as in {@link ShowTask}
     */
    void sealRooms(
            ShowPart part,
            QuestionSettings settings,
            @Nullable Long firstPromptEarliest,
            CloseEvidence.@Nullable Reason stopReason,
            Consumer<PartSeal> onSealed);

    /** Returns the number of rooms that this primary has found sealed since {@link #sealRooms}. */
    int countSealedRooms(ShowPart part);

    /** Requires the ranks of each room in {@code seal}, in that order. Stores them, and then calls {@code onCommitted}. */
    void storeRanks(PartSeal seal, List<RoomRanks> ranks, long cutoffMicros, Consumer<PartReport> onCommitted);

    /** Stores {@code verdict} in each room, and publishes it if it is released. */
    void applyVerdict(ShowPart part, ShowVerdict verdict, Runnable onCommitted);
}
