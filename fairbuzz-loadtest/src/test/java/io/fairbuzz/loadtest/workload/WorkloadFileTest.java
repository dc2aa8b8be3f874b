package io.fairbuzz.loadtest.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadFileTest {
    private static final Path WORKLOAD_DIRECTORY = Path.of("../workloads");

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'player': 3 | unknown field player;
            'show': {'kind': 'game'} | show.kind must be one of
            'show': {'kind': 'rooms'}, 'judgement_share': 0.1 | judgement_share and show exclude each other
            'behaviors': {'vanishes': 0.1} | unknown field behaviors.vanishes
            'departures': {'locks': 0.1} | unknown field departures.locks
            'departures': {'lock': 0.6, 'crash': 0.6} | departures must add up to at most 1
            'question': {'window': 5} | unknown field question.window
            'room_size': {'distribution': 'uniform', 'max': 5} | unknown field room_size.max
            'links': [{'name': 'a', 'share': 1, 'rtt_ms': 1, 'handoff': {'rtt': 1}}] | unknown field links[0].handoff.rtt
            'join_events': [{'round': 1, 'rate': 1}] | unknown field join_events[0].rate
            'faults': [{'round': 1, 'node': 'n1'}] | unknown field faults[0].node
            'faults': [{'round': 1, 'action': 'Kill'}] | faults[0].action must be one of [pause, kill,
            'faults': [{'round': 1, 'action': 'kill', 'share': 1}] | unknown field faults[0].share
            'faults': [{'round': 1, 'action': 'reset_clients', 'share': 2}] | faults[0].share must be a number from 0 to 1
            'faults': [{'round': 2}] | faults[0].round must be an integer from 1 to 1, but is 2
            'link_events': [{'round': 1, 'duration_ms': 1, 'link': 'wifi'}] | link_events[0].link must be one of [fiber]
            'links': [{'name': 'a', 'share': 0.5, 'rtt_ms': 1}] | links[].share must add up to 1
            'room_size': {'distribution': 'zipf', 'exponent': 1, 'max': 2} | room_size.max must be an integer from 3
            'host': {'batch': 5} | unknown field host.batch
            'host': {'batch_size': 0} | host.batch_size must be an integer from 1
            'rounds': 1.5 | rounds must be an integer
            'reaction_ms': {'distribution': 'lognormal', 'median': 5} | reaction_ms.sigma must be a number
            """)
    void invalidFieldIsRefusedByName(String fields, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Workloads.createWorkload(fields))
                .withMessageStartingWith("test.json: " + expectedMessage);
    }

    @Test
    void projectWorkloadsAreValid() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(WORKLOAD_DIRECTORY, "*.json")) {
            for (Path file : files) {
                assertThat(file).hasFileName(WorkloadFile.readWorkload(file).name() + ".json");
            }
        }
    }

    @Test
    void fewerRoundsDropLaterEvents() throws IOException {
        Workload workload = WorkloadFile.readWorkload(WORKLOAD_DIRECTORY.resolve("all_behaviors.json"), 3);
        assertThat(workload.roundCount()).isEqualTo(3);
        assertThat(workload.linkEvents())
                .extracting(Workload.LinkEvent::startMicros)
                .containsExactly(12_200_000L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "time_ms,rtt_ms\n0,30\n100,\n200,50\n",
                "\uFEFFTime_MS, RTT_ms\r\n0, 30\r\n\r\n100,\r\n200,50",
                "\uFEFF\"time_ms\";\"rtt_ms\"\r\n\"0\";\"30,0\"\r\n100;\r\n200;5E+01\r\n;\r\n",
                "Drive 1\rrtt_ms\tnote\ttime_ms\r30\t\"a, b\"\t0\r\t\t100\r50\t\t200\r"
            })
    void traceLoopsAndChargesForALoss(String content) throws IOException {
        RttTrace trace = RttTrace.readFile(Files.writeString(directory.resolve("trace.csv"), content));
        assertThat(LongStream.of(0, 99, 100, 299, 300, -1).map(millis -> trace.getRttMicros(millis * 1000) / 1000))
                .containsExactly(30L, 30L, 260L, 50L, 30L, 50L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "0,30\n1,30",
                "time_ms;rtt_ms\n0;1,234",
                "time_ms,rtt_ms\n0,30,5",
                "time_ms,rtt_ms\n0,x",
                "time_ms,rtt_ms\n0,",
                "time_ms,rtt_ms\n5,1\n4,1"
            })
    void invalidTraceIsRefusedWithItsPath(String content) throws IOException {
        Path file = Files.writeString(directory.resolve("trace.csv"), content);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> RttTrace.readFile(file))
                .withMessageStartingWith(file.toString());
    }
}
