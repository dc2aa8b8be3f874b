package io.fairbuzz.core.primary.age;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.ShardState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** The clock readings that were logged ahead of each open question. A snapshot holds them, because it replaces that part of the log. */
final class OpeningReadings {
    private record Opening(QuestionId id, List<LogRecord.MarkClock> readings) implements Encodable {
        static Opening read(BinaryReader reader) {
            return new Opening(QuestionId.read(reader), readReadings(reader));
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeValue(id).writeList(readings);
        }
    }

    private final Map<String, Opening> openingsByRoom = new LinkedHashMap<>();

    /** The last consecutive readings in the log, which the openings of one burst share. */
    private final List<LogRecord.MarkClock> lastReadings = new ArrayList<>();

    private boolean followsReading;

    /** Loads the readings of the snapshot from which {@code state} has resumed. */
    OpeningReadings(ShardState state) {
        BinaryReader reader = state.getArchive().findOpeningReadings();
        if (reader == null) {
            return;
        }
        lastReadings.addAll(readReadings(reader));
        for (Opening opening : reader.readList(Opening::read)) {
            // A snapshot without readings leaves those of an earlier one in the store.
            if (state.findOpenQuestion(opening.id().roomId(), opening.id().question()) != null) {
                openingsByRoom.put(opening.id().roomId(), opening);
            }
        }
    }

    /** Observes a record that took effect. */
    void observeRecord(LogRecord record) {
        if (record instanceof LogRecord.MarkClock mark) {
            if (!followsReading) {
                lastReadings.clear();
            }
            lastReadings.add(mark);
        } else if (record instanceof LogRecord.OpenQuestion open) {
            openingsByRoom.put(
                    open.roomId(),
                    new Opening(new QuestionId(open.roomId(), open.question()), List.copyOf(lastReadings)));
        } else if (record instanceof LogRecord.Ruling ruling) {
            openingsByRoom.remove(ruling.roomId());
        } else if (record instanceof LogRecord.RuleShow rule) {
            openingsByRoom.remove(rule.ruling().summary().roomId());
        } else if (record instanceof LogRecord.MarkHistoryLoss) {
            openingsByRoom.clear();
        }
        followsReading = record instanceof LogRecord.MarkClock;
    }

    /** Passes the room ID of each open question to {@code visitor}, with each reading that precedes its proposal. */
    void visitReadings(BiConsumer<String, LogRecord.MarkClock> visitor) {
        openingsByRoom.forEach((roomId, opening) -> opening.readings().forEach(mark -> visitor.accept(roomId, mark)));
    }

    /** Returns the present state, which any thread may encode. */
    Encodable captureState() {
        List<LogRecord.MarkClock> readings = List.copyOf(lastReadings);
        List<Opening> openings = List.copyOf(openingsByRoom.values());
        return writer -> writer.writeList(readings).writeList(openings);
    }

    private static List<LogRecord.MarkClock> readReadings(BinaryReader reader) {
        return reader.readList(source -> (LogRecord.MarkClock) LogRecord.read(source));
    }
}
