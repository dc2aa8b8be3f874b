package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * What identifies one version of the standings.
 *
 * @param roomId that of a room or a show
 * @param question the last published question with points, or 0
 * @param judgementCount the judgements of the published questions with points
 */
public record StandingsSummary(String roomId, int question, int judgementCount, int playerCount) implements Encodable {
    public static StandingsSummary read(BinaryReader reader) {
        return new StandingsSummary(reader.readString(), reader.readInt(), reader.readInt(), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(roomId)
                .writeNumber(question)
                .writeNumber(judgementCount)
                .writeNumber(playerCount);
    }
}
