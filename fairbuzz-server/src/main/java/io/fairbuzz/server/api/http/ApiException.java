package io.fairbuzz.server.api.http;

import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Problem;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/** A rejected request. It is an expected outcome, so it has no stack trace. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_QUOTED_CODE_POINTS = 80;

    private final ErrorCode code;
    private final String detail;
    private final transient HttpHeaders headers = new DefaultHttpHeaders();
    private @Nullable String resumeCursor;

    public ApiException(ErrorCode code, String detail) {
        super(detail, null, false, false);
        this.code = code;
        this.detail = detail;
    }

    public static ApiException createFieldError(String field, String requirement, String value) {
        return new ApiException(
                ErrorCode.INVALID_FIELD, field + " must be " + requirement + ", got " + truncateValue(value));
    }

    /** Limits how much of the request a problem document repeats. */
    public static String truncateValue(String value) {
        return value.codePointCount(0, value.length()) <= MAX_QUOTED_CODE_POINTS
                ? value
                : value.substring(0, value.offsetByCodePoints(0, MAX_QUOTED_CODE_POINTS)) + "...";
    }

    ApiException withHeader(CharSequence name, String value) {
        headers.set(name, value);
        return this;
    }

    public ApiException withResumeCursor(String cursor) {
        resumeCursor = cursor;
        return this;
    }

    public ErrorCode getCode() {
        return code;
    }

    public Problem toProblem() {
        HttpResponseStatus status = code.getStatus();
        return new Problem(
                "about:blank",
                status.reasonPhrase(),
                status.code(),
                Responses.getPublicName(code),
                detail,
                resumeCursor);
    }

    public FullHttpResponse toResponse() {
        FullHttpResponse response =
                Responses.createResponse(code.getStatus(), "application/problem+json", HostJson.encode(toProblem()));
        response.headers().add(headers);
        switch (code) {
            case UNAUTHORIZED -> response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
            case OVERLOADED, RESTORE_INCOMPLETE, UNAVAILABLE ->
                response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
            default -> {}
        }
        return response;
    }
}
