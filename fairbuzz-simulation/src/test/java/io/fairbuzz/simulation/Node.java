package io.fairbuzz.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** A machine: what outlives its process. */
final class Node {
    final Cluster cluster;
    final String id;
    final Map<Integer, RaftDisk> disks = new TreeMap<>();

    /** By the ID of the target node. */
    final Map<String, PeerChannel> peerChannels = new HashMap<>();

    /** When the node read a frame of a client. */
    final NavigableSet<Long> frameTimes = new TreeSet<>(List.of(Long.MIN_VALUE));

    /** The last process, which may have ended. */
    NodeProcess process;

    long pausedUntil;
    long poweredOffUntil;
    long clientsBlockedUntil;

    /** Holds every connection, new ones included. */
    final ProxyStall proxyStall = new ProxyStall();

    long diskSlowUntil;

    Node(Cluster cluster, String id) {
        this.cluster = cluster;
        this.id = id;
    }

    boolean isRunning() {
        return process.running;
    }

    void startProcess() {
        cluster.simulator.traceEvent(() -> id + " starts");
        process = new NodeProcess(this);
    }

    @Override
    public String toString() {
        return id;
    }
}
