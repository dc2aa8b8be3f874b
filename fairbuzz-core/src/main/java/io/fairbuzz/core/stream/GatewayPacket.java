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
            default -> throw reader.createTagError(GatewayPacket.class);
        };
    }
}
