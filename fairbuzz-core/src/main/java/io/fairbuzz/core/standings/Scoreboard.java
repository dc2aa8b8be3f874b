package io.fairbuzz.core.standings;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.model.Standing;
import io.fairbuzz.core.model.StandingsSummary;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/**
 * The standings of one room or show. They are a function of the published rulings and their judgements, and are never stored: this cache
 * follows the archive through {@link Change}s. One thread at a time may use it. See journal/decisions/standings.md.
 */
public final class Scoreboard {
    /** Adds a question's points with a {@code sign} of 1, or removes those from before a judgement with -1. */
    public record Change(ScoredQuestion question, int sign) {}

    private final Archive archive;
    private final String roomId;
    private final ScoreTable table = new ScoreTable();
    private final NavigableMap<Integer, ScoredQuestion> addedQuestions = new TreeMap<>();

    /** The questions up to {@link #lastCheckedQuestion} that have points, but are not in {@link #table}. */
    private final Set<Integer> missingQuestions = new HashSet<>();

    private int lastCheckedQuestion;
    private int judgementCount;

    public Scoreboard(Archive archive, String roomId) {
        this.archive = archive;
        this.roomId = roomId;
    }

    /** Returns what brings the standings up to {@code lastPublished} and to the stored judgements, in the order of application. */
    public List<Change> listChanges(int lastPublished) {
        // One scan, so that the counts are those of one moment.
        Map<Integer, Integer> judgementCounts = archive.countJudgements(roomId);
        List<Change> changes = new ArrayList<>();
        Set<Integer> questions = new LinkedHashSet<>(missingQuestions);
        judgementCounts.forEach((question, count) -> {
            ScoredQuestion added = addedQuestions.get(question);
            if (added != null && added.judgementCount() != count) {
                changes.add(new Change(added, -1));
                questions.add(question);
            }
        });
        while (lastCheckedQuestion < lastPublished) {
            questions.add(++lastCheckedQuestion);
        }
        for (int question : questions) {
            ScoredQuestion scored =
                    ScoredQuestion.load(archive, roomId, question, judgementCounts.getOrDefault(question, 0));
            if (scored != null) {
                changes.add(new Change(scored, 1));
                if (!addedQuestions.containsKey(question)) {
                    missingQuestions.add(question);
                }
            }
        }
        return changes;
    }

    /** The caller may stop after any change, and continue with another {@link #listChanges}. */
    public void applyChange(Change change, List<Award> awards) {
        ScoredQuestion question = change.question();
        table.addQuestion(question, awards, change.sign());
        judgementCount += change.sign() * question.judgementCount();
        if (change.sign() > 0) {
            addedQuestions.put(question.question(), question);
            missingQuestions.remove(question.question());
        } else {
            addedQuestions.remove(question.question());
            missingQuestions.add(question.question());
        }
    }

    /** Applies all changes of a room, whose answers are in the same archive. */
    public void updateRoom(int lastPublished) {
        for (Change change : listChanges(lastPublished)) {
            RulingHeader header =
                    requireNonNull(archive.findRuling(roomId, change.question().question()));
            applyChange(change, change.question().listAwards(archive, header, IntUnaryOperator.identity()));
        }
    }

    public int getLastCheckedQuestion() {
        return lastCheckedQuestion;
    }

    public StandingsSummary getSummary() {
        return new StandingsSummary(
                roomId,
                addedQuestions.isEmpty() ? 0 : addedQuestions.lastKey(),
                judgementCount,
                table.getPlayerCount());
    }

    public List<Standing> listStandings(int offset, int limit) {
        return table.listStandings(offset, limit);
    }

    public Standing getStanding(String playerId) {
        return table.getStanding(playerId);
    }
}
