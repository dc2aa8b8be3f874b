package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RoomRanks;
import io.fairbuzz.core.model.ShowLeader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One room's results of a show's question, as the show ranks them. Any thread may use it. */
public final class ShowResults {
    private static final int SCAN_RESULT_COUNT = 128;

    private final Archive archive;
    private final RulingHeader header;

    /** Null before the merge, and if the room has no accepted answer or the show no ranking. */
    private final @Nullable RoomRanks ranks;

    public ShowResults(Archive archive, RulingHeader header, @Nullable RoomRanks ranks) {
        this.archive = archive;
        this.header = header;
        this.ranks = ranks;
    }

    /** Requires {@link RulingHeader#isSeal}. */
    public static ShowResults load(Archive archive, RulingHeader header) {
        return new ShowResults(
                archive,
                header,
                archive.getShows()
                        .findRanks(header.summary().roomId(), header.summary().question()));
    }

    public RulingHeader getHeader() {
        return header;
    }

    public boolean lacksRanks() {
        return ranks == null && header.summary().rankedCount() > 0;
    }

    /** Returns the {@link RoomRanks#positions position} of the answer with {@code roomRank}, or 0 if that is 0. */
    public int getPosition(int roomRank) {
        return ranks == null || roomRank == 0 ? 0 : ranks.positions()[roomRank - 1];
    }

    /** Returns whether the answer with {@code roomRank} does not count, because its player has a faster one in another room. */
    boolean isDuplicate(int roomRank) {
        return ranks != null && roomRank > 0 && getPosition(roomRank) == 0;
    }

    public boolean isFlagged(int roomRank) {
        return ranks != null && roomRank > 0 && ranks.flagged().get(roomRank - 1);
    }

    /** Returns the entries with the positions from {@code offset + 1} to {@code offset + limit}. */
    public List<RankingEntry> readEntries(int offset, int limit) {
        int startIndex = findFirstIndexAfter(offset, 0);
        int endIndex = findFirstIndexAfter((long) offset + limit, startIndex);
        return archive.readResults(header, startIndex, endIndex - startIndex).stream()
                .filter(result -> getPosition(result.rank()) > 0)
                .map(this::createEntry)
                .toList();
    }

    /** Returns the room's first {@link ShowLeader#COUNT} leaders. Unless it is null, {@code key} decides which answers are correct. */
    public List<ShowLeader> listLeaders(Set<String> disqualified, @Nullable AnswerKey key) {
        Grader grader = key == null ? null : createGrader(key, disqualified);
        List<ShowLeader> leaders = new ArrayList<>();
        scanResults(result -> {
            if (isQualifying(result, grader) && !disqualified.contains(result.playerId())) {
                leaders.add(createLeader(grader == null ? result : grader.gradeResult(result)));
            }
            return result.rank() > 0 && leaders.size() < ShowLeader.COUNT;
        });
        return leaders;
    }

    /** Requires an answer with a position. */
    public ShowLeader readLeader(int index) {
        return createLeader(archive.readResults(header, index, 1).getFirst());
    }

    /** Returns the players whose answer counted, and was neither incorrect nor disqualified. */
    Set<String> listSurvivors(List<String> disqualified, @Nullable Grader grader) {
        Set<String> survivors = new HashSet<>();
        scanResults(result -> {
            if (isQualifying(result, grader)) {
                survivors.add(result.playerId());
            }
            return result.rank() > 0;
        });
        disqualified.forEach(survivors::remove);
        return survivors;
    }

    private boolean isQualifying(PlayerResult result, @Nullable Grader grader) {
        return getPosition(result.rank()) > 0
                && !Boolean.FALSE.equals((grader == null ? result : grader.gradeResult(result)).correct());
    }

    /** The nearest number is that of this room alone. */
    private Grader createGrader(AnswerKey key, Set<String> disqualified) {
        Grader grader = new Grader(key);
        if (!grader.needsNearestChoice()) {
            return grader;
        }
        List<@Nullable String> choices = new ArrayList<>();
        scanResults(result -> {
            if (getPosition(result.rank()) > 0 && !disqualified.contains(result.playerId())) {
                choices.add(requireNonNull(result.judged()).answer().choice());
            }
            return result.rank() > 0;
        });
        return grader.withNearestChoice(grader.findNearestChoice(choices.stream()));
    }

    private int findFirstIndexAfter(long position, int startIndex) {
        int index = startIndex;
        while (index < header.summary().rankedCount() && getPosition(index + 1) <= position) {
            index++;
        }
        return index;
    }

    private void scanResults(Predicate<PlayerResult> visitor) {
        for (int index = 0; index < header.resultCount(); index += SCAN_RESULT_COUNT) {
            for (PlayerResult result : archive.readResults(header, index, SCAN_RESULT_COUNT)) {
                if (!result.isErased() && !visitor.test(result)) {
                    return;
                }
            }
        }
    }

    /** An erasure has frozen the flag of the room's margin, which can be wider than the show's. */
    private ShowLeader createLeader(PlayerResult result) {
        JudgedAnswer judged = requireNonNull(result.judged());
        return new ShowLeader(
                createEntry(result),
                judged.evidence().isErased() && isFlagged(result.rank()) ? judged.withUnexplainedDelay(true) : judged);
    }

    private RankingEntry createEntry(PlayerResult result) {
        JudgedAnswer judged = requireNonNull(result.judged()).withUnexplainedDelay(isFlagged(result.rank()));
        return result.withRank(getPosition(result.rank()), judged)
                .toRankingEntry()
                .withRoomId(header.summary().roomId());
    }
}
