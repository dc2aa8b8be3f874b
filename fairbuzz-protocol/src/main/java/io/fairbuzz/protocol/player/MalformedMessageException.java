package io.fairbuzz.protocol.player;

/** A frame that is not a valid message. It has no stack trace, because any client can cause it. */
public final class MalformedMessageException extends Exception {
    public static final String INVALID_JSON = "invalid_json";
    public static final String INVALID_FIELD = "invalid_field";
    public static final String UNKNOWN_TYPE = "unknown_type";
    private static final long serialVersionUID = 1L;

    private final String code;

    MalformedMessageException(String code, String detail) {
        super(detail, null, false, false);
        this.code = code;
    }

    /** Returns the reply to the malformed frame. */
    public ServerMessage.FrameError toFrameError() {
        return new ServerMessage.FrameError(code, String.valueOf(getMessage()));
    }
}
