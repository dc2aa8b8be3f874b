package io.fairbuzz.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.model.Allowlist;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.Publication;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.server.auth.PlayerIdentity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates request bodies. Every method throws {@link ApiException}, and nothing else, for invalid input. */
final class RequestDecoder {
    static final String PLAYER_ID_REQUIREMENT =
            "a string of 1 to " + HostLimits.MAX_PLAYER_ID_BYTES + " bytes of UTF-8 without control characters";

    private static final String ALLOWED_PLAYERS = "allowed_players";
    private static final String OTHER_ROOMS = "other_rooms";
    static final List<String> QUESTION_FIELDS = List.of(
            "prompt",
            "answer_window_ms",
            "min_reaction_ms",
            "correct_choices",
            "close_after",
            "excluded_players",
            ALLOWED_PLAYERS);

    static final String NAME_REQUIREMENT =
            "a string of 1 to " + HostLimits.MAX_NAME_BYTES + " bytes of UTF-8 without control characters";
    private static final long MICROS_PER_MILLI = 1_000;

    private RequestDecoder() {}

    /** A validated room creation. {@code bodyHash} identifies a retry of {@code idempotencyKey}. */
    record NewRoom(
            RoomSettings settings,
            RoomMetadata metadata,
            int expectedPlayerCount,
            @Nullable String idempotencyKey,
            String bodyHash) {}

    /** {@code publish} is null by default. {@code otherQuestions} are those that other requests open with the same body. */
    record BulkOpening(
            List<QuestionId> questions,
            QuestionSettings settings,
            Map<String, Allowlist> allowlists,
            @Nullable Publication publish,
            List<QuestionId> otherQuestions) {}

    static NewRoom decodeRoom(byte[] body, int defaultRetentionSeconds) {
        JsonFields fields = JsonFields.parseBody(
                body,
                List.of(
                        "min_allowance_ms",
                        "max_link_delay_ms",
                        "name",
                        "retention_s",
                        "idempotency_key",
                        "expected_players"));
        return new NewRoom(
                decodeRoomSettings(fields),
                new RoomMetadata(
                        fields.findString("name", HostLimits::isValidName, NAME_REQUIREMENT),
                        fields.getInteger(
                                "retention_s",
                                defaultRetentionSeconds,
                                HostLimits.MIN_RETENTION_S,
                                HostLimits.MAX_RETENTION_S)),
                fields.getInteger("expected_players", 0, 1, HostLimits.MAX_EXPECTED_PLAYER_COUNT),
                fields.findString("idempotency_key", HostLimits::isValidName, NAME_REQUIREMENT),
                CanonicalJson.computeHash(fields.getJson()));
    }

    static String decodeReason(byte[] body) {
        return JsonFields.parseBody(body, List.of("reason"))
                .requireString(
                        "reason",
                        HostLimits::isValidReason,
                        "a string of at most " + HostLimits.MAX_REASON_BYTES + " bytes of UTF-8 that is not blank");
    }

    static BulkOpening decodeBulkOpening(byte[] body) {
        JsonFields fields = JsonFields.parseBody(body, List.of("rooms", "body", "publish", OTHER_ROOMS));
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
        String publish = fields.findString(
                "publish", List.of("after_window", "immediately")::contains, "\"after_window\" or \"immediately\"");
        List<QuestionId> otherQuestions = fields.isPresent(OTHER_ROOMS)
                ? fields
                        .requireObjects(OTHER_ROOMS, HostLimits.MAX_BULK_ROOM_COUNT, List.of("room_id", "question"))
                        .stream()
                        .map(RequestDecoder::decodeQuestionId)
                        .toList()
                : List.of();
        return new BulkOpening(
                questions,
                addAllowlist(base, question),
                allowlists,
                publish == null ? null : Publication.valueOf(publish.toUpperCase(Locale.ROOT)),
                otherQuestions);
    }

    private static QuestionId decodeQuestionId(JsonFields room) {
        return new QuestionId(
                room.requireString("room_id", HostLimits::isValidName, "a room ID"),
                room.requireInteger("question", 1, Integer.MAX_VALUE));
    }

    private static RoomSettings decodeRoomSettings(JsonFields fields) {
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

    static TokenRequest decodeTokenRequest(byte[] body) {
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

    static QuestionSettings decodeQuestion(byte[] body) {
        return decodeQuestion(JsonFields.parseBody(body, QUESTION_FIELDS));
    }

    /** {@code fields} must have been parsed with {@link #QUESTION_FIELDS}. */
    static QuestionSettings decodeQuestion(JsonFields fields) {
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
        List<String> correctChoices = fields.getStrings(
                "correct_choices",
                HostLimits.MAX_CORRECT_CHOICE_COUNT,
                HostLimits::isValidChoice,
                "a string of at most " + HostLimits.MAX_CHOICE_BYTES + " bytes of UTF-8");
        List<String> excludedPlayers = fields.getStrings(
                "excluded_players",
                HostLimits.MAX_EXCLUDED_PLAYER_COUNT,
                HostLimits::isValidPlayerId,
                PLAYER_ID_REQUIREMENT);
        return new QuestionSettings(
                prompt,
                windowMs * MICROS_PER_MILLI,
                minReactionMs * MICROS_PER_MILLI,
                correctChoices.isEmpty() ? null : correctChoices,
                decodeCloseAfter(fields.findObject("close_after", List.of("answer_count", "trailing_ms"))),
                excludedPlayers,
                CanonicalJson.computeHash(fields.getJson(), ALLOWED_PLAYERS));
    }

    private static QuestionSettings.@Nullable CloseAfter decodeCloseAfter(@Nullable JsonFields fields) {
        return fields == null
                ? null
                : new QuestionSettings.CloseAfter(
                        fields.requireInteger("answer_count", 1, Integer.MAX_VALUE),
                        fields.requireInteger("trailing_ms", 0, HostLimits.MAX_ANSWER_WINDOW_MS) * MICROS_PER_MILLI);
    }
}
