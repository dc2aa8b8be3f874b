package io.fairbuzz.core.link;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.Answer;

/**
 * What a gateway tells a primary about one connection.
 */
public sealed interface GatewayMessage extends Encodable {
    /** Returns the gateway's number for the connection. */
    int handle();

    /**
     * Attaches a connection to its seat.
     *
     * @param welcomed whether this repeats a completed join, which must not displace another session
     * @param lastRuling the last question whose ruling the connection has received, or 0
     * @param promptAge excludes the time that the gateway had no link
     */
    record Join(
            int handle,
            String roomId,
            String playerId,
            long sessionHash,
            boolean welcomed,
            boolean away,
            int lastRuling,
            PromptAge promptAge)
            implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(1)
                    .writeNumber(handle)
                    .writeString(roomId)
                    .writeString(playerId)
                    .writeNumber(sessionHash)
                    .writeBoolean(welcomed)
                    .writeBoolean(away)
                    .writeNumber(lastRuling)
                    .writeValue(promptAge);
        }
    }

    /**
     * An answer with a valid stamp, which arrived at least {@code heldMicros} ago.
     */
    record SubmitAnswer(int handle, int submissionId, int question, Answer answer, AnswerTiming timing, long heldMicros)
            implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(2)
                    .writeNumber(handle)
                    .writeNumber(submissionId)
                    .writeNumber(question)
                    .writeValue(answer)
                    .writeValue(timing)
                    .writeNumber(heldMicros);
        }
    }

    record SubmitPass(int handle, int submissionId, int question) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3).writeNumber(handle).writeNumber(submissionId).writeNumber(question);
        }
    }

    /**
     * The deadline has passed or, if not {@code expired}, a new delay sample has extended it.
     *
     * @param silent whether a ping is unanswered, so that the client may be replacing the connection
     */
    record ReportExpiry(int handle, int question, boolean expired, boolean silent, long allowanceMicros)
            implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(4)
                    .writeNumber(handle)
                    .writeNumber(question)
                    .writeBoolean(expired)
                    .writeBoolean(silent)
                    .writeNumber(allowanceMicros);
        }
    }

    record ReportAway(int handle, boolean away) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(5).writeNumber(handle).writeBoolean(away);
        }
    }

    /**
     * The connection has ended.
     *
     * @param leaving whether the client gave up the seat
     */
    record Detach(int handle, boolean leaving, PromptAge promptAge) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(6).writeNumber(handle).writeBoolean(leaving).writeValue(promptAge);
        }
    }

    /** The gateway is cut off from its clients, or was out of contact for long, so the player gets the reconnect grace. */
    record ReportIsolation(int handle) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(7).writeNumber(handle);
        }
    }

    /** The gateway refuses or delays joins, so a disconnected player's absence may be time lost to the service. */
    record ReportOverload() implements GatewayMessage {
        /** Handles start at 1. */
        @Override
        public int handle() {
            return 0;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(8);
        }
    }

    static GatewayMessage read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 ->
                new Join(
                        reader.readInt(),
                        reader.readString(),
                        reader.readString(),
                        reader.readLong(),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readInt(),
                        PromptAge.read(reader));
            case 2 ->
                new SubmitAnswer(
                        reader.readInt(),
                        reader.readInt(),
                        reader.readInt(),
                        Answer.read(reader),
                        AnswerTiming.read(reader),
                        reader.readLong());
            case 3 -> new SubmitPass(reader.readInt(), reader.readInt(), reader.readInt());
            case 4 ->
                new ReportExpiry(
                        reader.readInt(),
                        reader.readInt(),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readLong());
            case 5 -> new ReportAway(reader.readInt(), reader.readBoolean());
            case 6 -> new Detach(reader.readInt(), reader.readBoolean(), PromptAge.read(reader));
            case 7 -> new ReportIsolation(reader.readInt());
            case 8 -> new ReportOverload();
            default -> throw reader.createTagError(GatewayMessage.class);
        };
    }
}
