package io.fairbuzz.core.recovery;

import java.util.Map;

/**
 * What a replica knows about the starts of its group's replicas. An incarnation is the random ID of one start.
 *
 * @param current the reporter's own incarnation
 * @param previousByNode for each other node, the incarnation that the reporter saw before that node's latest one
 */
public record Incarnations(long current, Map<String, Long> previousByNode) {
    /** An incarnation that was not seen. */
    public static final long UNKNOWN = 0;

    public static final Incarnations NONE = new Incarnations(UNKNOWN, Map.of());
}
