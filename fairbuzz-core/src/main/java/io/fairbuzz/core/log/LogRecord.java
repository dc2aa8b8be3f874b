package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import java.util.List;

/**
 * One decision in a shard's log. Tags and field order are part of the stored format.
 */
public sealed interface LogRecord extends Encodable {

    record CreateRoom(String roomId, RoomSettings settings) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(1).writeString(roomId).writeValue(settings);
        }
    }

    /**
     * Creates the seat, or gives it to a new session.
     */
    record SeatPlayer(String roomId, String playerId, long sessionHash) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(2).writeString(roomId).writeString(playerId).writeNumber(sessionHash);
        }
    }

    /**
     * {@code hedged} is true while the player has several connections.
     */
    record MarkPresence(String roomId, String playerId, boolean away, boolean hedged) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3)
                    .writeString(roomId)
                    .writeString(playerId)
                    .writeBoolean(away)
                    .writeBoolean(hedged);
        }
    }

    record UnseatPlayer(String roomId, String playerId) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(4).writeString(roomId).writeString(playerId);
        }
    }

    record OpenQuestion(String roomId, int question, QuestionSettings settings) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(5).writeString(roomId).writeNumber(question).writeValue(settings);
        }
    }

    /**
     * After the ruling, the answer is stored only as evidence.
     */
    record BindAnswer(String roomId, int question, String playerId, JudgedAnswer judged) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(6)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeString(playerId)
                    .writeValue(judged);
        }
    }

    record BindPass(String roomId, int question, String playerId) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(7).writeString(roomId).writeNumber(question).writeString(playerId);
        }
    }

    /** Sets {@link Participant#promptWithheld}. */
    record MarkPromptWithheld(String roomId, int question, String playerId, boolean withheld) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(11)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeString(playerId)
                    .writeBoolean(withheld);
        }
    }

    /**
     * Closes a question. Each replica builds the ranking from the log and compares it with {@code digest}.
     */
    record Ruling(
            String roomId,
            int question,
            int answerCount,
            long cutoffMicros,
            String digest,
            CloseEvidence evidence,
            int format)
            implements LogRecord {
        static Ruling read(BinaryReader reader, int format) {
            return new Ruling(
                    reader.readString(),
                    reader.readInt(),
                    reader.readInt(),
                    reader.readLong(),
                    reader.readString(),
                    CloseEvidence.read(reader),
                    format);
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(format == 1 ? 8 : 12)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeNumber(answerCount)
                    .writeNumber(cutoffMicros)
                    .writeString(digest)
                    .writeValue(evidence);
        }
    }

    /**
     * Copies part of a backup into a read-only shard.
     */
    record ImportValues(List<StoredValue> values) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(9).writeList(values);
        }
    }

    /** Has no effect. Its commit proves that the primary's state was current, which a negative reply needs. */
    record ConfirmLeadership() implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(10);
        }
    }

    /** A {@code reading} of one replica's clock that precedes the proposal of every later record. Only that replica uses it. */
    record MarkClock(long clockId, long reading) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(13).writeNumber(clockId).writeNumber(reading);
        }
    }

    static LogRecord read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new CreateRoom(reader.readString(), RoomSettings.read(reader));
            case 2 -> new SeatPlayer(reader.readString(), reader.readString(), reader.readLong());
            case 3 ->
                new MarkPresence(reader.readString(), reader.readString(), reader.readBoolean(), reader.readBoolean());
            case 4 -> new UnseatPlayer(reader.readString(), reader.readString());
            case 5 -> new OpenQuestion(reader.readString(), reader.readInt(), QuestionSettings.read(reader));
            case 6 ->
                new BindAnswer(reader.readString(), reader.readInt(), reader.readString(), JudgedAnswer.read(reader));
            case 7 -> new BindPass(reader.readString(), reader.readInt(), reader.readString());
            case 8 -> Ruling.read(reader, 1);

            case 9 -> new ImportValues(reader.readList(StoredValue::read));
            case 10 -> new ConfirmLeadership();
            case 11 ->
                new MarkPromptWithheld(
                        reader.readString(), reader.readInt(), reader.readString(), reader.readBoolean());
            case 12 -> Ruling.read(reader, 2);
            case 13 -> new MarkClock(reader.readLong(), reader.readLong());
            default -> throw reader.createTagError(LogRecord.class);
        };
    }
}
