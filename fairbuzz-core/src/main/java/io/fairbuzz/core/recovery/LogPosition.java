package io.fairbuzz.core.recovery;

/** The term and index of a log's last entry, ordered as in Raft's election restriction (section 5.4.1). */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    public static final LogPosition EMPTY = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
