package io.fairbuzz.core.show;

import io.fairbuzz.core.partition.RangeMerger;
import io.fairbuzz.core.partition.RankSlice;
import io.fairbuzz.core.partition.SortedRun;
import java.util.List;
import java.util.function.Consumer;

/** Carries out one {@link PartRequest.RankRange}: reads a slice from each part, merges them, and gives each part its ranks. */
record RangeRanker(ShowEnvironment environment, PartRequest.RankRange request, Consumer<PartReply> reply) {
    private record Result(List<RankSlice> ranks, int closingMicros) {}

    void rankRange() {
        ReplyCollector.sendRequests(
                environment,
                request.shards(),
                _ -> new PartRequest.GetSlice(request.id(), request.range(), request.regraded()),
                PartReply.Slice.class,
                slices -> environment.computeInBackground(() -> mergeSlices(slices), this::sendRanks),
                this::replyWithFailure);
    }

    private Result mergeSlices(List<PartReply.Slice> slices) {
        RangeMerger merger =
                new RangeMerger(slices.stream().map(PartReply.Slice::slice).toList(), request.dropsRepeats());
        return new Result(
                merger.rankSlices(),
                request.closingAnswerCount() == 0
                        ? SortedRun.NO_CORRECT_ANSWER
                        : merger.findCorrectMicros(request.closingAnswerCount()));
    }

    private void sendRanks(Result result) {
        ReplyCollector.sendRequests(
                environment,
                request.shards(),
                index -> new PartRequest.AddRanks(request.id(), result.ranks().get(index), request.regraded()),
                PartReply.Done.class,
                _ -> reply.accept(new PartReply.Ranked(result.closingMicros())),
                this::replyWithFailure);
    }

    private void replyWithFailure() {
        reply.accept(new PartReply.Failed());
    }
}
