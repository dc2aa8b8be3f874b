package io.fairbuzz.core.primary;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.Seat;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.OutcomeNotice;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.QuestionRecap;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.stream.SessionIdentity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a room's rulings and judgements back from the archive, for a joining connection or after a judgement. */
final class RulingReplay {
    private static final int MAX_MISSED_RULING_COUNT = 8;

    /** What all connections receive of one question. {@code notice} is null without judgements. */
    private record SharedParts(
            RulingHeader header,
            SharedRuling ruling,
            @Nullable QuestionSettings body,
            @Nullable OutcomeNotice notice) {}

    /** The fields of {@link Player} with the same names. */
    private record Recipient(String id, boolean spectator, int lastRuledBeforeSession) {}

    private final String roomId;
    private final ShardState state;
    private final Archive archive;
    private @Nullable SharedParts cachedParts;

    /** The outcomes of the most recently judged questions, oldest first. Null until the first use. */
    private @Nullable SequencedMap<Integer, OutcomeNotice> recentNotices;

    RulingReplay(String roomId, ShardState state) {
        this.roomId = roomId;
        this.state = state;
        this.archive = state.getArchive();
    }

    /** Appends the rulings that the connection may lack to the welcome, and the current outcomes of those questions
     * and of the player's recently judged ones. */
    void appendLastRuling(Player player, Attachment attachment) {
        Room room = requireNonNull(state.findRoom(roomId));
        int question = findLastQuestion(room, player.id, player.spectator);
        if (attachment.startsSession) {
            player.lastRuledBeforeSession = question;
        }
        appendRulings(
                room,
                new Recipient(player.id, player.spectator, player.lastRuledBeforeSession),
                attachment,
                omitWithheld(question));
    }

    /** Sends the ruling of {@code question}, which was withheld at the connection's welcome, and its current outcome. */
    void sendReleasedRuling(Player player, Attachment attachment, int question) {
        attachment.stream.flushIfFull();
        appendRuling(new Recipient(player.id, player.spectator, player.lastRuledBeforeSession), attachment, question);
    }

    /** Like {@link #appendLastRuling}, for a replayed connection that the closed {@code room} does not admit. */
    void appendFinalRulings(Room room, SessionIdentity identity, Attachment attachment) {
        int question = findLastQuestion(room, identity.playerId(), identity.spectator());
        appendRulings(
                room, new Recipient(identity.playerId(), identity.spectator(), 0), attachment, omitWithheld(question));
    }

    private int omitWithheld(int lastQuestion) {
        return lastQuestion > 0 && lastQuestion == state.findWithheldRuling(roomId) ? lastQuestion - 1 : lastQuestion;
    }

    private int findLastQuestion(Room room, String playerId, boolean spectator) {
        return spectator ? room.getLastRuled() : state.findLastRuledQuestion(room, playerId);
    }

    private void appendRulings(Room room, Recipient player, Attachment attachment, int question) {
        // A connection that stayed open is owed every ruling that was published while it had no stream.
        int firstMissed = attachment.replayed && !attachment.joinedAsStandby
                ? Math.max(attachment.knownRuling + 1, question - MAX_MISSED_RULING_COUNT)
                : findFirstUnconfirmedRuling(player, attachment, question);
        for (int missed = firstMissed; missed < question; missed++) {
            appendRuling(player, attachment, missed);
        }
        if (question > 0) {
            appendRuling(player, attachment, question);
        }
        for (OutcomeNotice notice : getRecentNotices().values()) {
            if (notice.question() < Math.min(firstMissed, question) && mayHavePlayed(room, player, notice.question())) {
                attachment.stream.appendMessage(new PrimaryMessage.Outcome(attachment.handle, notice));
            }
        }
    }

    /**
     * Returns the earliest question whose ruling the session of a new connection may have missed. A response to a
     * question confirms the rulings before it, because they precede its prompt on every connection.
     */
    private int findFirstUnconfirmedRuling(Recipient player, Attachment attachment, int lastQuestion) {
        int minQuestion = attachment.startsSession
                ? lastQuestion
                : Math.max(Math.max(1, attachment.knownRuling), lastQuestion - MAX_MISSED_RULING_COUNT);
        int question = lastQuestion;
        while (question > minQuestion && !hasResponded(player, question)) {
            question--;
        }
        return question;
    }

    private boolean hasResponded(Recipient player, int question) {
        RulingHeader header = archive.findRuling(roomId, question);
        PlayerResult result = header == null ? null : archive.findResult(header, player.id());
        return result != null && (result.passed() || result.judged() != null);
    }

    private boolean mayHavePlayed(Room room, Recipient player, int question) {
        Seat seat = room.findSeat(player.id());
        return player.spectator()
                || (seat != null && seat.firstQuestion() <= question)
                || archive.findDeparture(roomId, player.id()) >= question;
    }

