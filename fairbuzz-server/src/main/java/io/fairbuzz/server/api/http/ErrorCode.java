package io.fairbuzz.server.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;

/** The kinds of problem document. The lowercase name is the public {@code code}. */
public enum ErrorCode {
    INVALID_REQUEST(400),
    INVALID_JSON(400),
    INVALID_FIELD(400),
    INVALID_NAME(400),
    UNAUTHORIZED(401),
    READ_ONLY_KEY(403),
    MISSING_SCOPE(403),
    OUTSIDE_NAMESPACE(403),
    PLAYER_BANNED(403),
    ROUTE_NOT_FOUND(404),
    ROOM_NOT_FOUND(404),
    SHOW_NOT_FOUND(404),
    QUESTION_NOT_FOUND(404),
    PLAYER_NOT_FOUND(404),
    JOIN_CODE_NOT_FOUND(404),
    FEED_NOT_FOUND(404),
    NODE_NOT_FOUND(404),
    KEY_NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    BODY_DIFFERS(409),
    PREVIOUS_QUESTION_OPEN(409),
    QUESTION_OUT_OF_ORDER(409),
    ROOM_READ_ONLY(409),
    ROOM_CLOSED(409),
    ROOM_LOCKED(409),
    ROOM_FULL(409),
    NAME_TAKEN(409),
    SHOW_CLOSED(409),
    SHOW_QUESTION(409),
    SHOW_HAS_ROOMS(409),
    RULING_UNRELEASED(409),
    QUESTION_OPEN(409),
    TOO_MANY_JUDGEMENTS(409),
    REGRADE_CONFLICT(409),
    STANDINGS_CHANGED(409),
    DRAIN_REFUSED(409),
    CHECKPOINT_LOST(409),
    IMPORT_REFUSED(409),
    STALE_FENCING_TOKEN(409),
    UPGRADE_INCOMPLETE(409),
    ROOM_DELETED(410),
    SHOW_DELETED(410),
    RANKING_INCOMPLETE(410),
    /** Neither 404, which would deny that the ruling was made, nor 503, which would invite endless retries. */
    NOT_IN_BACKUP(410),
    TOO_LARGE(413),
    OVERLOADED(429),
    INTERNAL_ERROR(500),
    RESTORE_INCOMPLETE(503),
    RULING_WITHHELD(503),
    /** The cluster cannot tell whether the data exists on a disk that it lacks. */
    DATA_MAY_BE_LOST(503),
    UNAVAILABLE(503);

    private final int statusCode;

    ErrorCode(int statusCode) {
        this.statusCode = statusCode;
    }

    HttpResponseStatus getStatus() {
        return HttpResponseStatus.valueOf(statusCode);
    }
}
