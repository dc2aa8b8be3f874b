package io.fairbuzz.core.stream;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What travels from a replica to a gateway; see {@link GatewayPacket}.
 */
public sealed interface ReplicaPacket extends Encodable {

    /**
     * {@code primaryTerm} is 0 unless the sender is the primary. {@code leader} is the node that it follows.
     */
    record ProbeReply(long primaryTerm, @Nullable String leader) implements ReplicaPacket {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(1).writeNumber(primaryTerm).writeString(leader);
        }
    }

    /**
     * An empty batch is a heartbeat. {@code active} announces the short heartbeat interval.
     */
    record Batch(long epoch, long sequence, boolean active, List<PrimaryMessage> messages) implements ReplicaPacket {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(2)
                    .writeNumber(epoch)
                    .writeNumber(sequence)
                    .writeBoolean(active)
                    .writeList(messages);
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

    static ReplicaPacket read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new ProbeReply(reader.readLong(), reader.readOptionalString());
            case 2 ->
                new Batch(
                        reader.readLong(),
                        reader.readLong(),
                        reader.readBoolean(),
                        reader.readList(PrimaryMessage::read));
            case 3 -> new Reset(reader.readLong());
            default -> throw reader.createTagError(ReplicaPacket.class);
        };
    }
}
