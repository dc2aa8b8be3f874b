package io.fairbuzz.core.show;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.ChoiceCount;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowRuling;
import io.fairbuzz.core.model.ShowVerdict;
import io.fairbuzz.core.partition.SortedRun;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A coordinator with two scripted parts. Shard 0 has 300 distinct choices, and shard 1 has 40 times the last of them. */
class ShowCoordinatorTest implements ShowEnvironment, ShowRoot {
    private static final List<List<String>> CHOICES_BY_SHARD =
            List.of(IntStream.range(1700, 2000).mapToObj(Integer::toString).toList(), Collections.nCopies(40, "1999"));

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private ShowRuling ruling;

    @Test
    void choiceThatATruncatedPartOmitsGetsItsExactCount() {
        var show = new ShowDefinition("s0-0123456789abcdef", List.of("r0-1111111111111111", "r1-1111111111111111"), 0);
        var settings = new QuestionSettings("1", 1_000_000, 100_000, null, null, List.of(), "00");

        new ShowCoordinator(this, this).startTask(new ShowTask(show, 1, settings, null, null, null));
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }

        assertThat(ruling.choiceCounts())
                .hasSize(32)
                .startsWith(new ChoiceCount("1999", 41), new ChoiceCount("1700", 1));
        assertThat(ruling.otherChoiceCount()).isEqualTo(340 - 41 - 31);
    }

    @Override
    public void sendRequest(int shard, PartRequest request, Consumer<PartReply> onReply) {
        List<String> choices = CHOICES_BY_SHARD.get(shard);
        PartReply reply = switch (request) {
            case PartRequest.ReadClock _ -> new PartReply.ClockReading(0, 0);
            case PartRequest.OpenPart _ ->
                new PartReply.Sealed(CloseEvidence.createEmpty(CloseEvidence.Reason.ALL_RESPONDED), SortedRun.EMPTY);
            case PartRequest.RankRange _ -> new PartReply.Ranked(SortedRun.NO_CORRECT_ANSWER);
            case PartRequest.CommitRanks _ -> new PartReply.Report(createReport(choices));
            case PartRequest.CountChoices count ->
                new PartReply.ChoiceCounts(ChoiceTally.countCandidates(choices, count.choices()));
            default -> throw new AssertionError("unexpected request=" + request);
        };
        tasks.add(() -> onReply.accept(reply));
    }

    private static PartReport createReport(List<String> choices) {
        var tally = new ChoiceTally();
        choices.forEach(choice -> tally.addChoice(choice, 1));
        return new PartReport(
                choices.size(), 0, List.of(), List.of(), tally.listMostFrequent(), tally.isTruncated(), List.of());
    }

    @Override
    public void commitRuling(ShowRuling committed) {
        ruling = committed;
    }

    @Override
    public void scheduleTask(long delayMicros, Runnable task) {
        throw new AssertionError("unexpected retry");
    }

    @Override
    public <T> void computeInBackground(Supplier<T> computation, Consumer<T> onResult) {
        tasks.add(() -> onResult.accept(computation.get()));
    }

    @Override
    public long readClock() {
        return 0;
    }

    @Override
    public long getClockId() {
        return 0;
    }

    @Override
    public void observeStage(Stage stage, long durationMicros) {}

    @Override
    public void setListener(Consumer<ShowTask> listener) {}

    @Override
    public void markDelivered(ShowVerdict verdict) {}
}
