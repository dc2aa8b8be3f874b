package io.fairbuzz.protocol.host;

import java.util.List;

/**
 * A durable revocation.
 *
 * @param unconfirmedNodes the members that may accept the key until they reach the control group
 */
public record KeyRevocation(String keyId, List<String> unconfirmedNodes) {}
