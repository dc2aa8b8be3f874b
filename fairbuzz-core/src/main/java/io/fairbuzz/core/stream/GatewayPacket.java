package io.fairbuzz.core.stream;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.timing.RemoteReading;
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
     *
     * @param sentAt a reading of the gateway's clock, or {@link RemoteReading#NONE} before protocol version 3
     */
    record Batch(long term, long epoch, long sequence, GatewayStatus status, List<GatewayMessage> messages, long sentAt)
            implements GatewayPacket {
        static Batch read(BinaryReader reader, boolean hasReading) {
            return new Batch(
                    reader.readLong(),
                    reader.readLong(),
                    reader.readLong(),
                    GatewayStatus.read(reader),
                    reader.readList(GatewayMessage::read),
                    hasReading ? reader.readLong() : RemoteReading.NONE);
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(sentAt == RemoteReading.NONE ? 2 : 30)
                    .writeNumber(term)
                    .writeNumber(epoch)
                    .writeNumber(sequence)
                    .writeValue(status)
                    .writeList(messages);
            if (sentAt != RemoteReading.NONE) {
                writer.writeNumber(sentAt);
            }
        }
    }

    /**
     * Tells a replica that clients of this gateway have extended timeouts. Needs protocol version 6.
     *
     * @param pingExtensionMicros by how much the node's longest ping interval exceeds the usual maximum
     * @param soleConnectionExtensionMicros the same for a player without a standby, which only an overload raises above 0
     */
    record ExtendedTimeouts(long pingExtensionMicros, long soleConnectionExtensionMicros) implements GatewayPacket {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(201).writeNumber(pingExtensionMicros).writeNumber(soleConnectionExtensionMicros);
        }
    }

    /** Travels from a replica to its primary, which copies it into the log as a {@code MarkClock} record. */
    record ClockReading(long clockId, long reading) implements GatewayPacket {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3).writeNumber(clockId).writeNumber(reading);
        }
    }

    /** Asks another replica for the ages of the open questions. {@code reading} is of the sender's clock {@code clockId}. Needs protocol version 3. */
    record AgeQuery(long clockId, long reading) implements GatewayPacket {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(4).writeNumber(clockId).writeNumber(reading);
        }
    }

    /** Bounds on a question's age at the time at which an {@link AgeQuery} was answered. {@code minMicros} may be {@code Durations.UNKNOWN}. */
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

    /** The reply to the {@link AgeQuery} with {@code clockId} and {@code reading}. {@code answeredAt} is of the replier's clock. */
    record AgeReport(long clockId, long reading, ClockReading answeredAt, List<AgeBounds> ages)
            implements GatewayPacket {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(5)
                    .writeNumber(clockId)
                    .writeNumber(reading)
                    .writeNumber(answeredAt.clockId())
                    .writeNumber(answeredAt.reading())
                    .writeList(ages);
        }
    }

    static GatewayPacket read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new Probe();
            case 2 -> Batch.read(reader, false);
            case 3 -> new ClockReading(reader.readLong(), reader.readLong());
            case 4 -> new AgeQuery(reader.readLong(), reader.readLong());
            case 5 ->
                new AgeReport(
                        reader.readLong(),
                        reader.readLong(),
                        new ClockReading(reader.readLong(), reader.readLong()),
                        reader.readList(AgeBounds::read));
            case 30 -> Batch.read(reader, true);
            case 201 -> new ExtendedTimeouts(reader.readLong(), reader.readLong());
            default -> throw reader.createTagError(GatewayPacket.class);
        };
    }
}
