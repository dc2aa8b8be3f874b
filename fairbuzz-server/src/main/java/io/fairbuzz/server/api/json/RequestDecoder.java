package io.fairbuzz.server.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.model.Allowlist;
import io.fairbuzz.core.model.Grading;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.Scoring;
import io.fairbuzz.core.model.Withholding;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.Publication;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.auth.PlayerIdentity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates request bodies. Every method throws {@link ApiException}, and nothing else, for invalid input. */
public final class RequestDecoder {
    public static final String PLAYER_ID_REQUIREMENT =
            "a string of 1 to " + HostLimits.MAX_PLAYER_ID_BYTES + " bytes of UTF-8 without control characters";

    public static final String ALLOWED_PLAYERS = "allowed_players";
    public static final String PUBLISH = "publish";
    private static final String OTHER_ROOMS = "other_rooms";
    public static final List<String> QUESTION_FIELDS = List.of(
            "prompt",
            "answer_window_ms",
            "min_reaction_ms",
            ScoringDecoder.CORRECT_CHOICES,
            ScoringDecoder.GRADING,
            ScoringDecoder.POINTS,
            ScoringDecoder.REVEAL,
            "close_after",
            "excluded_players",
            ALLOWED_PLAYERS);
    private static final List<String> ROOM_QUESTION_FIELDS =
            Stream.concat(QUESTION_FIELDS.stream(), Stream.of(PUBLISH)).toList();

    public static final String NAME_REQUIREMENT =
            "a string of 1 to " + HostLimits.MAX_NAME_BYTES + " bytes of UTF-8 without control characters";
    private static final long MICROS_PER_MILLI = 1_000;

    private RequestDecoder() {}

    /** A validated room creation. {@code bodyHash} identifies a retry of {@code idempotencyKey}. */
    public record NewRoom(
            RoomSettings settings,
            RoomMetadata metadata,
            int expectedPlayerCount,
            @Nullable String primaryZone,
            @Nullable String idempotencyKey,
            String bodyHash) {}

    /** {@code publish} is null by default. {@code otherQuestions} are those that other requests open with the same body. */
    public record BulkOpening(
            List<QuestionId> questions,
            QuestionSettings settings,
            Map<String, Allowlist> allowlists,
            @Nullable Publication publish,
            List<QuestionId> otherQuestions) {}

    public static NewRoom decodeRoom(byte[] body, int defaultRetentionSeconds) {
        JsonFields fields = JsonFields.parseBody(
                body,
                List.of(
                        "min_allowance_ms",
                        "max_link_delay_ms",
                        "name",
                        "retention_s",
                        "idempotency_key",
                        "primary_zone",
                        "expected_players"));
        return new NewRoom(
                decodeRoomSettings(fields),
                decodeMetadata(fields, defaultRetentionSeconds),
                fields.getInteger("expected_players", 0, 1, HostLimits.MAX_EXPECTED_PLAYER_COUNT),
                fields.findString("primary_zone", HostLimits::isValidName, NAME_REQUIREMENT),
                fields.findString("idempotency_key", HostLimits::isValidName, NAME_REQUIREMENT),
                CanonicalJson.computeHash(fields.getJson()));
    }

    public static RoomMetadata decodeMetadata(JsonFields fields, int defaultRetentionSeconds) {
        return new RoomMetadata(
                fields.findString("name", HostLimits::isValidName, NAME_REQUIREMENT),
                fields.getInteger(
                        "retention_s",
                        defaultRetentionSeconds,
                        HostLimits.MIN_RETENTION_S,
                        HostLimits.MAX_RETENTION_S));
    }

    /** Also accepts text that no room has as its ID, which then gets {@code room_not_found}. */
    public static boolean isValidRoomId(String roomId) {
        return HostLimits.isValidName(roomId) && RoomIds.isVisible(roomId);
    }

    /** Returns null if the field {@code publish} is absent. */
    static @Nullable Publication decodePublication(JsonFields fields, Publication... accepted) {
        return decodeConstant(fields, PUBLISH, List.of(accepted));
    }

    /** Returns the element of {@code accepted} whose public name is the field's value, or null if the field is absent. */
    static <E extends Enum<E>> @Nullable E decodeConstant(JsonFields fields, String fieldName, List<E> accepted) {
        List<String> names = accepted.stream().map(Responses::getPublicName).toList();
        String name = fields.findString(fieldName, names::contains, "\"" + String.join("\" or \"", names) + "\"");
        return name == null ? null : accepted.get(names.indexOf(name));
    }

