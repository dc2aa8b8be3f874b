package io.fairbuzz.server.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A TCP address whose {@code host} is a name, an IPv4 address or an IPv6 address in brackets. */
public record HostPort(String host, int port) {
    private static final String HOST_SYNTAX = "[A-Za-z0-9._-]+|\\[[0-9A-Fa-f:.]+]";
    private static final Pattern SYNTAX = Pattern.compile("(" + HOST_SYNTAX + "):([0-9]{1,5})");

    public HostPort {
        if (port < 1 || port > 65_535) {
            throw new IllegalArgumentException("port " + port + " is outside 1 to 65535");
        }
    }

    @JsonCreator
    public static HostPort parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected HOST:PORT, got \"" + text + "\"");
        }
        return new HostPort(matcher.group(1), Integer.parseInt(matcher.group(2)));
    }

    /** Adds the brackets to an IPv6 address without them, which is how Kubernetes supplies a pod's. */
    static String parseHost(String text) {
        if (text.matches("[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:.]*")) {
            return "[" + text + "]";
        }
        if (!text.matches(HOST_SYNTAX)) {
            throw new IllegalArgumentException("expected a host name, an IPv4 address or an IPv6 address");
        }
        return text;
    }

    /** Resolves {@code host}, which may block on DNS. */
    public InetSocketAddress resolveAddress() {
        return new InetSocketAddress(host, port);
    }

    public InetSocketAddress toUnresolvedAddress() {
        return InetSocketAddress.createUnresolved(host, port);
    }

    @JsonValue
    @Override
    public String toString() {
        return host + ":" + port;
    }
}
