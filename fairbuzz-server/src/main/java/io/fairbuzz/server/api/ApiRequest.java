package io.fairbuzz.server.api;

import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.server.auth.Access;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An authorized request with decoded parameters. */
@SuppressWarnings("ArrayRecordComponent") // Never compared as a record.
record ApiRequest(
        Route route,
        Access granted,
        Map<String, String> pathParameters,
        Map<String, List<String>> queryParameters,
        ContentNegotiation negotiation,
        byte[] body) {
    private static final Pattern NON_NEGATIVE_INTEGER = Pattern.compile("[0-9]{1,18}");
    private static final Pattern SHARD_ID = Pattern.compile("0|[1-9][0-9]{0,8}");

    ApiRequest withBody(byte[] newBody) {
        return new ApiRequest(route, granted, pathParameters, queryParameters, negotiation, newBody);
    }

    boolean hasReadOnlyKey() {
        return !granted.includes(Access.WRITE);
    }

    String getPathParameter(String name) {
        return Objects.requireNonNull(pathParameters.get(name), name);
    }

    @Nullable
    String findQueryParameter(String name) {
        List<String> values = queryParameters.get(name);
        if (values != null && values.size() > 1) {
            throw ApiException.createFieldError(name, "given once", values.toString());
        }
        return values == null ? null : values.getFirst();
    }

    long getQueryInteger(String name, long defaultValue, long minimum, long maximum) {
        String text = findQueryParameter(name);
        if (text == null) {
            return defaultValue;
        }
        long value = NON_NEGATIVE_INTEGER.matcher(text).matches() ? Long.parseLong(text) : Long.MIN_VALUE;
        if (value < minimum || value > maximum) {
            throw ApiException.createFieldError(name, "an integer from " + minimum + " to " + maximum, text);
        }
        return value;
    }

    /** Returns -1 if the path parameter {@code name} is not a shard ID. */
    int parseShardId(String name) {
        String text = getPathParameter(name);
        return SHARD_ID.matcher(text).matches() ? Integer.parseInt(text) : -1;
    }

    int getWaitMs() {
        return (int) getQueryInteger("wait_ms", 0, 0, HostLimits.MAX_WAIT_MS);
    }

    int getPageLimit(int defaultLimit) {
        return (int) getQueryInteger("limit", defaultLimit, 1, HostLimits.MAX_PAGE_SIZE);
    }
}
