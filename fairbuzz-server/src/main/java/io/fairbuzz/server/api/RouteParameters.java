package io.fairbuzz.server.api;

import io.fairbuzz.protocol.host.HostLimits;
import java.util.Objects;
import java.util.regex.Pattern;

/** The paths and parameters that several routes share. Invalid input throws {@link ApiException}. */
final class RouteParameters {
    static final String ROOM_PATH = "/v1/rooms/{room_id}";
    static final String QUESTION_PATH = ROOM_PATH + "/questions/{question}";

    private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,18}");

    private RouteParameters() {}

    static String getRoomId(ApiRequest request) {
        return request.getPathParameter("room_id");
    }

    static String parsePlayerId(ApiRequest request) {
        String playerId = request.getPathParameter("player_id");
        if (!HostLimits.isValidPlayerId(playerId)) {
            throw ApiException.createFieldError("player_id", RequestDecoder.PLAYER_ID_REQUIREMENT, playerId);
        }
        return playerId;
    }

    static int parseQuestion(ApiRequest request) {
        return parseQuestion(request, ErrorCode.QUESTION_NOT_FOUND);
    }

    /** An integer that no question can have is rejected with {@code outOfRangeCode}, like any other wrong number. */
    static int parseQuestion(ApiRequest request, ErrorCode outOfRangeCode) {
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

    static int parseListLimit(ApiRequest request) {
        return (int)
                request.getQueryInteger("limit", HostLimits.DEFAULT_LIST_PAGE_SIZE, 1, HostLimits.MAX_LIST_PAGE_SIZE);
    }

    /** Returns 0 for the first page. */
    static int parseIntegerCursor(ApiRequest request) {
        return (int) request.getQueryInteger("after", 0, 0, Integer.MAX_VALUE);
    }

    /** Returns an empty string for the first page. */
    static String getTextCursor(ApiRequest request) {
        return Objects.requireNonNullElse(request.findQueryParameter("after"), "");
    }
}
