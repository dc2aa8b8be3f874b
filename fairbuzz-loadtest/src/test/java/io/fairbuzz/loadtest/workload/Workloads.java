package io.fairbuzz.loadtest.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fairbuzz.protocol.host.HostJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Builds workloads for tests. */
public final class Workloads {
    private static final String BASE_FIELDS = """
            'name': 'test', 'seed': 5, 'rooms': 1, 'players': 3, 'rounds': 1, 'round_interval_ms': 5000,
            'question': {'answer_window_ms': 600}, 'reaction_ms': {'distribution': 'uniform', 'min': 200, 'max': 400},
            'links': [{'name': 'fiber', 'share': 1, 'rtt_ms': 20}]
            """;

    private Workloads() {}

    /** {@code fields} are JSON members in single quotes, which replace those of a minimal workload. */
    public static Workload createWorkload(String fields) {
        try {
            ObjectNode json = parseFields(BASE_FIELDS).setAll(parseFields(fields));
            return WorkloadFile.parseWorkload(HostJson.encode(json), Path.of("test.json"), null);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static ObjectNode parseFields(String fields) throws IOException {
        return HostJson.MAPPER.readValue("{" + fields.replace('\'', '"') + "}", ObjectNode.class);
    }
}