    /** The order of judgements is not stored, so a new primary starts with those of the latest questions. */
    private SequencedMap<Integer, OutcomeNotice> getRecentNotices() {
        if (recentNotices == null) {
            recentNotices = new LinkedHashMap<>();
            int lastRuled = requireNonNull(state.findRoom(roomId)).getLastRuled();
            for (int question = Math.max(1, lastRuled - MAX_MISSED_RULING_COUNT); question <= lastRuled; question++) {
                if (!archive.listJudgements(roomId, question).isEmpty()) {
                    recentNotices.put(
                            question, requireNonNull(loadParts(question).notice()));
                }
            }
        }
        return recentNotices;
    }

    private void appendRuling(Recipient player, Attachment attachment, int question) {
        SharedParts parts =
                cachedParts != null && cachedParts.header().summary().question() == question
                        ? cachedParts
                        : loadParts(question);
        if (question > attachment.knownRuling) {
            PlayerResult result = player.spectator() ? null : archive.findResult(parts.header(), player.id());
            if (result == null && !player.spectator()) {
                return;
            }
            PlayerOutcome outcome = result == null ? PlayerOutcome.NO_ANSWER : result.toOutcome();
            // A question does not wait for an excluded player, who may therefore have missed its prompt.
            boolean excluded = result != null && !result.eligible();
            // Any of a new session's connections can be the first to deliver the ruling.
            if ((question <= player.lastRuledBeforeSession() || excluded) && parts.body() != null) {
                JudgedAnswer late = player.spectator() ? null : archive.findLateAnswer(roomId, question, player.id());
                String choice = late == null ? outcome.choice() : late.answer().choice();
                attachment.stream.appendMessage(new PrimaryMessage.Recap(
                        attachment.handle,
                        new QuestionRecap(
                                question,
                                parts.body().promptJson(),
                                parts.body().answerWindowMicros(),
                                choice,
                                late != null)));
            }
            attachment.stream.appendMessage(new PrimaryMessage.Ruling(
                    parts.ruling(), List.of(new PrimaryMessage.RulingRecipient(attachment.handle, outcome))));
        }
        if (parts.notice() != null) {
            attachment.stream.appendMessage(new PrimaryMessage.Outcome(attachment.handle, parts.notice()));
        }
    }

    boolean wasJudgedWhileOpen(int question) {
        return requireNonNull(state.findRoom(roomId)).wasJudgedWhileOpen(question);
    }

    /** Returns the players who were disqualified from the open {@code question}. */
    Set<String> findEarlyDisqualifications(int question) {
        return wasJudgedWhileOpen(question)
                ? StoredJudgement.collectDisqualified(archive.listJudgements(roomId, question))
                : Set.of();
    }

    /** Requires that {@code question} is ruled and has a judgement. */
    PrimaryMessage createOutcomeMessage(int question) {
        SequencedMap<Integer, OutcomeNotice> notices = getRecentNotices();
        OutcomeNotice notice = requireNonNull(loadParts(question).notice());
        notices.putLast(question, notice);
        if (notices.size() > MAX_MISSED_RULING_COUNT + 1) {
            notices.pollFirstEntry();
        }
        return new PrimaryMessage.Outcome(PrimaryMessage.Outcome.ALL_CONNECTIONS, notice);
    }

    private SharedParts loadParts(int question) {
        RulingHeader header = requireNonNull(archive.findRuling(roomId, question));
        SharedRuling ruling = new SharedRuling(
                header.summary(),
                archive.readRanking(header, 0, RulingSummary.TOP_COUNT),
                archive.readRuledOutcome(header).winner());
        List<StoredJudgement> judgements = archive.listJudgements(roomId, question);
        cachedParts = new SharedParts(
                header,
                ruling,
                archive.findQuestionBody(header),
                judgements.isEmpty() ? null : createNotice(ruling, judgements));
        return cachedParts;
    }

    private OutcomeNotice createNotice(SharedRuling ruling, List<StoredJudgement> judgements) {
        List<String> topIds = ruling.top().stream().map(RankingEntry::playerId).toList();
        Predicate<String> isShown = playerId ->
                topIds.contains(playerId) || playerId.equals(ruling.summary().winner());
        List<String> disqualified = judgements.stream()
                .map(StoredJudgement::playerId)
                .filter(Objects::nonNull)
                .sorted()
                .toList();
        QuestionOutcome outcome = requireNonNull(judgements.getLast().outcome());
        return new OutcomeNotice(
                roomId,
                ruling.summary().question(),
                judgements.size(),
                outcome.voided(),
                outcome.winner(),
                disqualified.stream().filter(isShown).toList(),
                disqualified.stream().filter(isShown.negate()).toList());
    }
}
