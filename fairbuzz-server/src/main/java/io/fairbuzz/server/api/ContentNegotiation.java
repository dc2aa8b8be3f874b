package io.fairbuzz.server.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.regex.Pattern;

/**
 * The request headers that select a static file's response.
 *
 * @param cachedEntityTags the start of {@code If-None-Match}, so that a pending request retains no large header
 */
record ContentNegotiation(boolean acceptsGzip, String cachedEntityTags) {
    private static final int MAX_ENTITY_TAGS_LENGTH = 128;
    private static final Pattern ACCEPTED_GZIP = Pattern.compile("\\bgzip(?! *; *q=0(?![.0-9]*[1-9]))");

    static ContentNegotiation parseHeaders(HttpHeaders headers) {
        String entityTags = headers.get(HttpHeaderNames.IF_NONE_MATCH, "");
        return new ContentNegotiation(
                ACCEPTED_GZIP
                        .matcher(headers.get(HttpHeaderNames.ACCEPT_ENCODING, ""))
                        .find(),
                entityTags.substring(0, Math.min(entityTags.length(), MAX_ENTITY_TAGS_LENGTH)));
    }
}
