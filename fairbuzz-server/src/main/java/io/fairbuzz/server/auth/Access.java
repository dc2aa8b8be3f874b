package io.fairbuzz.server.auth;

/** The privilege that a route requires or an API key grants, in ascending order. */
public enum Access {
    PUBLIC,
    READ,
    WRITE;

    public boolean includes(Access required) {
        return compareTo(required) >= 0;
    }
}
