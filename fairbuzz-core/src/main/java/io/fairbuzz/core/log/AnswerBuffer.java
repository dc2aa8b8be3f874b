package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.timing.DelayFlags;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The participants with a bound answer, by index of arrival, encoded in one array. Ranking a large room from scattered
 * objects is limited by cache misses; this array and the primitive columns stay in the cache (journal/large-rooms.md).
 */
final class AnswerBuffer {
    private static final int RADIX_BITS = 10;
    private static final int KEY_BITS = 3 * RADIX_BITS;
    /** Stands for the reaction time of a refused answer. It exceeds every answer window. */
    static final int REFUSED = (1 << KEY_BITS) - 1;

    /** For each answer, its part of the digest's input without the flags, and then the participant. */
    private final BinaryWriter encoded = new BinaryWriter();

    private final Map<String, Integer> indexesByPlayer = new HashMap<>();
    private final BitSet incorrect = new BitSet();
    private final BitSet unverified = new BitSet();
    /** Holds each distinct choice once, so that reading {@link #choices} misses no cache. */
    private final Map<String, String> distinctChoices = new HashMap<>();

    private final List<@Nullable String> choices = new ArrayList<>();
    private int[] offsets = new int[16];
    private int[] reactionsMicros = new int[16];
    private int[] unexplainedMicros = new int[16];

    void addParticipant(Participant participant, JudgedAnswer judged, @Nullable Boolean correct) {
        int index = getCount();
        if (index == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * index);
            reactionsMicros = Arrays.copyOf(reactionsMicros, 2 * index);
            unexplainedMicros = Arrays.copyOf(unexplainedMicros, 2 * index);
        }
        long reactionMicros = judged.answer().reactionMicros();
        AnswerEvidence evidence = judged.evidence();
        offsets[index] = encoded.getSize();
        reactionsMicros[index] = judged.refusal() == null ? Math.toIntExact(reactionMicros) : REFUSED;
        unexplainedMicros[index] = Math.clamp(
                DelayFlags.computeUnexplainedMicros(
                        reactionMicros,
                        evidence.maxRoundTripMicros(),
                        evidence.minRoundTripMicros(),
                        evidence.probes()),
                0,
                Integer.MAX_VALUE);
        String choice = judged.answer().choice();
        choices.add(choice == null ? null : distinctChoices.computeIfAbsent(choice, key -> key));
        incorrect.set(index, Boolean.FALSE.equals(correct));
        unverified.set(index, evidence.maxRoundTripMicros() == Durations.UNKNOWN);
        indexesByPlayer.put(participant.playerId(), index);
        encoded.writeBytes(DigestInput.encodeEntry(participant.playerId(), judged.answer(), correct))
                .writeValue(participant);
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

    int getUnexplainedMicros(int index) {
        return unexplainedMicros[index];
    }

    @Nullable
    String getChoice(int index) {
        return choices.get(index);
    }

    boolean isIncorrect(int index) {
        return incorrect.get(index);
    }

    void updateDigest(MessageDigest digest, int index, boolean unexplainedDelay) {
        digest.update(encoded.createReader(offsets[index]).readBytes());
        digest.update(DigestInput.getEncodedFlags(unexplainedDelay, unverified.get(index)));
    }

    Participant readParticipant(int index) {
        BinaryReader reader = encoded.createReader(offsets[index]);
        reader.readBytes();
        return Participant.read(reader);
    }

    /** A stable radix sort, which takes about 1 ms for 100,000 answers and so needs no steps. */
    int[] sortIndexesByReactionTime() {
        int[] indexes = new int[getCount()];
        Arrays.setAll(indexes, index -> index);
        int[] starts = new int[(1 << RADIX_BITS) + 1];
        for (int shift = 0; shift < KEY_BITS; shift += RADIX_BITS) {
            Arrays.fill(starts, 0);
            for (int index : indexes) {
                starts[getDigit(index, shift) + 1]++;
            }
            for (int digit = 1; digit < starts.length; digit++) {
                starts[digit] += starts[digit - 1];
            }
            int[] sorted = new int[indexes.length];
            for (int index : indexes) {
                sorted[starts[getDigit(index, shift)]++] = index;
            }
            indexes = sorted;
        }
        return indexes;
    }

    private int getDigit(int index, int shift) {
        return (reactionsMicros[index] >>> shift) & ((1 << RADIX_BITS) - 1);
    }
}
