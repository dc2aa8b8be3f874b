package io.fairbuzz.core.show;

import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.model.RoomRanks;
import io.fairbuzz.core.partition.MergedRun;
import io.fairbuzz.core.partition.RangePlanner;
import io.fairbuzz.core.partition.RunRanks;
import io.fairbuzz.core.partition.SortedRun;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The seals of a part's rooms as one run, so that the number of a merge's messages does not depend on the rooms. It collects their ranks. */
record SealedPart(PartSeal seal, MergedRun merged, PartReply.Sealed reply, RunRanks ranks) {
    static SealedPart of(PartSeal seal) {
        MergedRun merged =
                MergedRun.mergeRuns(seal.rooms().stream().map(RoomSeal::getRun).toList());
        return new SealedPart(
                seal,
                merged,
                new PartReply.Sealed(seal.evidence(), RangePlanner.createSample(merged.getRun())),
                new RunRanks(merged.getRun().getEntryCount()));
    }

    SortedRun getRun() {
        return merged.getRun();
    }

    /** Divides the complete {@code ranks} among the rooms, and flags each answer by its margin in the show. */
    List<RoomRanks> splitRanks(long answerWindowMicros) {
        return IntStream.range(0, seal.rooms().size())
                .mapToObj(roomIndex -> selectRoomRanks(roomIndex, answerWindowMicros))
                .toList();
    }

    /** Returns the choices of the answers that count, up to {@code cutoffMicros}. Requires complete {@code ranks}. */
    List<@Nullable String> listCountedChoices(long cutoffMicros) {
        List<@Nullable String> choices = new ArrayList<>();
        for (int roomIndex = 0; roomIndex < seal.rooms().size(); roomIndex++) {
            RoomSeal room = seal.rooms().get(roomIndex);
            for (int index = 0; index < room.getRun().getEntryCount(); index++) {
                if (ranks.getRank(merged.getMergedPosition(roomIndex, index)) > 0
                        && room.getAnswers().getReactionMicros(index) <= cutoffMicros) {
                    choices.add(room.getAnswers().getChoice(index));
                }
            }
        }
        return choices;
    }

    PartSeal regradeSeal(Grader grader) {
        return new PartSeal(
                seal.rooms().stream().map(room -> room.regradeAnswers(grader)).toList(), seal.evidence());
    }

    private RoomRanks selectRoomRanks(int roomIndex, long answerWindowMicros) {
        RoomSeal room = seal.rooms().get(roomIndex);
        int[] positions = new int[room.getRun().getEntryCount()];
        BitSet flagged = new BitSet();
        for (int index = 0; index < positions.length; index++) {
            int position = merged.getMergedPosition(roomIndex, index);
            positions[index] = ranks.getRank(position);
            if (room.isFlagged(index, Math.min(answerWindowMicros, ranks.getNextCorrectMicros(position)))) {
                flagged.set(index);
            }
        }
        return new RoomRanks(room.getRoomId(), positions, flagged);
    }
}
