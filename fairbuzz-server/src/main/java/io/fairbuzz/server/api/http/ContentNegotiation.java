package io.fairbuzz.server.api.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The request headers that select a static file's response.
 *
 * @param cachedEntityTags the start of {@code If-None-Match}, so that a pending request retains no large header
 */
public record ContentNegotiation(boolean acceptsGzip, String cachedEntityTags) {
    private static final int MAX_ENTITY_TAGS_LENGTH = 128;
    private static final Pattern GZIP_CODING = compileCodingPattern("(?:x-)?gzip");
    private static final Pattern ANY_CODING = compileCodingPattern("\\*");

    public static ContentNegotiation parseHeaders(HttpHeaders headers) {
        String entityTags = String.join(",", headers.getAll(HttpHeaderNames.IF_NONE_MATCH));
        return new ContentNegotiation(
                isGzipAccepted(String.join(",", headers.getAll(HttpHeaderNames.ACCEPT_ENCODING))),
                entityTags.substring(0, Math.min(entityTags.length(), MAX_ENTITY_TAGS_LENGTH)));
    }

    /** Uses the weak comparison of RFC 9110, section 13.1.2, which ignores {@code W/}. */
    public boolean isCached(String entityTag) {
        return cachedEntityTags.equals("*") || cachedEntityTags.contains(entityTag.substring(entityTag.indexOf('"')));
    }

    /** Follows RFC 9110, section 12.5.3: {@code *} applies unless gzip is listed, and a weight of 0 refuses it. */
    private static boolean isGzipAccepted(String codings) {
        for (Pattern pattern : List.of(GZIP_CODING, ANY_CODING)) {
            Matcher coding = pattern.matcher(codings);
            if (coding.find()) {
                return coding.group("zeroWeight") == null;
            }
        }
        return false;
    }

    private static Pattern compileCodingPattern(String name) {
        return Pattern.compile(
                "(?:^|,)\\s*+" + name + "\\s*+(?=[,;]|$)(?<zeroWeight>;\\s*+q=0(?![.0]*+[1-9]))?",
                Pattern.CASE_INSENSITIVE);
    }
}
