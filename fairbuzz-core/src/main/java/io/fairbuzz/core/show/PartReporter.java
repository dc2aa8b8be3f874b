package io.fairbuzz.core.show;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.log.ShowDigest;
import io.fairbuzz.core.log.ShowResults;
import io.fairbuzz.core.model.ChoiceCount;
import io.fairbuzz.core.model.RoomRanks;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.ShowLeader;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;

/** Builds a {@link PartReport}, one room at a time. */
public final class PartReporter {
    /** An answer whose result is read only if it is among the part's first. */
    private record Candidate(int position, ShowResults results, int index, boolean correct) {
        /** A room's nearest number may not be the show's. */
        ShowLeader readLeader() {
            ShowLeader stored = results.readLeader(index);
            return stored.entry().correct() == null
                    ? stored
                    : new ShowLeader(stored.entry().withCorrect(correct), stored.judged());
        }
    }

    private final Archive archive;
    private final long cutoffMicros;
    private final List<Candidate> topCandidates = new ArrayList<>();
    private final List<Candidate> leaderCandidates = new ArrayList<>();
    private final List<ShowDigest.Leaf> leaves = new ArrayList<>();
    private final ChoiceTally tally = new ChoiceTally();
    private int rankedCount;
    private int correctCount;

    public PartReporter(Archive archive, long cutoffMicros) {
        this.archive = archive;
        this.cutoffMicros = cutoffMicros;
    }

    public void addRoom(RoomSeal seal, RoomRanks ranks) {
        ShowResults results = new ShowResults(archive, seal.getHeader(), ranks);
        MessageDigest digest = Sha256.createDigest();
        ByteBuffer rankBytes = ByteBuffer.allocate(Integer.BYTES);
        int bestRank = 0;
        int roomRankedCount = 0;
        int roomLeaderCount = 0;
        for (int index = 0; index < ranks.positions().length; index++) {
            int position = ranks.positions()[index];
            boolean qualifies = position > 0 && seal.getRun().isCorrect(index);
            if (qualifies && roomLeaderCount++ < ShowLeader.COUNT) {
                leaderCandidates.add(new Candidate(position, results, index, true));
            }
            if (position == 0 || seal.getAnswers().getReactionMicros(index) > cutoffMicros) {
                continue;
            }
            if (roomRankedCount++ == 0) {
                bestRank = position;
            }
            if (position <= RulingSummary.TOP_COUNT) {
                topCandidates.add(new Candidate(position, results, index, qualifies));
            }
            digest.update(rankBytes.putInt(0, position).array());
            seal.getAnswers().updateDigest(digest, index, ranks.flagged().get(index));
            tally.addChoice(seal.getAnswers().getChoice(index), 1);
            correctCount += qualifies ? 1 : 0;
        }
        if (roomRankedCount > 0) {
            rankedCount += roomRankedCount;
            leaves.add(new ShowDigest.Leaf(bestRank, HexFormat.of().formatHex(digest.digest())));
        }
    }

    /** Requires that no added room is deleted. */
    public PartReport buildReport() {
        List<ChoiceCount> choiceCounts = tally.listMostFrequent();
        return new PartReport(
                rankedCount,
                correctCount,
                readFirst(topCandidates, RulingSummary.TOP_COUNT).stream()
                        .map(ShowLeader::entry)
                        .toList(),
                readFirst(leaderCandidates, ShowLeader.COUNT),
                choiceCounts,
                tally.isTruncated(),
                leaves);
    }

    private static List<ShowLeader> readFirst(List<Candidate> candidates, int count) {
        return candidates.stream()
                .sorted(Comparator.comparingInt(Candidate::position))
                .limit(count)
                .map(Candidate::readLeader)
                .toList();
    }
}
