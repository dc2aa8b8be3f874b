package io.fairbuzz.loadtest.report;

/** The measured latencies. The report names them in lower case, with the suffix {@code _ms}. */
public enum Latency {
    /** From the room's last honest input to the ruling reaching each player. */
    RULING_WAIT,
    /** {@link #RULING_WAIT} for a server that costs nothing and knows who will not arrive. */
    ORACLE_WAIT,
    /** From writing a room's last needed frame to each player's socket yielding the ruling, if nobody is silent. */
    SERVICE_LAG,
    /** From the commit of a show's last seal, or from the host's release, to each player's socket yielding the ruling. */
    SEAL_TO_RANK,
    /** From the scheduled end of a show's answer window to the ruling reaching each player. */
    WINDOW_END_TO_RANK,
    /** From the first socket of a room yielding the ruling to each one yielding it. */
    RULING_FAN_OUT,
    /** From the first socket of a room yielding the ruling to the host's long poll returning all of it, or 0 if earlier. */
    HOST_RULING_LAG,
    /** From the scheduled question to the prompt being read. */
    PROMPT_LAG,
    /** From writing an answer to reading its reply. */
    RECEIPT_LAG,
    /** How late the generator sent a question, an answer or a pass. */
    GENERATOR_LAG,
    /** How late the generator sent a display acknowledgement. */
    GENERATOR_DISPLAY_LAG,
    /** An upper bound on the generator's share of {@link #PROMPT_LAG} by reading late. */
    GENERATOR_PROMPT_READ_LAG,
    /** An upper bound on the generator's share of {@link #SERVICE_LAG} by reading late. */
    GENERATOR_RULING_READ_LAG,
    /** From the start of a join to its welcome, without injected delay, for join events and churn. */
    JOIN_LAG
}
