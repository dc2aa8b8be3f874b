package io.fairbuzz.protocol.player;

/** The path and limits of the player protocol. Every limit is inclusive. */
public final class PlayerProtocol {
    public static final String PATH = "/v1/play";

    /** The query parameter of an endpoint that tells a load balancer which node to prefer. */
    public static final String NODE_PARAMETER = "node";

    /** Payload limit of a client message, summed over its fragments. */
    public static final int MAX_CLIENT_FRAME_BYTES = 4096;

    public static final int MAX_FRAME_BURST = 200;
    public static final int MAX_FRAMES_PER_SECOND = 20;
    public static final int MAX_CHOICE_BYTES = 128;
    public static final long MAX_REACTION_MICROS = (1L << 53) - 1;

    /** Covers one attempt to each of 10 endpoints, as with 5 replicas, and 2 silent connections. */
    public static final int MAX_CONNECTIONS_PER_SESSION = 12;

    /** The server sends some frame within this interval of reading an answer. */
    public static final int ANSWER_FRAME_INTERVAL_MILLIS = 500;

    /** A client also joins its next endpoint when a promised frame is overdue by this interval. */
    public static final int OVERDUE_MILLIS = 1000;

    /** The longest interval between two dials of an endpoint that refuses connections. */
    public static final int MAX_BACKOFF_MILLIS = 2000;

    private PlayerProtocol() {}
}
