package io.fairbuzz.core.codec;

/** Thrown when bytes do not decode as the expected format. */
public final class MalformedDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedDataException(String message) {
        super(message);
    }
}
