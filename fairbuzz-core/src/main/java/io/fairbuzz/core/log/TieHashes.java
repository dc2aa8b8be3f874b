package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.ShowLink;
import org.jspecify.annotations.Nullable;

/** Of equal reaction times, the one with the lower unsigned hash ranks first. */
final class TieHashes {
    private TieHashes() {}

    /** A show uses its own ID and number in every room. */
    static byte[] computeTieHash(String roomId, int question, @Nullable ShowLink show, String playerId) {
        return show == null ? computeTieHash(roomId, question, playerId) : computeTieHash(show, playerId);
    }

    static byte[] computeTieHash(ShowLink show, String playerId) {
        return computeTieHash(show.showId(), show.question(), playerId);
    }

    private static byte[] computeTieHash(String id, int question, String playerId) {
        return Sha256.hashText(id + ":" + question + ":" + playerId);
    }
}
