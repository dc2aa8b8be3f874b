package io.fairbuzz.simulation;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.RulingSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What one room's host and players have sent and received. Each new record is checked against all earlier ones. */
final class RoomHistory {
    static final HostRequest FEED_REQUEST = new HostRequest.GetFeed(0, Integer.MAX_VALUE, 0);

    private static final List<RoomSettings> SETTINGS = List.of(
            new RoomSettings(1_200_000, 3_000_000),
            new RoomSettings(1_200_000, 3_000_000),
            new RoomSettings(1_000_000, 2_500_000),
            new RoomSettings(2_000_000, 5_000_000));

    final Cluster cluster;
    final List<Fault> faults;
    final int shard;
    final String id;
    final RoomSettings settings;
    final List<PlayerHistory> players = new ArrayList<>();
    final List<QuestionHistory> questions = new ArrayList<>();

    private final List<String> fallbackEndpoints;
    private List<RulingSummary> longestFeed = List.of();

    RoomHistory(Cluster cluster, List<Fault> faults) {
        this.cluster = cluster;
        this.faults = faults;
        Simulator simulator = cluster.simulator;
        shard = simulator.random.nextInt(cluster.membersByShard.size());
        id = RoomIds.createRoomId(shard, simulator.random);
        settings = simulator.drawElement(SETTINGS);
        fallbackEndpoints = simulator.drawPermutation(cluster.getMemberIds(shard));
    }

    List<String> listEndpoints(Node first) {
        return Stream.concat(Stream.of(first.id), fallbackEndpoints.stream())
                .distinct()
                .toList();
    }

    QuestionHistory addQuestion(QuestionSettings questionSettings) {
        questions.add(new QuestionHistory(this, questions.size() + 1, questionSettings));
        return questions.getLast();
    }

    QuestionHistory getQuestion(int number) {
        return questions.get(number - 1);
    }

    /** The host names only rooms and questions that it knows to be durable, so no failure is a true reply. */
    void recordReply(HostRequest request, long sentAt, HostReply reply) {
        Supplier<String> detail = () -> request + " sent at " + sentAt + " got " + reply;
        Check.P1_NO_STALE_NEGATIVE.require(!(reply instanceof HostReply.Failure), detail);
        if (reply instanceof HostReply.RulingPage page) {
            getQuestion(page.summary().question()).recordPage(page);
        } else if (reply instanceof HostReply.FeedPage page) {
            recordFeed(page.rulings(), sentAt);
        } else if (request instanceof HostRequest.GetRuling read) {
            Check.P1_NO_STALE_NEGATIVE.require(sentAt <= getQuestion(read.question()).ruledAt, detail);
        } else if (request instanceof HostRequest.GetAnswer read && reply instanceof HostReply.AnswerState state) {
            QuestionHistory question = getQuestion(read.question());
            Check.P1_NO_STALE_NEGATIVE.require(state.outcome() != null || sentAt <= question.ruledAt, detail);
            question.answers.get(read.playerId()).recordState(state);
        }
    }

    private void recordFeed(List<RulingSummary> feed, long sentAt) {
        int commonLength = Math.min(feed.size(), longestFeed.size());
        Check.P1_FEED_IS_STABLE.requireEqual(id, longestFeed.subList(0, commonLength), feed.subList(0, commonLength));
        longestFeed = feed.size() > commonLength ? feed : longestFeed;
        int questionCount = 0;
        for (RulingSummary summary : feed) {
            if (summary.roomId().equals(id)) {
                Check.P1_FEED_IS_STABLE.requireEqual(id, ++questionCount, summary.question());
                getQuestion(questionCount).recordDigest(summary.digest());
            }
        }
        for (QuestionHistory omitted : questions.subList(questionCount, questions.size())) {
            Check.P1_NO_STALE_NEGATIVE.require(sentAt <= omitted.ruledAt, () -> "the feed omits " + omitted);
        }
    }
}
