package io.fairbuzz.core.stream;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.timing.RemoteReading;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What travels from a replica to a gateway; see {@link GatewayPacket}. A {@code sentAt} is a reading of the replica's
 * clock, or {@link RemoteReading#NONE} before protocol version 3.
 */
public sealed interface ReplicaPacket extends Encodable {

    /**
     * {@code primaryTerm} is 0 unless the sender is the primary. {@code leader} is the node that it follows.
     */
    record ProbeReply(long primaryTerm, @Nullable String leader, long sentAt) implements ReplicaPacket {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(sentAt == RemoteReading.NONE ? 1 : 4)
                    .writeNumber(primaryTerm)
                    .writeString(leader);
            writeReading(writer, sentAt);
        }
    }

    /**
     * An empty batch is a heartbeat. {@code active} announces the short heartbeat interval.
     */
    record Batch(long epoch, long sequence, boolean active, List<PrimaryMessage> messages, long sentAt)
            implements ReplicaPacket {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(sentAt == RemoteReading.NONE ? 2 : 5)
                    .writeNumber(epoch)
                    .writeNumber(sequence)
                    .writeBoolean(active)
                    .writeList(messages);
            writeReading(writer, sentAt);
        }
    }

    /**
     * The stream of {@code epoch} has ended.
     */
    record Reset(long epoch) implements ReplicaPacket {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3).writeNumber(epoch);
        }
    }

    private static void writeReading(BinaryWriter writer, long reading) {
        if (reading != RemoteReading.NONE) {
            writer.writeNumber(reading);
        }
    }

    static ReplicaPacket read(BinaryReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case 1, 4 ->
                new ProbeReply(
                        reader.readLong(),
                        reader.readOptionalString(),
                        tag == 1 ? RemoteReading.NONE : reader.readLong());
            case 2, 5 ->
                new Batch(
                        reader.readLong(),
                        reader.readLong(),
                        reader.readBoolean(),
                        reader.readList(PrimaryMessage::read),
                        tag == 2 ? RemoteReading.NONE : reader.readLong());
            case 3 -> new Reset(reader.readLong());
            default -> throw reader.createTagError(ReplicaPacket.class);
        };
    }
}
