package io.fairbuzz.server.auth;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The permission that a route requires, or that an {@link ApiKey} has. */
public enum Scope {
    /** Needs no key. */
    PUBLIC,
    METRICS,
    READ,
    HOST,
    JUDGE,
    OPERATE;

    /** Returns whether the routes of this scope change state, or issue credentials. */
    public boolean isWrite() {
        return this == HOST || this == JUDGE || this == OPERATE;
    }

    /** A write's response discloses what a read would, so each write scope includes {@link #READ}. */
    boolean includes(Scope required) {
        return required == this || (required == READ && isWrite()) || (required == METRICS && this == OPERATE);
    }

    @JsonValue
    public String getPublicName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
