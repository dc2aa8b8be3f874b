package io.fairbuzz.simulation;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.loadtest.check.Findings;
import io.fairbuzz.loadtest.check.HistoryChecker;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Records what one room's host and players have sent and received. */
final class RoomRecorder {
    static final HostRequest FEED_REQUEST = new HostRequest.GetFeed(0, Integer.MAX_VALUE, 0);

    /** The first are the defaults. */
    static final List<RoomSettings> SETTINGS = List.of(
            new RoomSettings(1_000_000, 3_000_000),
            new RoomSettings(1_200_000, 3_000_000),
            new RoomSettings(1_000_000, 2_500_000),
            new RoomSettings(2_000_000, 5_000_000));

    final Cluster cluster;
    final List<Fault> faults;
    /** The probability that a player keeps a standby connection. */
    final double standbyShare;

    final int shard;
    final String id;
    final RoomSettings settings;
    final RoomHistory history = new RoomHistory();
    final List<PlayerRecorder> players = new ArrayList<>();
    final List<QuestionRecorder> questions = new ArrayList<>();

    /** Gets each frame when a gateway writes it. */
    BiConsumer<PlayerRecorder, ServerMessage> writeListener = (_, _) -> {};

    private final List<String> fallbackEndpoints;
    private List<RulingSummary> longestFeed = List.of();

    RoomRecorder(Cluster cluster, List<Fault> faults, RoomSettings settings) {
        this(cluster, faults, settings, RoomIds::createRoomId);
    }

    RoomRecorder(
            Cluster cluster,
            List<Fault> faults,
            RoomSettings settings,
            BiFunction<Integer, RandomGenerator, String> createId) {
        this.cluster = cluster;
        this.faults = faults;
        standbyShare = cluster.simulator.drawElement(List.of(0.0, 0.5, 1.0, 1.0));
        Simulator simulator = cluster.simulator;
        shard = simulator.random.nextInt(cluster.membersByShard.size());
        id = createId.apply(shard, simulator.random);
        this.settings = settings;
        history.roomId = id;
        history.maxLinkDelayUs = settings.maxLinkDelayMicros();
        fallbackEndpoints = simulator.drawPermutation(cluster.getMemberIds(shard));
    }

    List<String> listEndpoints(Node first) {
        return Stream.concat(Stream.of(first.id), fallbackEndpoints.stream())
                .distinct()
                .toList();
    }

    QuestionRecorder addQuestion(QuestionSettings questionSettings) {
        questions.add(new QuestionRecorder(this, questions.size() + 1, questionSettings));
        return questions.getLast();
    }

    QuestionRecorder getQuestion(int number) {
        return questions.get(number - 1);
    }

    /** The host names only rooms and questions that it knows to be durable, so no failure is a true reply. */
    void recordReply(HostRequest request, long sentAt, HostReply reply) {
        Supplier<String> detail = () -> request + " sent at " + sentAt + " got " + reply;
        Check.P1_NO_STALE_NEGATIVE.require(
                !(reply instanceof HostReply.Failure) || isUnseatedPlayer(request, reply), detail);
        if (reply instanceof HostReply.RulingPage page) {
            getQuestion(page.summary().question()).recordPage(page);
        } else if (reply instanceof HostReply.QuestionList list) {
            list.questions().forEach(listed -> getQuestion(listed.question()).recordOutcome(listed.ruling()));
        } else if (reply instanceof HostReply.FeedPage page) {
            recordFeed(page.listRulings(), sentAt);
        } else if (request instanceof HostRequest.GetRuling read) {
            Check.P1_NO_STALE_NEGATIVE.require(!getQuestion(read.question()).wasRulingSeenBefore(sentAt), detail);
        } else if (request instanceof HostRequest.GetAnswer read && reply instanceof HostReply.AnswerState state) {
            QuestionRecorder question = getQuestion(read.question());
            Check.P1_NO_STALE_NEGATIVE.require(
                    state.outcome() != null || !question.wasRulingSeenBefore(sentAt), detail);
            question.answers.get(read.playerId()).recordState(state);
        }
    }

    void checkHistory() {
        questions.forEach(QuestionRecorder::completeRecord);
        if (questions.getFirst().isInShow()) {
            return; // The frames have the show's ruling.
        }
        Findings findings = new Findings();
        HistoryChecker.checkRoom(history, number -> getQuestion(number).getRules(), findings);
        checkFindings(cluster.simulator, findings);
    }

    static void checkFindings(Simulator simulator, Findings findings) {
        for (Findings.Counter counter : Findings.Counter.values()) {
            simulator.addToCounter("history." + counter, findings.sumCounts(counter));
        }
        simulator.addToCounter("history.RULINGS", findings.rulingCount);
        simulator.addToCounter("history.WALL_TIME_LIMIT_RULINGS", findings.wallTimeLimitCount);
        Check.HISTORY.require(
                !findings.hasFailure(),
                () -> findings.examples.entrySet().stream()
                        .map(example ->
                                example.getKey() + ": " + example.getValue().getFirst())
                        .collect(Collectors.joining("\n  ")));
    }

    /** The host may disqualify a player who had no seat at the opening. */
    private boolean isUnseatedPlayer(HostRequest request, HostReply reply) {
        return request instanceof HostRequest.Judge judge
                && reply.equals(new HostReply.Failure(HostReply.Reason.PLAYER_NOT_FOUND))
                && getQuestion(judge.question()).answers.get(judge.playerId()).firstDisplayedAt == 0;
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
        for (QuestionRecorder omitted : questions.subList(questionCount, questions.size())) {
            Check.P1_NO_STALE_NEGATIVE.require(!omitted.isFeedEventOwedAt(sentAt), () -> "the feed omits " + omitted);
        }
    }
}