    public static boolean decodeOnRelease(JsonFields fields) {
        return decodePublication(fields, Publication.IMMEDIATELY, Publication.ON_RELEASE) == Publication.ON_RELEASE;
    }

    public static List<QuestionId> decodeQuestionIds(JsonFields fields, String name, int maxCount) {
        return fields.requireObjects(name, maxCount, List.of("room_id", "question")).stream()
                .map(RequestDecoder::decodeQuestionId)
                .toList();
    }

    public static String decodeReason(byte[] body) {
        return decodeReason(JsonFields.parseBody(body, List.of("reason")));
    }

    static String decodeReason(JsonFields fields) {
        return fields.requireString(
                "reason",
                HostLimits::isValidReason,
                "a string of at most " + HostLimits.MAX_REASON_BYTES + " bytes of UTF-8 that is not blank");
    }

    public static BulkOpening decodeBulkOpening(byte[] body) {
        JsonFields fields = JsonFields.parseBody(body, List.of("rooms", "body", PUBLISH, OTHER_ROOMS));
        Set<String> roomIds = new HashSet<>();
        List<QuestionId> questions = new ArrayList<>();
        Map<String, List<String>> allowedByRoom = new HashMap<>();
        for (JsonFields room : fields.requireObjects(
                "rooms", HostLimits.MAX_BULK_ROOM_COUNT, List.of("room_id", "question", ALLOWED_PLAYERS))) {
            QuestionId id = decodeQuestionId(room);
            String roomId = id.roomId();
            if (!roomIds.add(roomId)) {
                throw ApiException.createFieldError("rooms[" + questions.size() + "].room_id", "given once", roomId);
            }
            questions.add(id);
            if (room.isPresent(ALLOWED_PLAYERS)) {
                allowedByRoom.put(roomId, decodeAllowedPlayers(room));
            }
        }
        JsonFields question = fields.requireObject("body", QUESTION_FIELDS);
        long byteCount = (long) questions.size() * question.getJson().getBytes(UTF_8).length;
        if (byteCount > HostLimits.MAX_BULK_BYTES) {
            throw new ApiException(
                    ErrorCode.TOO_LARGE,
                    "the number of rooms times the size of body must be at most " + HostLimits.MAX_BULK_BYTES
                            + " bytes, got " + byteCount);
        }
        QuestionSettings base = decodeWithoutAllowlist(question);
        Map<String, Allowlist> allowlists = new HashMap<>();
        allowedByRoom.forEach(
                (roomId, playerIds) -> allowlists.put(roomId, Allowlist.create(playerIds, base.bodyHash())));
        Publication publish = decodePublication(fields, Publication.values());
        List<QuestionId> otherQuestions = fields.isPresent(OTHER_ROOMS)
                ? decodeQuestionIds(fields, OTHER_ROOMS, HostLimits.MAX_BULK_ROOM_COUNT)
                : List.of();
        QuestionSettings settings = addAllowlist(base, question);
        return new BulkOpening(
                questions,
                publish == Publication.ON_RELEASE ? settings.withWithholding(Withholding.UNTIL_RELEASE) : settings,
                allowlists,
                publish,
                otherQuestions);
    }

    private static QuestionId decodeQuestionId(JsonFields room) {
        return new QuestionId(
                room.requireString("room_id", RequestDecoder::isValidRoomId, "a room ID"),
                room.requireInteger("question", 1, Integer.MAX_VALUE));
    }

    public static RoomSettings decodeRoomSettings(JsonFields fields) {
        int maxLinkDelayMs = fields.getInteger(
                "max_link_delay_ms", HostLimits.DEFAULT_MAX_LINK_DELAY_MS, 0, HostLimits.MAX_LINK_DELAY_MS);
        int minAllowanceMs = fields.getInteger(
                "min_allowance_ms", HostLimits.DEFAULT_MIN_ALLOWANCE_MS, 0, HostLimits.MAX_LINK_DELAY_MS);
        if (minAllowanceMs > maxLinkDelayMs) {
            throw ApiException.createFieldError(
                    "min_allowance_ms",
                    "at most max_link_delay_ms=" + maxLinkDelayMs,
                    minAllowanceMs + (fields.isPresent("min_allowance_ms") ? "" : " by default"));
        }
        return new RoomSettings(minAllowanceMs * MICROS_PER_MILLI, maxLinkDelayMs * MICROS_PER_MILLI);
    }

