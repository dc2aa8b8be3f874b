package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a {@link RosterMerge}.
 *
 * @param entries roster entries of joined players, which a replica read after it had applied the merge's first page
 * @param finishedNodeId the node of that replica if it has no further entries, and otherwise null
 * @param replicaNodeIds the nodes whose entries the merge awaits
 */
public record RosterPage(
        List<StoredValue> entries, @Nullable String finishedNodeId, List<String> replicaNodeIds) implements Encodable {
    public static RosterPage read(BinaryReader reader) {
        return new RosterPage(
                reader.readList(StoredValue::read),
                reader.readOptionalString(),
                reader.readList(BinaryReader::readString));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeList(entries).writeString(finishedNodeId).writeStrings(replicaNodeIds);
    }
}
