package io.fairbuzz.core.show;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.log.RankedAnswers;
import io.fairbuzz.core.partition.SortedRun;
import io.fairbuzz.core.timing.DelayFlags;

/** One room's accepted answers to a show's question, in rank order. */
public final class RoomSeal {
    private final RulingHeader header;
    private final RankedAnswers answers;
    private final SortedRun run;

    /** Requires the ruling of a show's question in a room. That has no cutoff, so it ranks all accepted answers or none. */
    public RoomSeal(Archive archive, RulingHeader header) {
        this(header, RankedAnswers.load(archive, header));
    }

    private RoomSeal(RulingHeader header, RankedAnswers answers) {
        int count = header.summary().rankedCount();
        this.header = header;
        this.answers = answers;
        SortedRun.Builder builder = new SortedRun.Builder(count);
        for (int index = 0; index < count; index++) {
            builder.addEntry(answers.getReactionMicros(index), answers.getTieKey(index), !answers.isIncorrect(index));
        }
        this.run = builder.build();
    }

    RoomSeal regradeAnswers(Grader grader) {
        return new RoomSeal(header, answers.regradeAnswers(grader));
    }

    public String getRoomId() {
        return header.summary().roomId();
    }

    public RulingHeader getHeader() {
        return header;
    }

    public SortedRun getRun() {
        return run;
    }

    /** Returns the answer's flag in the show. {@code nextReactionMicros} is that of the show's next correct answer, at most the window. */
    public boolean isFlagged(int index, long nextReactionMicros) {
        return DelayFlags.isFlagged(
                answers.getUnexplainedMicros(index), nextReactionMicros - answers.getReactionMicros(index));
    }

    RankedAnswers getAnswers() {
        return answers;
    }
}
