package io.fairbuzz.server.transport;

/**
 * The process at the other end of a connection.
 *
 * @param key see {@link ProcessGenerations#formatKey}
 * @param generation 0 if its {@link Hello} stated none
 */
record PeerProcess(String nodeId, String address, String key, long generation) {
    static PeerProcess fromHello(String nodeId, Hello hello) {
        String key = ProcessGenerations.formatKey(nodeId, hello.advertisedAddress());
        return new PeerProcess(
                nodeId, hello.advertisedAddress(), key, hello.generationsByKey().getOrDefault(key, 0L));
    }
}
