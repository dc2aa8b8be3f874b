package io.fairbuzz.loadtest.faults;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * A fault as it was injected.
 *
 * @param injectedAtMs time from the start of the fault's round to the injection
 */
public record FaultEvent(
        @JsonProperty("fault") Fault fault,
        @JsonProperty("node_ids") List<String> nodeIds,
        @JsonProperty("injected_at_ms") long injectedAtMs) {}
