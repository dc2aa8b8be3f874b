package io.fairbuzz.server.api.show;

import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.Withholding;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.show.ShowLimits;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.json.CanonicalJson;
import io.fairbuzz.server.api.json.JsonFields;
import io.fairbuzz.server.api.json.RequestDecoder;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Validates the request bodies of shows. Every method throws {@link ApiException}, and nothing else, for invalid input. */
public final class ShowDecoder {
    private static final String ROOM_IDS = "room_ids";
    private static final String EXPECTED_PLAYERS = "expected_players";
    private static final String OPEN_AT = "open_at";
    private static final String SURVIVORS_OF = "survivors_of";
    private static final String EXTRA_PLAYERS = "extra_players";
    private static final List<String> ROOM_SETTINGS = List.of("min_allowance_ms", "max_link_delay_ms");
    private static final List<String> SHOW_FIELDS = Stream.concat(
                    Stream.of(ROOM_IDS, EXPECTED_PLAYERS, "name", "retention_s", "idempotency_key"),
                    ROOM_SETTINGS.stream())
            .toList();
    private static final List<String> QUESTION_FIELDS = Stream.concat(
                    RequestDecoder.QUESTION_FIELDS.stream(),
                    Stream.of(RequestDecoder.PUBLISH, OPEN_AT, SURVIVORS_OF, EXTRA_PLAYERS))
            .toList();

    /** An earlier time is rather an unset value than a schedule, and would open the question at once. */
    private static final int MIN_YEAR = 2000;

    private static final int MAX_YEAR = 9999;

    private ShowDecoder() {}

    public static ShowCreator.NewShow decodeShow(byte[] body, int defaultRetentionSeconds) {
        JsonFields fields = JsonFields.parseBody(body, SHOW_FIELDS);
        List<String> roomIds =
                fields.getStrings(ROOM_IDS, ShowLimits.MAX_ROOM_COUNT, RequestDecoder::isValidRoomId, "a room ID");
        int expectedPlayerCount = fields.getInteger(EXPECTED_PLAYERS, 0, 1, ShowLimits.MAX_EXPECTED_PLAYER_COUNT);
        if (roomIds.isEmpty() == (expectedPlayerCount == 0)) {
            throw new ApiException(
                    ErrorCode.INVALID_FIELD,
                    "a show needs either room_ids with at least one room, or expected_players, but not both");
        }
        Set<String> distinctIds = new HashSet<>();
        for (String roomId : roomIds) {
            if (!distinctIds.add(roomId)) {
                throw ApiException.createFieldError(ROOM_IDS + "[" + distinctIds.size() + "]", "given once", roomId);
            }
        }
        for (String name : ROOM_SETTINGS) {
            if (!roomIds.isEmpty() && fields.isPresent(name)) {
                throw new ApiException(
                        ErrorCode.INVALID_FIELD,
                        name + " requires expected_players, because existing rooms keep their own settings");
            }
        }
        return new ShowCreator.NewShow(
                roomIds,
                expectedPlayerCount,
                RequestDecoder.decodeRoomSettings(fields),
                RequestDecoder.decodeMetadata(fields, defaultRetentionSeconds),
                fields.findString("idempotency_key", HostLimits::isValidName, RequestDecoder.NAME_REQUIREMENT),
                CanonicalJson.computeHash(fields.getJson()));
    }

    public static QuestionSettings decodeQuestion(byte[] body, String showId, int question) {
        JsonFields fields = JsonFields.parseBody(body, QUESTION_FIELDS);
        QuestionSettings settings = RequestDecoder.decodeQuestion(fields);
        int qualifyingQuestion = fields.getInteger(SURVIVORS_OF, 0, 1, Integer.MAX_VALUE);
        List<String> extraPlayers = fields.getStrings(
                EXTRA_PLAYERS,
                ShowLimits.MAX_EXTRA_PLAYER_COUNT,
                HostLimits::isValidPlayerId,
                RequestDecoder.PLAYER_ID_REQUIREMENT);
        if (qualifyingQuestion >= question) {
            throw ApiException.createFieldError(
                    SURVIVORS_OF, "below question=" + question, Integer.toString(qualifyingQuestion));
        }
        if (qualifyingQuestion > 0) {
            if (fields.isPresent(RequestDecoder.ALLOWED_PLAYERS)) {
                throw new ApiException(
                        ErrorCode.INVALID_FIELD,
                        "allowed_players cannot be combined with survivors_of; list the exceptions in extra_players");
            }
            settings = settings.withPlayerLists(settings.excludedPlayers(), extraPlayers, settings.bodyHash());
        } else if (!extraPlayers.isEmpty()) {
            throw new ApiException(ErrorCode.INVALID_FIELD, "extra_players requires survivors_of");
        }
        String openAt = fields.findString(
                OPEN_AT,
                text -> parseEpochMillis(text) > 0,
                "an RFC 3339 time with an offset, such as \"2030-06-01T20:00:00Z\"");
        return settings.withWithholding(Withholding.createForShow(new ShowLink(
                showId,
                question,
                RequestDecoder.decodeOnRelease(fields),
                openAt == null ? 0 : parseEpochMillis(openAt),
                qualifyingQuestion)));
    }

    /** Returns 0 for invalid {@code text}. RFC 3339 permits a space between the date and the time. */
    private static long parseEpochMillis(String text) {
        try {
            OffsetDateTime time = OffsetDateTime.parse(text.replace(' ', 'T'));
            return time.getYear() < MIN_YEAR || time.getYear() > MAX_YEAR
                    ? 0
                    : time.toInstant().toEpochMilli();
        } catch (DateTimeParseException e) {
            return 0;
        }
    }
}
