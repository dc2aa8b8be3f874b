package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.model.JudgedAnswer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The participants with a bound answer, encoded in one array. Ranking a large room from scattered objects is limited
 * by cache misses; this array and the primitive sort keys stay in the cache (journal/large-rooms.md).
 */
final class AnswerBuffer {
    private final BinaryWriter encoded = new BinaryWriter();
    private final Map<String, Integer> offsetsByPlayer = new HashMap<>();

    /** For each answer: its reaction time, or {@link Integer#MAX_VALUE} if it is refused, above its 32-bit offset. */
    private long[] sortKeys = new long[16];

    /** An accepted reaction time is within the answer window, and so fits in 31 bits. */
    void addParticipant(Participant participant, JudgedAnswer judged) {
        int index = getCount();
        if (index == sortKeys.length) {
            sortKeys = Arrays.copyOf(sortKeys, 2 * index);
        }
        long order = judged.refusal() == null ? Math.toIntExact(judged.answer().reactionMicros()) : Integer.MAX_VALUE;
        sortKeys[index] = (order << Integer.SIZE) | encoded.getSize();
        offsetsByPlayer.put(participant.playerId(), encoded.getSize());
        participant.write(encoded);
    }

    int getCount() {
        return offsetsByPlayer.size();
    }

    @Nullable
    Participant findParticipant(String playerId) {
        Integer offset = offsetsByPlayer.get(playerId);
        return offset == null ? null : Participant.read(encoded.createReader(offset));
    }

    /** Returns the accepted answers by reaction time, and then the refused ones. */
    List<Participant> listByReactionTime() {
        Arrays.sort(sortKeys, 0, getCount());
        List<Participant> participants = new ArrayList<>(getCount());
        for (int index = 0; index < getCount(); index++) {
            participants.add(Participant.read(encoded.createReader((int) sortKeys[index])));
        }
        return participants;
    }
}
