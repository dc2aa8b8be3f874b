package io.fairbuzz.core.gateway;

import static io.fairbuzz.core.timing.Timeouts.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionTimersTest {
    private static final long RESOLUTION_MICROS = 5_000;

    private final List<FakeSession> expiredSessions = new ArrayList<>();
    private long now;
    private SessionTimers timers = new SessionTimers(0);

    private final class FakeSession extends SessionTimers.Session {
        final int timer = timers.createTimer(this);
        long dueAt = NEVER;

        FakeSession scheduleAt(long time) {
            dueAt = Math.min(dueAt, time);
            timers.scheduleNoLaterThan(timer, time);
            return this;
        }

        @Override
        void checkTimeouts() {
            if (dueAt <= now) {
                dueAt = NEVER;
                expiredSessions.add(this);
            } else {
                scheduleAt(dueAt);
            }
        }
    }

    @Test
    void runsTimersInOrderAfterAPauseLongerThanTheWheel() {
        FakeSession last = new FakeSession().scheduleAt(50_000_000);
        FakeSession second = new FakeSession().scheduleAt(9_000_000).scheduleAt(20_000);
        FakeSession first = new FakeSession().scheduleAt(10_000).scheduleAt(30_000);
        advanceTo(60_000_000);
        assertThat(expiredSessions).containsExactly(first, second, last);
    }

    @Test
    void cancelledAndReleasedTimersNeitherRunNorWake() {
        FakeSession cancelled = new FakeSession().scheduleAt(10_000);
        FakeSession released = new FakeSession().scheduleAt(10_000);
        timers.cancelTimer(cancelled.timer);
        timers.releaseTimer(released.timer, released);
        FakeSession successor = new FakeSession().scheduleAt(40_000);
        timers.releaseTimer(released.timer, released);

        assertThat(successor.timer).isEqualTo(released.timer);
        assertThat(timers.getNextDueTime(NEVER)).isEqualTo(40_000);
        advanceTo(40_000);
        assertThat(expiredSessions).containsExactly(successor);
    }

    @ParameterizedTest
    @ValueSource(longs = {-30_000_001, 0, 1L << 50})
    void noTimerIsLateByItsResolutionUnderRandomOperations(long startMicros) {
        Random random = new Random(startMicros);
        now = startMicros;
        timers = new SessionTimers(now);
        List<FakeSession> sessions = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            sessions.add(new FakeSession());
            if (sessions.size() > 40) {
                FakeSession released = sessions.remove(random.nextInt(sessions.size()));
                timers.releaseTimer(released.timer, released);
            }
            sessions.get(random.nextInt(sessions.size()))
                    .scheduleAt(now + random.nextLong(-20_000, random.nextBoolean() ? 100_000 : 30_000_000));
            assertThat(timers.getNextDueTime(NEVER))
                    .isLessThan(Math.max(now, findFirstDueTime(sessions)) + RESOLUTION_MICROS);
            advanceTo(now + random.nextLong(random.nextInt(50) == 0 ? 25_000_000 : 12_000));
            assertThat(findFirstDueTime(sessions)).isGreaterThan(now - RESOLUTION_MICROS);
        }
        assertThat(expiredSessions).hasSizeGreaterThan(5_000);
    }

    private static long findFirstDueTime(List<FakeSession> sessions) {
        return sessions.stream().mapToLong(session -> session.dueAt).min().orElseThrow();
    }

    private void advanceTo(long time) {
        now = time;
        timers.runDueTimers(now);
    }
}
