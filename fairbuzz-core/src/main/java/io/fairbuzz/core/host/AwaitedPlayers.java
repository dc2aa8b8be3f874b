package io.fairbuzz.core.host;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.Durations;
import java.util.Comparator;
import java.util.List;

/**
 * The players for whom an open question waits.
 *
 * @param players at most {@link #MAX_LISTED_COUNT} of the {@code totalCount} players, the longest remaining time first
 */
public record AwaitedPlayers(int totalCount, List<Entry> players) implements Encodable {
    public static final int MAX_LISTED_COUNT = 100;
    public static final AwaitedPlayers NONE = new AwaitedPlayers(0, List.of());

    /** {@code remainingMicros} is the time until the wait for this player ends if nothing changes, or {@link Durations#UNKNOWN}. */
    public record Entry(String playerId, long remainingMicros) implements Encodable {
        static Entry read(BinaryReader reader) {
            return new Entry(reader.readString(), reader.readLong());
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeString(playerId).writeNumber(remainingMicros);
        }
    }

    /** Keeps those of {@code entries} with the longest remaining time. An unknown time counts as the longest. */
    public static AwaitedPlayers selectLongest(List<Entry> entries) {
        Comparator<Entry> order =
                (first, second) -> Long.compareUnsigned(second.remainingMicros(), first.remainingMicros());
        return new AwaitedPlayers(
                entries.size(),
                entries.stream().sorted(order).limit(MAX_LISTED_COUNT).toList());
    }

    /** Returns the time until the last wait ends, or {@link Durations#UNKNOWN}. */
    public long getRemainingMicros() {
        return players.isEmpty() ? 0 : players.getFirst().remainingMicros();
    }

    public static AwaitedPlayers read(BinaryReader reader) {
        return new AwaitedPlayers(reader.readInt(), reader.readList(Entry::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(totalCount).writeList(players);
    }
}
