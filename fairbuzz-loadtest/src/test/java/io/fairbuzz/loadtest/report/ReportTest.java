package io.fairbuzz.loadtest.report;

import static io.fairbuzz.loadtest.history.RoomFixture.START_AT;
import static io.fairbuzz.loadtest.workload.Workloads.createWorkload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.loadtest.faults.FaultEvent;
import io.fairbuzz.loadtest.history.PlayerRecord.AppliedDeparture;
import io.fairbuzz.loadtest.history.RoomFixture;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.workload.Departure;
import io.fairbuzz.loadtest.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
    private final RoomFixture fixture = new RoomFixture();

    @TempDir
    Path directory;

    @Test
    void measuresFollowTheirDefinitionsAcrossTwoWorkers() throws IOException {
        JsonNode report = mergeWorkers("'rooms': 2", new RoomFixture().room, START_AT);
        Map<String, Integer> expectedValues = Map.of(
                // The last input is a's, at 655 ms. The ruling reaches b and c at 1,122 ms and a at 1,562 ms.
                "/ruling_wait_ms/p50", 467,
                "/ruling_wait_ms/max", 907,
                "/oracle_wait_ms/p50", 460,
                "/rounds/0/service_lag_ms/p99", 7,
                "/prompt_lag_ms/max", 5,
                "/receipt_lag_ms/max", 2,
                "/peak_answers_per_300ms", 4,
                "/links/0/answers", 6,
                "/server_cpu_us_per_answer", 1000,
                "/server_cores", 2);
        expectedValues.forEach((path, expected) -> assertThat(report.at(path).asDouble())
                .as(path)
                .isCloseTo(expected.doubleValue(), withinPercentage(0.1)));
        assertThat(report.path("passed").asBoolean()).isTrue();
        assertThat(report.path("latencies_valid").asBoolean()).isTrue();
    }

    @Test
    void sharedRoomIsCheckedAsAWhole() throws IOException {
        fixture.getRound("a").reply = "late";
        fixture.publishRuling("b", "c");
        RoomHistory otherPart = new RoomHistory();
        otherPart.players.add(fixture.room.players.removeFirst());
        JsonNode report = mergeWorkers("'players': 4000", otherPart, START_AT);
        assertThat(report.path("wrong_winners").asInt()).isEqualTo(1);
        assertThat(report.path("answers").asInt()).isEqualTo(3);
        assertThat(report.path("violations").valueStream()).allMatch(count -> count.asInt() == 0);
        assertThat(report.path("passed").asBoolean()).isFalse();
    }

    @Test
    void silentPlayerExcludesTheRoomFromServiceLagAndGeneratorLagInvalidatesTheRun() throws IOException {
        fixture.getPlayer("c").rounds.clear();
        fixture.getPlayer("c").leftAt = START_AT;
        fixture.getRound("b").writeLagUs = 11_000;
        JsonNode report = mergeWorkers("'rooms': 2", new RoomFixture().room, START_AT);
        assertThat(report.at("/service_lag_ms/count").asInt()).isEqualTo(3);
        assertThat(report.path("latencies_valid").asBoolean()).isFalse();
    }

    @Test
    void postponedHedgeInvalidatesTheLatencies() throws IOException {
        fixture.getPlayer("b").postponedHedgeCount = 2;
        JsonNode report = mergeWorkers("'rooms': 2", new RoomFixture().room, START_AT);
        assertThat(report.path("postponed_hedges").asInt()).isEqualTo(2);
        assertThat(report.path("latencies_valid").asBoolean()).isFalse();
    }

    @Test
    void inputAfterTheRulingByADepartedPlayerDoesNotShortenTheWait() throws IOException {
        fixture.getPlayer("a").departures.add(new AppliedDeparture(Departure.Kind.RELOAD, START_AT, START_AT));
        fixture.getRound("a").inputAt = START_AT + 2_000_000;
        fixture.getRound("a").writtenAt = START_AT + 2_450_000;
        JsonNode report = mergeWorkers("'rooms': 2", new RoomHistory(), START_AT);
        assertThat(report.at("/ruling_wait_ms/p50").asDouble()).isGreaterThan(467);
        assertThat(report.path("departures").asInt()).isEqualTo(1);
    }

    @Test
    void faultHasTheWaitsOfTheRoomsWhosePrimaryItHit() throws IOException {
        fixture.room.primary = "n2";
        Workload workload = createWorkload(
                "'rooms': 2, 'faults': [{'round': 1, 'action': 'kill', 'target': 'primary', 'duration_ms': 1}]");
        OutputDirectory output = new OutputDirectory(directory, workload, 1);
        output.writeWorkerResults(0, START_AT, List.of(fixture.room, new RoomFixture().room));
        JsonNode report = output.mergeResults(
                        null,
                        CpuCosts.UNMEASURED,
                        List.of(new FaultEvent(workload.faults().getFirst(), List.of("n2"), 0)))
                .json();
        assertThat(report.at("/rounds/0/ruling_wait_ms/count").asInt()).isEqualTo(6);
        assertThat(report.at("/faults/0/ruling_wait_ms/count").asInt()).isEqualTo(3);
    }

    @Test
    void summaryOfAnotherRunIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> mergeWorkers("'rooms': 2", new RoomFixture().room, START_AT + 1))
                .withMessageContaining("summary-1.json belongs to");
    }

    private JsonNode mergeWorkers(String workloadFields, RoomHistory secondRoom, long secondStartAt)
            throws IOException {
        OutputDirectory output = new OutputDirectory(directory, createWorkload(workloadFields), 2);
        output.writeWorkerResults(0, START_AT, List.of(fixture.room));
        output.writeWorkerResults(1, secondStartAt, List.of(secondRoom));
        return output.mergeResults(
                        new ServerUsage(Duration.ofMillis(3), Duration.ofMillis(6), 1024),
                        CpuCosts.UNMEASURED,
                        List.of())
                .json();
    }
}
