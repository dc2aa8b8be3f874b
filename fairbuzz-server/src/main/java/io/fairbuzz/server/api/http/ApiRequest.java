package io.fairbuzz.server.api.http;

import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.server.auth.ApiKey;
import io.fairbuzz.server.auth.Scope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An authorized request with decoded parameters. {@code key} is null for a public route. {@code namedRoomIds} collects the arguments of {@link #requireRooms} for the {@link AuditLog}. */
@SuppressWarnings("ArrayRecordComponent")
public // Never compared as a record.
record ApiRequest(
        Route route,
        @Nullable ApiKey key,
        Map<String, String> pathParameters,
        Map<String, List<String>> queryParameters,
        ContentNegotiation negotiation,
        byte[] body,
        List<String> namedRoomIds) {
    private static final Pattern NON_NEGATIVE_INTEGER = Pattern.compile("[0-9]{1,18}");
    private static final Pattern SHARD_ID = Pattern.compile("0|[1-9][0-9]{0,8}");

    public ApiRequest(
            Route route,
            @Nullable ApiKey key,
            Map<String, String> pathParameters,
            Map<String, List<String>> queryParameters,
            ContentNegotiation negotiation,
            byte[] body) {
        this(
                route,
                key,
                pathParameters,
                queryParameters,
                negotiation,
                body,
                Collections.synchronizedList(new ArrayList<>()));
    }

    ApiRequest withBody(byte[] newBody) {
        return new ApiRequest(route, key, pathParameters, queryParameters, negotiation, newBody, namedRoomIds);
    }

    public boolean hasReadOnlyKey() {
        return getKey().isReadOnly();
    }

    public void requireScope(Scope scope) {
        if (!getKey().hasScope(scope)) {
            throw new ApiException(
                    hasReadOnlyKey() && scope.isWrite() ? ErrorCode.READ_ONLY_KEY : ErrorCode.MISSING_SCOPE,
                    "this route needs scope=" + scope.getPublicName() + ", which key id=" + getKey().id() + " lacks");
        }
    }

    public ApiKey getKey() {
        return Objects.requireNonNull(key, "a public route has no key");
    }

    /** Refuses the whole request if a room or show is outside the key's namespace. That depends on the IDs alone, and so reveals nothing. */
    public void requireRooms(Collection<String> roomIds) {
        namedRoomIds.addAll(roomIds);
        for (String roomId : roomIds) {
            if (!getKey().coversRoom(roomId)) {
                throw new ApiException(
                        ErrorCode.OUTSIDE_NAMESPACE,
                        "key id=" + getKey().id() + " is limited to namespace=" + getKey().namespace()
                                + ", which does not include " + ApiException.truncateValue(roomId));
            }
        }
    }

    /** Returns the {@code idempotencyKey} of a creation as it is claimed. No valid one has a control character, so namespaces share none. */
    public String qualifyIdempotencyKey(String idempotencyKey) {
        String namespace = getKey().namespace();
        return namespace == null ? idempotencyKey : namespace + "\t" + idempotencyKey;
    }

    public String getPathParameter(String name) {
        return Objects.requireNonNull(pathParameters.get(name), name);
    }

    public @Nullable String findQueryParameter(String name) {
        List<String> values = queryParameters.get(name);
        if (values != null && values.size() > 1) {
            throw ApiException.createFieldError(name, "given once", values.toString());
        }
        return values == null ? null : values.getFirst();
    }

    public long getQueryInteger(String name, long defaultValue, long minimum, long maximum) {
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
    public int parseShardId(String name) {
        String text = getPathParameter(name);
        return SHARD_ID.matcher(text).matches() ? Integer.parseInt(text) : -1;
    }

    public int getWaitMs() {
        return (int) getQueryInteger("wait_ms", 0, 0, HostLimits.MAX_WAIT_MS);
    }

    public int getPageLimit(int defaultLimit) {
        return (int) getQueryInteger("limit", defaultLimit, 1, HostLimits.MAX_PAGE_SIZE);
    }
}
