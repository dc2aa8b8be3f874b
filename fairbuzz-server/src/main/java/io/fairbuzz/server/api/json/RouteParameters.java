package io.fairbuzz.server.api.json;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.auth.ApiKey;
import java.util.Objects;
import java.util.regex.Pattern;

/** The paths and parameters that several routes share. Invalid input throws {@link ApiException}. */
public final class RouteParameters {
    public static final String ROOM_PATH = "/v1/rooms/{room_id}";
    public static final String QUESTION_PATH = ROOM_PATH + "/questions/{question}";
    public static final String SHOW_PATH = "/v1/shows/{show_id}";
    public static final String SHOW_QUESTION_PATH = SHOW_PATH + "/questions/{question}";

    private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,18}");

    private RouteParameters() {}

    public static String getRoomId(ApiRequest request) {
        return request.getPathParameter("room_id");
    }

    public static String parseShowId(ApiRequest request) {
        String showId = request.getPathParameter("show_id");
        if (!RoomIds.isShow(showId)) {
            throw new ApiException(
                    ErrorCode.SHOW_NOT_FOUND, "show_id=" + ApiException.truncateValue(showId) + " does not exist");
        }
        return showId;
    }

    public static String parsePlayerId(ApiRequest request) {
        String playerId = request.getPathParameter("player_id");
        if (!HostLimits.isValidPlayerId(playerId)) {
            throw ApiException.createFieldError("player_id", RequestDecoder.PLAYER_ID_REQUIREMENT, playerId);
        }
        return playerId;
    }

    public static int parseQuestion(ApiRequest request) {
        return parseQuestion(request, ErrorCode.QUESTION_NOT_FOUND);
    }

    /** An integer that no question can have is rejected with {@code outOfRangeCode}, like any other wrong number. */
    public static int parseQuestion(ApiRequest request, ErrorCode outOfRangeCode) {
        String text = request.getPathParameter("question");
        boolean isInteger = INTEGER.matcher(text).matches();
        long question = isInteger ? Long.parseLong(text) : 0;
        if (question < 1 || question > Integer.MAX_VALUE) {
            throw new ApiException(
                    isInteger ? outOfRangeCode : ErrorCode.INVALID_FIELD,
                    "question must be an integer from 1 to " + Integer.MAX_VALUE + ", got "
                            + ApiException.truncateValue(text));
        }
        return (int) question;
    }

    public static int parseListLimit(ApiRequest request) {
        return (int)
                request.getQueryInteger("limit", HostLimits.DEFAULT_LIST_PAGE_SIZE, 1, HostLimits.MAX_LIST_PAGE_SIZE);
    }

    /** Returns 0 for the first page. */
    public static int parseIntegerCursor(ApiRequest request) {
        return (int) request.getQueryInteger("after", 0, 0, Integer.MAX_VALUE);
    }

    /** Returns the ID after which {@code shard} lists its rooms or shows. The key's own come first; {@code prefix} is their first letter. */
    public static String selectListStart(ApiKey key, char prefix, int shard, String cursor) {
        if (shard == RoomIds.parseShard(cursor)) {
            return cursor;
        }
        return key.namespace() == null ? "" : RoomIds.createLowerBound(prefix, shard, key.namespace());
    }

    /** Returns an empty string for the first page. */
    public static String getTextCursor(ApiRequest request) {
        return Objects.requireNonNullElse(request.findQueryParameter("after"), "");
    }
}
