package io.fairbuzz.server.api.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.server.api.http.Responses;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Writes a ruling page. The same URL must return the same bytes for ever, so neither the fields, their order nor the
 * escaping may change. {@code RulingEncoderTest} holds the reference bytes.
 */
public final class RulingEncoder {
    private static final JsonFactory FACTORY = new JsonFactoryBuilder()
            .enable(JsonWriteFeature.WRITE_HEX_UPPER_CASE)
            .disable(
                    JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8,
                    JsonWriteFeature.ESCAPE_FORWARD_SLASHES,
                    JsonWriteFeature.ESCAPE_NON_ASCII)
            .build();

    private static final int TYPICAL_ENTRY_BYTES = 128;

    private RulingEncoder() {}

    public static byte[] encodePage(HostReply.RulingPage page) {
        RulingSummary summary = page.summary();
        List<RankingEntry> entries = page.entries();
        ByteArrayOutputStream output = new ByteArrayOutputStream(TYPICAL_ENTRY_BYTES * (entries.size() + 2));
        try (JsonGenerator json = FACTORY.createGenerator(output)) {
            json.writeStartObject();
            json.writeStringField("room_id", summary.roomId());
            json.writeNumberField("question", summary.question());
            json.writeNumberField("cutoff_us", summary.cutoffMicros());
            json.writeStringField("winner", summary.winner());
            json.writeNumberField("ranked_count", summary.rankedCount());
            json.writeStringField("digest", summary.digest());
            if (summary.closeReason() != null) {
                json.writeBooleanField("winner_verified", summary.winnerVerified());
                json.writeStringField("close_reason", Responses.getPublicName(summary.closeReason()));
            }
            if (page.missingCount() != CloseEvidence.UNKNOWN_COUNT) {
                json.writeNumberField("missing_count", page.missingCount());
            }
            if (page.show() != null) {
                json.writeStringField("show_id", page.show().showId());
                json.writeNumberField("show_question", page.show().question());
            }
            json.writeArrayFieldStart("ranking");
            for (RankingEntry entry : entries) {
                writeEntry(json, entry);
            }
            json.writeEndArray();
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    private static void writeEntry(JsonGenerator json, RankingEntry entry) throws IOException {
        json.writeStartObject();
        json.writeNumberField("rank", entry.rank());
        json.writeStringField("player_id", entry.playerId());
        json.writeNumberField("reaction_us", entry.reactionMicros());
        json.writeStringField("choice", entry.choice());
        json.writeObjectField("correct", entry.correct());
        json.writeArrayFieldStart("flags");
        for (String flag : entry.flags()) {
            json.writeString(flag);
        }
        json.writeEndArray();
        json.writeEndObject();
    }
}
