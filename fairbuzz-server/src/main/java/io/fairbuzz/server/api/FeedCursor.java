package io.fairbuzz.server.api;

import io.fairbuzz.server.api.http.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A reader's state in one partition. Restores and recoveries fork a feed into histories that share no later position, so
 * {@code position} alone does not tell another history which of its events the reader has seen. The text is
 * {@code position} followed by {@code _first-last} for each range, or only {@code position} if all up to it were read.
 *
 * @param position the last position that was read in the history which issued the cursor
 * @param ranges the positions that were read in any history; ascending and disjoint, and the first starts at 0
 */
record FeedCursor(long position, List<Range> ranges) {
    /** Keeps the text within 255 characters. */
    private static final int MAX_RANGE_COUNT = 7;

    /** Exceeds the positions that one page scans, and is below the length of any gap. */
    private static final long MAX_STEP = 1L << 31;

    private static final long MAX_POSITION = 1L << 53;
    private static final Pattern FORMAT =
            Pattern.compile("\\d{1,18}(_0-\\d{1,18}(_\\d{1,18}-\\d{1,18}){0," + (MAX_RANGE_COUNT - 1) + "})?");

    /** Consecutive positions, inclusive. */
    record Range(long first, long last) {}

    /** Throws an {@link ApiException} if {@code text} is not a cursor. */
    static FeedCursor parseCursor(String text) {
        if (!FORMAT.matcher(text).matches()) {
            throw createFormatError(text);
        }
        String[] numbers = text.split("[_-]", -1);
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
        return ranges.isEmpty() ? ofPosition(position) : new FeedCursor(position, ranges);
    }

    static FeedCursor ofPosition(long position) {
        return new FeedCursor(position, List.of(new Range(0, position)));
    }

    FeedCursor withPosition(long newPosition) {
        return new FeedCursor(newPosition, ranges);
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
        return new FeedCursor(nextPosition, newRanges);
    }

    String formatCursor() {
        return equals(ofPosition(position))
                ? Long.toString(position)
                : ranges.stream()
                        .map(range -> range.first + "-" + range.last)
                        .collect(Collectors.joining("_", position + "_", ""));
    }

    private static ApiException createFormatError(String text) {
        return ApiException.createFieldError("after", "a page's cursor, or an integer from 0 to " + MAX_POSITION, text);
    }
}
