package io.fairbuzz.server.api;

import io.fairbuzz.server.api.http.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A reader's state in one partition. Restores and recoveries fork a feed into histories that share no later position, so
 * {@code position} alone does not tell another history which of its events the reader has seen. The text is
 * {@code position} followed by {@code _first-last} for each range, or only {@code position} if all up to it were read.
 * A dot and {@code clusterId} can follow.
 *
 * @param position the last position that was read in the history which issued the cursor
 * @param ranges the positions that were read in any history; ascending and disjoint, and the first starts at 0
 * @param clusterId that of the cluster which created the partition, if its ID does not identify it
 */
record FeedCursor(
        long position, List<Range> ranges, @Nullable String clusterId) {
    /** Keeps the text within 255 characters, of which the last range takes those of the cluster ID. */
    private static final int MAX_RANGE_COUNT = 7;

    /** Exceeds the positions that one page scans, and is below the length of any gap. */
    private static final long MAX_STEP = 1L << 31;

    private static final long MAX_POSITION = 1L << 53;
    private static final Pattern FORMAT = Pattern.compile(
            "\\d{1,18}(_0-\\d{1,18}(_\\d{1,18}-\\d{1,18}){0," + (MAX_RANGE_COUNT - 1) + "})?(\\.[0-9a-z]{1,16})?");

    /** Consecutive positions, inclusive. */
    record Range(long first, long last) {}

    /** Throws an {@link ApiException} if {@code text} is not a cursor. */
    static FeedCursor parseCursor(String text) {
        if (!FORMAT.matcher(text).matches()) {
            throw createFormatError(text);
        }
        String[] parts = text.split("\\.", -1);
        String[] numbers = parts[0].split("[_-]", -1);
        long position = Long.parseLong(numbers[0]);
        List<Range> ranges = new ArrayList<>();
        long previousLast = -1;
        for (int index = 1; index < numbers.length; index += 2) {
            Range range = new Range(Long.parseLong(numbers[index]), Long.parseLong(numbers[index + 1]));
            if (range.first <= previousLast || range.last < range.first) {
                throw createFormatError(text);
            }
            previousLast = range.last;
            ranges.add(range);
        }
        if (Math.max(position, previousLast) > MAX_POSITION) {
            throw createFormatError(text);
        }
        return new FeedCursor(
                position,
                ranges.isEmpty() ? List.of(new Range(0, position)) : ranges,
                parts.length > 1 ? parts[1] : null);
    }

    /** Returns whether exactly the positions up to {@link #position} were read. */
    boolean isContiguous() {
        return ranges.equals(List.of(new Range(0, position)));
    }

    FeedCursor withClusterId(@Nullable String newClusterId) {
        return new FeedCursor(position, ranges, newClusterId);
    }

    FeedCursor withPosition(long newPosition) {
        return new FeedCursor(newPosition, ranges, clusterId);
    }

    /** Returns the cursor after {@code nextPosition}, which is the next event or the end of a page that follows {@code position}. */
    FeedCursor advanceTo(long nextPosition) {
        if (nextPosition == position
                || ranges.stream().anyMatch(range -> range.first <= nextPosition && nextPosition <= range.last)) {
            return withPosition(nextPosition);
        }
        List<Range> newRanges = new ArrayList<>(ranges);
        int nextIndex =
                (int) ranges.stream().filter(range -> range.last < nextPosition).count();
        Range previous = ranges.get(nextIndex - 1);
        if (nextPosition - position <= MAX_STEP) {
            newRanges.set(nextIndex - 1, new Range(previous.first, nextPosition));
        } else {
            newRanges.add(nextIndex, new Range(nextPosition, nextPosition));
        }
        if (newRanges.size() > MAX_RANGE_COUNT) {
            newRanges.set(0, new Range(0, newRanges.remove(1).last));
        }
        return new FeedCursor(nextPosition, newRanges, clusterId);
    }

    String formatCursor() {
        String text = isContiguous()
                ? Long.toString(position)
                : ranges.stream()
                        .map(range -> range.first + "-" + range.last)
                        .collect(Collectors.joining("_", position + "_", ""));
        return clusterId == null || text.equals("0") || ranges.size() == MAX_RANGE_COUNT
                ? text
                : text + "." + clusterId;
    }

    private static ApiException createFormatError(String text) {
        return ApiException.createFieldError("after", "a page's cursor, or an integer from 0 to " + MAX_POSITION, text);
    }
}