    public static TokenRequest decodeTokenRequest(byte[] body) {
        JsonFields fields = JsonFields.parseBody(body, List.of("player_ids", "lifetime_s", "role"));
        return new TokenRequest(
                fields.requireStrings(
                        "player_ids",
                        HostLimits.MAX_TOKEN_COUNT,
                        PlayerIdentity::isValidSubject,
                        PLAYER_ID_REQUIREMENT
                                + ", in which no part between slashes is \".\" or \"..\", which a URL cannot hold"),
                fields.getInteger(
                        "lifetime_s", HostLimits.DEFAULT_TOKEN_LIFETIME_S, 1, HostLimits.MAX_TOKEN_LIFETIME_S),
                fields.findString(
                        "role",
                        List.of(TokenRequest.PLAYER, TokenRequest.SPECTATOR)::contains,
                        "\"player\" or \"spectator\""));
    }

    public static QuestionSettings decodeQuestion(byte[] body) {
        JsonFields fields = JsonFields.parseBody(body, ROOM_QUESTION_FIELDS);
        QuestionSettings settings = decodeQuestion(fields);
        return decodeOnRelease(fields) ? settings.withWithholding(Withholding.UNTIL_RELEASE) : settings;
    }

    /** {@code fields} must have been parsed with at least {@link #QUESTION_FIELDS}. */
    public static QuestionSettings decodeQuestion(JsonFields fields) {
        return addAllowlist(decodeWithoutAllowlist(fields), fields);
    }

    private static QuestionSettings addAllowlist(QuestionSettings base, JsonFields fields) {
        return fields.isPresent(ALLOWED_PLAYERS)
                ? base.withAllowlist(Allowlist.create(decodeAllowedPlayers(fields), base.bodyHash()))
                : base;
    }

    /** Unlike in other fields, an empty list is not an absent one: it allows nobody. */
    private static List<String> decodeAllowedPlayers(JsonFields fields) {
        return fields.requireStrings(
                ALLOWED_PLAYERS,
                HostLimits.MAX_ALLOWED_PLAYER_COUNT,
                HostLimits::isValidPlayerId,
                PLAYER_ID_REQUIREMENT);
    }

    private static QuestionSettings decodeWithoutAllowlist(JsonFields fields) {
        String prompt = fields.requireSource("prompt");
        int promptByteCount = prompt.getBytes(UTF_8).length;
        if (promptByteCount > HostLimits.MAX_PROMPT_BYTES) {
            throw new ApiException(
                    ErrorCode.TOO_LARGE,
                    "prompt must be at most " + HostLimits.MAX_PROMPT_BYTES + " bytes of JSON, got " + promptByteCount);
        }
        int windowMs = fields.getInteger(
                "answer_window_ms",
                HostLimits.DEFAULT_ANSWER_WINDOW_MS,
                HostLimits.MIN_ANSWER_WINDOW_MS,
                HostLimits.MAX_ANSWER_WINDOW_MS);
        int minReactionMs = fields.getInteger(
                "min_reaction_ms", HostLimits.DEFAULT_MIN_REACTION_MS, 0, HostLimits.MAX_ANSWER_WINDOW_MS);
        if (minReactionMs > windowMs) {
            throw ApiException.createFieldError(
                    "min_reaction_ms", "at most answer_window_ms=" + windowMs, Integer.toString(minReactionMs));
        }
        List<String> correctChoices = ScoringDecoder.decodeCorrectChoices(fields);
        Scoring scoring = ScoringDecoder.decodeScoring(fields, correctChoices);
        List<String> excludedPlayers = fields.getStrings(
                "excluded_players",
                HostLimits.MAX_EXCLUDED_PLAYER_COUNT,
                HostLimits::isValidPlayerId,
                PLAYER_ID_REQUIREMENT);
        return new QuestionSettings(
                        prompt,
                        windowMs * MICROS_PER_MILLI,
                        minReactionMs * MICROS_PER_MILLI,
                        correctChoices.isEmpty() && scoring.grading() != Grading.HOST ? null : correctChoices,
                        decodeCloseAfter(fields.findObject("close_after", List.of("answer_count", "trailing_ms"))),
                        excludedPlayers,
                        CanonicalJson.computeHash(fields.getJson(), ALLOWED_PLAYERS))
                .withScoring(scoring);
    }

    private static QuestionSettings.@Nullable CloseAfter decodeCloseAfter(@Nullable JsonFields fields) {
        return fields == null
                ? null
                : new QuestionSettings.CloseAfter(
                        fields.requireInteger("answer_count", 1, Integer.MAX_VALUE),
                        fields.requireInteger("trailing_ms", 0, HostLimits.MAX_ANSWER_WINDOW_MS) * MICROS_PER_MILLI);
    }
}
