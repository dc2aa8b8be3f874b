package io.fairbuzz.client.player;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.player.TimerQueue.Timer;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimerQueueTest {
    @Test
    void returnsDueTimersInTheOrderOfOneHeap() {
        SplittableRandom random = new SplittableRandom(1);
        TimerQueue queue = new TimerQueue();
        PriorityQueue<Timer> expectedTimers = new PriorityQueue<>();
        Runnable task = () -> {};
        long nowMicros = -1_000_000;
        for (int sequence = 0; sequence < 20_000; sequence++) {
            long dueMicros = nowMicros + 1000 * random.nextLong(-5, random.nextBoolean() ? 20 : 3000);
            queue.addTimer(dueMicros, task);
            expectedTimers.add(new Timer(dueMicros, sequence, task));
            nowMicros += 1000 * random.nextLong(sequence % 1000 == 0 ? 5000 : 3);
            while (!expectedTimers.isEmpty() && expectedTimers.peek().dueMicros() <= nowMicros) {
                assertThat(queue.pollDueTimer(nowMicros)).isEqualTo(expectedTimers.remove());
            }
            assertThat(queue.pollDueTimer(nowMicros)).isNull();
            assertThat(queue.peekFirst()).isEqualTo(expectedTimers.peek());
        }
    }
}
