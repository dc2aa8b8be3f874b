package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The participants with a bound answer, by index of arrival, encoded in one array. Ranking a large room from scattered
 * objects is limited by cache misses; this array and the primitive sort keys stay in the cache (journal/large-rooms.md).
 */
final class AnswerBuffer {
    /** Stands for the reaction time of a refused answer. It exceeds every answer window. */
    static final int REFUSED = Integer.MAX_VALUE;

    /** For each answer, its part of the digest's input and then the participant. */
    private final BinaryWriter encoded = new BinaryWriter();

    private final Map<String, Integer> indexesByPlayer = new HashMap<>();
    private int[] offsets = new int[16];
    private int[] reactionsMicros = new int[16];

    void addParticipant(Participant participant, int reactionMicros, byte[] digestInput) {
        int index = getCount();
        if (index == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * index);
            reactionsMicros = Arrays.copyOf(reactionsMicros, 2 * index);
        }
        offsets[index] = encoded.getSize();
        reactionsMicros[index] = reactionMicros;
        indexesByPlayer.put(participant.playerId(), index);
        encoded.writeBytes(digestInput).writeValue(participant);
    }

    int getCount() {
        return indexesByPlayer.size();
    }

    /** Returns -1 if the player has no answer. */
    int findIndex(String playerId) {
        return indexesByPlayer.getOrDefault(playerId, -1);
    }

    int getReactionMicros(int index) {
        return reactionsMicros[index];
    }

    void updateDigest(MessageDigest digest, int index) {
        digest.update(encoded.createReader(offsets[index]).readBytes());
    }

    Participant readParticipant(int index) {
        BinaryReader reader = encoded.createReader(offsets[index]);
        reader.readBytes();
        return Participant.read(reader);
    }

    int[] sortIndexesByReactionTime() {
        long[] keys = new long[getCount()];
        Arrays.setAll(keys, index -> ((long) reactionsMicros[index] << Integer.SIZE) | index);
        Arrays.sort(keys);
        int[] indexes = new int[keys.length];
        Arrays.setAll(indexes, position -> (int) keys[position]);
        return indexes;
    }
}
