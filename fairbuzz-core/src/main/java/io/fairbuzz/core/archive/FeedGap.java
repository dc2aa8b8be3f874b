package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The feed positions after {@code lastPosition}, up to and including {@code resumePosition}. A restore or a recovery leaves them unused, because
 * the lost history may have published other events there.
 */
public record FeedGap(long lastPosition, long resumePosition) implements Encodable {
    /** Exceeds every position of a shard that was never restored or recovered. */
    public static final long MIN_RESUME_POSITION = 1L << 40;

    /** Returns the position of the event after {@code position}. */
    public static long getNextPosition(List<FeedGap> gaps, long position) {
        for (FeedGap gap : gaps) {
            if (gap.lastPosition == position) {
                return gap.resumePosition + 1;
            }
        }
        return position + 1;
    }

    /** Returns the gap before a {@code cursor} that only another cluster can have issued, or null. Requires sorted {@code gaps}. */
    public static @Nullable FeedGap findGap(List<FeedGap> gaps, long cursor, long lastFeedPosition) {
        return gaps.reversed().stream()
                .filter(gap -> gap.lastPosition < cursor)
                .findFirst()
                .filter(gap -> cursor <= gap.resumePosition || cursor > lastFeedPosition)
                .orElse(null);
    }

    static FeedGap read(BinaryReader reader) {
        return new FeedGap(reader.readLong(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(lastPosition).writeNumber(resumePosition);
    }
}
