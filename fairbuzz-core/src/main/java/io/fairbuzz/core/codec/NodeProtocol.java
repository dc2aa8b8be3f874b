package io.fairbuzz.core.codec;

/** The versions of all that one node reads from another: messages, log records and snapshots. */
public final class NodeProtocol {
    /** Of release 0.4.0. Every member reads it, because no rolling upgrade starts from an earlier release. */
    public static final int VERSION_4 = 4;

    /** Of release 0.5.0. What it introduced may be written only once every reader has at least this version. */
    public static final int VERSION_5 = 5;

    /** Of release 0.6.0. What it introduced may be written only once every reader has at least this version. */
    public static final int VERSION_6 = 6;

    private NodeProtocol() {}
}
