package io.fairbuzz.loadtest.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fairbuzz.loadtest.faults.Fault.Action;
import io.fairbuzz.loadtest.faults.Fault.Target;
import io.fairbuzz.loadtest.faults.Fault.Trigger;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String ENTRY = """
            {"round": 9, "offset_ms": -5, "action": "restore_old_disk", "target": "primary", "duration_ms": 2000,
             "trigger": "first_ranking"}""";

    @Test
    void parsesWorkloadEntry() throws IOException {
        assertThat(JSON.readValue(ENTRY, Fault.class))
                .isEqualTo(new Fault(9, -5, Action.RESTORE_OLD_DISK, Target.PRIMARY, 2000, Trigger.FIRST_RANKING));
    }

    @Test
    void namesInvalidValues() {
        assertThatThrownBy(() -> JSON.readValue(ENTRY.replace("primary", "leader"), Fault.class))
                .hasMessageContainingAll("leader", "primary", "gateway");
        assertThatThrownBy(() -> JSON.readValue(ENTRY.replace("2000", "-1"), Fault.class))
                .hasMessageContaining("duration_ms must be at least 0, but is -1");
    }

    @Test
    void generatesRepeatableSchedulesThatCoverEveryActionTargetAndTrigger() {
        List<Fault> faults = RandomFaults.generate(1, 200, 10_000);

        assertThat(faults)
                .isEqualTo(RandomFaults.generate(1, 200, 10_000))
                .isNotEqualTo(RandomFaults.generate(2, 200, 10_000))
                .allMatch(fault -> fault.durationMs() <= 5000);
        assertThat(faults).extracting(Fault::action).contains(Action.values());
        assertThat(faults).extracting(Fault::target).contains(Target.values());
        assertThat(faults)
                .extracting(Fault::trigger)
                .contains(Trigger.FIRST_RANKING)
                .containsNull();
    }
}
