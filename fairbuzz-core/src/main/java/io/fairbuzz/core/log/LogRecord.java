package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;

/**
 * One decision in a shard's log. Tags and field order are part of the stored format.
 */
public sealed interface LogRecord extends Encodable {
    String roomId();

    record CreateRoom(String roomId, RoomSettings settings) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(1).writeString(roomId).writeValue(settings);
        }
    }

    /**
     * Creates the seat, or gives it to a new session, and clears its away mark.
     */
    record SeatPlayer(String roomId, String playerId, long sessionHash) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(2).writeString(roomId).writeString(playerId).writeNumber(sessionHash);
        }
    }

    record MarkAway(String roomId, String playerId, boolean away) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3).writeString(roomId).writeString(playerId).writeBoolean(away);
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

    /**
     * Closes a question. Each replica builds the ranking from the log and compares it with {@code digest}.
     */
    record Ruling(
            String roomId, int question, int answerCount, long cutoffMicros, String digest, CloseEvidence evidence)
            implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(8)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeNumber(answerCount)
                    .writeNumber(cutoffMicros)
                    .writeString(digest)
                    .writeValue(evidence);
        }
    }

    static LogRecord read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new CreateRoom(reader.readString(), RoomSettings.read(reader));
            case 2 -> new SeatPlayer(reader.readString(), reader.readString(), reader.readLong());
            case 3 -> new MarkAway(reader.readString(), reader.readString(), reader.readBoolean());
            case 4 -> new UnseatPlayer(reader.readString(), reader.readString());
            case 5 -> new OpenQuestion(reader.readString(), reader.readInt(), QuestionSettings.read(reader));
            case 6 ->
                new BindAnswer(reader.readString(), reader.readInt(), reader.readString(), JudgedAnswer.read(reader));
            case 7 -> new BindPass(reader.readString(), reader.readInt(), reader.readString());
            case 8 ->
                new Ruling(
                        reader.readString(),
                        reader.readInt(),
                        reader.readInt(),
                        reader.readLong(),
                        reader.readString(),
                        CloseEvidence.read(reader));
            default -> throw reader.createTagError(LogRecord.class);
        };
    }
}
