package io.fairbuzz.server.config;

/** An invalid configuration. The message is complete and is shown to the operator without a stack trace. */
public final class ConfigException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    public ConfigException(String message) {
        super(message);
    }

    public ConfigException(String key, Object value, String problem) {
        super("invalid setting " + key + "=\"" + value + "\": " + problem);
    }
}
