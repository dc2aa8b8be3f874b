package io.fairbuzz.protocol.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.protocol.signing.SignedCertificate;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads untrusted ruling exports. It rejects duplicate keys and coerces nothing, because a file that one parser reads
 * differently from another could pass verification and still show another winner.
 */
public final class RulingReader {
    private RulingReader() {}

    /**
     * Passes on each of one or more concatenated pages and certificates. A certificate is a response, or its JWS with or
     * without quotes. Throws {@link JsonProcessingException} for other content.
     */
    public static void readDocuments(
            InputStream input, Consumer<Ruling> pageConsumer, Consumer<SignedCertificate> certificateConsumer)
            throws IOException {
        DocumentScanner scanner = new DocumentScanner(input);
        JsonNode document = scanner.readDocument();
        if (document == null) {
            throw new JsonParseException("the input is empty");
        }
        for (; document != null; document = scanner.readDocument()) {
            if (document.isTextual()) {
                certificateConsumer.accept(new SignedCertificate(document.textValue()));
            } else if (document.has("certificate") && document.size() == 1) {
                // Any other field beside a certificate would appear to be signed.
                certificateConsumer.accept(
                        new SignedCertificate(requireField(document, "certificate", JsonNode::isTextual)
                                .textValue()));
            } else {
                pageConsumer.accept(readPage(document));
            }
        }
    }

    private static Ruling readPage(JsonNode page) throws IOException {
        List<RankingEntry> entries = new ArrayList<>();
        for (JsonNode entry : requireField(page, "ranking", JsonNode::isArray)) {
            entries.add(readEntry(entry));
        }
        // The digest of format 1 covers neither field, so one may not appear without the other.
        boolean hasCloseFields = page.has("winner_verified") || page.has("close_reason");
        return new Ruling(
                requireField(page, "room_id", JsonNode::isTextual).textValue(),
                requireField(page, "question", JsonNode::isInt).intValue(),
                requireLong(page, "cutoff_us"),
                requireNullableText(page, "winner"),
                requireField(page, "ranked_count", JsonNode::isInt).intValue(),
                requireField(page, "digest", JsonNode::isTextual).textValue(),
                hasCloseFields
                        ? requireField(page, "winner_verified", JsonNode::isBoolean)
                                .booleanValue()
                        : null,
                hasCloseFields
                        ? requireField(page, "close_reason", JsonNode::isTextual)
                                .textValue()
                        : null,
                entries);
    }

    private static RankingEntry readEntry(JsonNode entry) throws IOException {
        JsonNode correct = requireField(entry, "correct", value -> value.isBoolean() || value.isNull());
        JsonNode flags = requireField(
                entry, "flags", value -> value.isArray() && value.valueStream().allMatch(JsonNode::isTextual));
        return new RankingEntry(
                requireField(entry, "rank", JsonNode::isInt).intValue(),
                requireField(entry, "player_id", JsonNode::isTextual).textValue(),
                requireLong(entry, "reaction_us"),
                requireNullableText(entry, "choice"),
                correct.isNull() ? null : correct.booleanValue(),
                flags.valueStream().map(JsonNode::textValue).toList());
    }

    private static long requireLong(JsonNode object, String name) throws IOException {
        return requireField(object, name, value -> value.isInt() || value.isLong())
                .longValue();
    }

    private static @Nullable String requireNullableText(JsonNode object, String name) throws IOException {
        return requireField(object, name, value -> value.isTextual() || value.isNull())
                .textValue();
    }

    private static JsonNode requireField(JsonNode object, String name, Predicate<JsonNode> hasExpectedType)
            throws IOException {
        JsonNode value = object.path(name);
        if (!hasExpectedType.test(value)) {
            throw new JsonParseException(
                    "field " + name + (value.isMissingNode() ? " is missing" : " has the wrong type"));
        }
        // An unpaired surrogate would be hashed as "?".
        if (value.isTextual() && !UTF_8.newEncoder().canEncode(value.textValue())) {
            throw new JsonParseException("field " + name + " is not valid Unicode");
        }
        return value;
    }
}
