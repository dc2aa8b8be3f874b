package io.fairbuzz.protocol.cluster;

import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The host and port of a URL. {@link URI#getHost} is null for names that container platforms assign and resolvers accept,
 * such as {@code quiz_n1} and {@code quiz.1.7f3a}.
 *
 * @param host a name, an IPv4 address or an IPv6 address in brackets
 * @param port -1 if the URL has none
 */
public record UrlAuthority(String host, int port) {
    private static final Pattern REGISTERED_NAME = Pattern.compile("([A-Za-z0-9._-]+)(?::([0-9]{1,5}))?");

    /** Returns null if {@code url} has no valid host. */
    public static @Nullable UrlAuthority tryParse(URI url) {
        if (url.getHost() != null) {
            return new UrlAuthority(url.getHost(), url.getPort());
        }
        Matcher matcher = REGISTERED_NAME.matcher(url.getRawAuthority() == null ? "" : url.getRawAuthority());
        return matcher.matches()
                ? new UrlAuthority(matcher.group(1), matcher.group(2) == null ? -1 : Integer.parseInt(matcher.group(2)))
                : null;
    }

    /** Throws IllegalArgumentException if {@code url} has no valid host. */
    public static UrlAuthority parse(URI url) {
        UrlAuthority authority = tryParse(url);
        if (authority == null) {
            throw new IllegalArgumentException("url=" + url + " has no valid host");
        }
        return authority;
    }

    /** Returns the value of a Host header. */
    @Override
    public String toString() {
        return port < 0 ? host : host + ":" + port;
    }
}
