package io.fairbuzz.core.archive;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.model.JudgedAnswer;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The late winners that the feed has reported, and the late answers among which they are found. */
public final class LateWinnerStore {
    private final KeyValueStore store;

    LateWinnerStore(KeyValueStore store) {
        this.store = store;
    }

    /** {@code sequence} counts from 1 in each question, and is below 256. */
    public void putWinner(String roomId, int question, int sequence, LateWinner winner) {
        store.put(ArchiveKeys.createLateWinnerKey(roomId, question, sequence), winner.encode());
    }

    public LateWinner readWinner(String roomId, int question, int sequence) {
        return requireNonNull(
                store.findValue(ArchiveKeys.createLateWinnerKey(roomId, question, sequence), LateWinner::read));
    }

    public List<LateWinner> listWinners(String roomId, int question) {
        return store.listValues(
                ArchiveKeys.createLateWinnerRange(roomId, question), Integer.MAX_VALUE, LateWinner::read);
    }

    /** Keeps the question's fastest reaction time of the late answers that were erased before they beat a winner. */
    public void addErasedReaction(String roomId, int question, long reactionMicros) {
        Long fastestMicros = findErasedReaction(roomId, question);
        if (fastestMicros == null || reactionMicros < fastestMicros) {
            store.put(
                    ArchiveKeys.createErasedLateReactionKey(roomId, question),
                    new BinaryWriter().writeNumber(reactionMicros).toByteArray());
        }
    }

    public @Nullable Long findErasedReaction(String roomId, int question) {
        return store.findValue(ArchiveKeys.createErasedLateReactionKey(roomId, question), BinaryReader::readLong);
    }

    public boolean hasLateAnswers(String roomId, int question) {
        return !store.listValues(ArchiveKeys.createLateAnswerRange(roomId, question), 1)
                .isEmpty();
    }

    /** Passes each player ID and late answer to {@code visitor}, until it returns false. It must not write. */
    public void scanLateAnswers(String roomId, int question, BiPredicate<String, JudgedAnswer> visitor) {
        store.scan(
                ArchiveKeys.createLateAnswerRange(roomId, question),
                stored -> visitor.test(
                        ArchiveKeys.parseLatePlayerId(stored.key()),
                        JudgedAnswer.read(new BinaryReader(stored.value()))));
    }
}
