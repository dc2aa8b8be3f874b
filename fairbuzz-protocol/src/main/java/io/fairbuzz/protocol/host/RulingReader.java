package io.fairbuzz.protocol.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.protocol.show.ChoiceCount;
import io.fairbuzz.protocol.show.ShowEntry;
import io.fairbuzz.protocol.show.ShowRuling;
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
            InputStream input,
            Consumer<Ruling> pageConsumer,
            Consumer<ShowRuling> showPageConsumer,
            Consumer<SignedCertificate> certificateConsumer)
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
                certificateConsumer.accept(new SignedCertificate(requireText(document, "certificate")));
            } else if (document.has("show_id") && !document.has("room_id")) {
                showPageConsumer.accept(readShowPage(document));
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
                requireText(page, "room_id"),
                requireInt(page, "question"),
                requireLong(page, "cutoff_us"),
                requireNullableText(page, "winner"),
                requireInt(page, "ranked_count"),
                requireText(page, "digest"),
                hasCloseFields
                        ? requireField(page, "winner_verified", JsonNode::isBoolean)
                                .booleanValue()
                        : null,
                hasCloseFields ? requireText(page, "close_reason") : null,
                entries,
                page.has("show_id") ? requireText(page, "show_id") : null,
                page.has("show_id") ? requireInt(page, "show_question") : null);
    }

    private static ShowRuling readShowPage(JsonNode page) throws IOException {
        List<ShowEntry> entries = new ArrayList<>();
        for (JsonNode entry : requireField(page, "ranking", JsonNode::isArray)) {
            entries.add(readShowEntry(entry));
        }
        List<ChoiceCount> choiceCounts = new ArrayList<>();
        for (JsonNode count : requireField(page, "choice_counts", JsonNode::isArray)) {
            choiceCounts.add(new ChoiceCount(requireText(count, "choice"), requireInt(count, "count")));
        }
        JsonNode winnerEntry = requireField(page, "winner_entry", value -> value.isObject() || value.isNull());
        return new ShowRuling(
                requireText(page, "show_id"),
                requireInt(page, "question"),
                requireLong(page, "cutoff_us"),
                requireNullableText(page, "winner"),
                requireInt(page, "ranked_count"),
                requireText(page, "digest"),
                requireField(page, "winner_verified", JsonNode::isBoolean).booleanValue(),
                requireText(page, "close_reason"),
                requireInt(page, "missing_count"),
                page.has("correct_count") ? requireInt(page, "correct_count") : null,
                choiceCounts,
                requireInt(page, "other_choice_count"),
                winnerEntry.isNull() ? null : readShowEntry(winnerEntry),
                entries);
    }

    private static ShowEntry readShowEntry(JsonNode object) throws IOException {
        RankingEntry entry = readEntry(object);
        return new ShowEntry(
                entry.rank(),
                entry.playerId(),
                object.has("room_id") ? requireText(object, "room_id") : null,
                object.has("partition") ? requireInt(object, "partition") : null,
                entry.reactionUs(),
                entry.choice(),
                entry.correct(),
                entry.flags());
    }

    private static RankingEntry readEntry(JsonNode entry) throws IOException {
        JsonNode correct = requireField(entry, "correct", value -> value.isBoolean() || value.isNull());
        JsonNode flags = requireField(
                entry, "flags", value -> value.isArray() && value.valueStream().allMatch(JsonNode::isTextual));
        return new RankingEntry(
                requireInt(entry, "rank"),
                requireText(entry, "player_id"),
                requireLong(entry, "reaction_us"),
                requireNullableText(entry, "choice"),
                correct.isNull() ? null : correct.booleanValue(),
                flags.valueStream().map(JsonNode::textValue).toList());
    }

    private static int requireInt(JsonNode object, String name) throws IOException {
        return requireField(object, name, JsonNode::isInt).intValue();
    }

    private static String requireText(JsonNode object, String name) throws IOException {
        return requireField(object, name, JsonNode::isTextual).textValue();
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
