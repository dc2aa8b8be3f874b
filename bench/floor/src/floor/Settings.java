package floor;

/** A question closes at the latest {@code allowanceUs} after its answer window. */
record Settings(int pingIntervalMs, long allowanceUs) {}
