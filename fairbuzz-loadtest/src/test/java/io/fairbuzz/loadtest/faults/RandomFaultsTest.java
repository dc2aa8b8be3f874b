package io.fairbuzz.loadtest.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.loadtest.faults.Fault.Action;
import io.fairbuzz.loadtest.faults.Fault.Target;
import io.fairbuzz.loadtest.faults.Fault.Trigger;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class RandomFaultsTest {
    @Test
    void generatesRepeatableSchedulesThatCoverEveryActionTargetAndTrigger() {
        List<Fault> faults = RandomFaults.generate(1, 200, 10_000);

        assertThat(faults)
                .isEqualTo(RandomFaults.generate(1, 200, 10_000))
                .isNotEqualTo(RandomFaults.generate(2, 200, 10_000))
                .allMatch(fault -> fault.durationMs() <= 5000);
        assertThat(faults)
                .extracting(Fault::action)
                .hasSameElementsAs(EnumSet.complementOf(EnumSet.of(Action.STALL_PLAYERS, Action.KILL_REGION)));
        assertThat(faults).extracting(Fault::target).contains(Target.values());
        assertThat(faults)
                .extracting(Fault::trigger)
                .contains(Trigger.FIRST_RANKING)
                .containsNull();
    }
}
