package io.fairbuzz.core.stream;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;

/**
 * What travels from a gateway to a replica. Packets may be lost.
 *
 * <p>A stream is one {@code epoch} of a gateway with one {@code term} of a primary. Each direction numbers its batches from 0.
 * A gap ends the stream; the gateway then opens a new epoch and replays its state.
 */
public sealed interface GatewayPacket extends Encodable {

    /**
     * Asks a replica whether it is the primary.
     */
    record Probe() implements GatewayPacket {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(1);
        }
    }

    /**
     * An empty batch is a heartbeat.
     */
    record Batch(long term, long epoch, long sequence, GatewayStatus status, List<GatewayMessage> messages)
            implements GatewayPacket {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(2)
                    .writeNumber(term)
                    .writeNumber(epoch)
                    .writeNumber(sequence)
                    .writeValue(status)
                    .writeList(messages);
        }
    }

    /** Travels from a replica to its primary, which copies it into the log as a {@code MarkClock} record. */
    record ClockReading(long clockId, long reading) implements GatewayPacket {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3).writeNumber(clockId).writeNumber(reading);
        }
    }

    /** Asks another replica for the ages of the open questions. {@code reading} is of the sender's clock {@code clockId}. */
    record AgeQuery(long clockId, long reading) implements GatewayPacket {
        public static final int PROTOCOL_VERSION = 3;

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(4).writeNumber(clockId).writeNumber(reading);
        }
    }

    /** Bounds on a question's age at the time at which an {@link AgeQuery} was answered. */
    record AgeBounds(String roomId, int question, long minMicros, long maxMicros) implements Encodable {
        static AgeBounds read(BinaryReader reader) {
            return new AgeBounds(reader.readString(), reader.readInt(), reader.readLong(), reader.readLong());
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeString(roomId)
                    .writeNumber(question)
                    .writeNumber(minMicros)
                    .writeNumber(maxMicros);
        }
    }

    /** The reply to the {@link AgeQuery} with {@code clockId} and {@code reading}. */
    record AgeReport(long clockId, long reading, List<AgeBounds> ages) implements GatewayPacket {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(5).writeNumber(clockId).writeNumber(reading).writeList(ages);
        }
    }

    static GatewayPacket read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new Probe();
            case 2 ->
                new Batch(
                        reader.readLong(),
                        reader.readLong(),
                        reader.readLong(),
                        GatewayStatus.read(reader),
                        reader.readList(GatewayMessage::read));
            case 3 -> new ClockReading(reader.readLong(), reader.readLong());
            case 4 -> new AgeQuery(reader.readLong(), reader.readLong());
            case 5 -> new AgeReport(reader.readLong(), reader.readLong(), reader.readList(AgeBounds::read));
            default -> throw reader.createTagError(GatewayPacket.class);
        };
    }
}
