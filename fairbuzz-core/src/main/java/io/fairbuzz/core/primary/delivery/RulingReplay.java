package io.fairbuzz.core.primary.delivery;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.log.CurrentGrading;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.Seat;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.CorrectPlayers;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.OutcomeNotice;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.QuestionRecap;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.core.model.ShowVerdict;
import io.fairbuzz.core.primary.roster.Attachment;
import io.fairbuzz.core.primary.roster.GatewayStream;
import io.fairbuzz.core.primary.roster.Player;
import io.fairbuzz.core.primary.roster.Roster;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.stream.SessionIdentity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a room's rulings and judgements back from the archive, for a joining connection or after a judgement. */
public final class RulingReplay {
    private static final int MAX_MISSED_RULING_COUNT = 8;

    /** What all connections receive of one question. {@code notice} is null without judgements. */
    private record SharedParts(
            RulingHeader header,
            SharedRuling ruling,
            @Nullable RecapBody body,
            @Nullable OutcomeNotice notice,
            @Nullable ShowFrames show) {
        /** Covers the header, the top ten and a reveal. */
        private static final long RULING_BYTES = 4096;

        long estimateHeapBytes() {
            return RULING_BYTES
                    + (body == null ? 0 : 2L * body.promptJson().length())
                    + (notice == null ? 0 : estimateNoticeBytes(notice))
                    + (show == null ? 0 : show.estimateHeapBytes());
        }
    }

    /** The fields of {@link QuestionSettings} that a recap needs. The others can list thousands of players. */
    private record RecapBody(String promptJson, long answerWindowMicros) {
        RecapBody(QuestionSettings settings) {
            this(settings.promptJson(), settings.answerWindowMicros());
        }
    }

    /** The fields of {@link Player} with the same names. */
    private record Recipient(String id, boolean spectator, int lastRuledBeforeSession) {}

    private final String roomId;
    private final ShardState state;
    private final Archive archive;
    private final DeliveryCache.Entry<SharedParts> cachedParts;
    /** The outcomes of {@link #judgedQuestions}, in that order. */
    private final DeliveryCache.Entry<List<OutcomeNotice>> cachedNotices;

    /** The most recently judged questions, oldest first. Null until the first use. */
    private @Nullable SequencedSet<Integer> judgedQuestions;

    /** For a short use, during which nothing is evicted. */
    public RulingReplay(String roomId, ShardState state) {
        this(roomId, state, new DeliveryCache(() -> Long.MAX_VALUE));
    }

    public RulingReplay(String roomId, ShardState state, DeliveryCache cache) {
        this.cachedParts = cache.createEntry(SharedParts::estimateHeapBytes);
        this.cachedNotices = cache.createEntry(notices ->
                notices.stream().mapToLong(RulingReplay::estimateNoticeBytes).sum());
        this.roomId = roomId;
        this.state = state;
        this.archive = state.getArchive();
    }

    /** Appends the rulings that the connection may lack to the welcome, and the current outcomes of those questions
     * and of the player's recently judged ones. */
    public void appendLastRuling(Player player, Attachment attachment) {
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
        if (omitWithheld(question) < question && question <= player.lastRuledBeforeSession) {
            appendWithheldRecap(player, attachment, question);
        }
    }

    /** Lets a reloaded page show the question whose release it awaits. The player's own choice reveals nothing. */
    private void appendWithheldRecap(Player player, Attachment attachment, int question) {
        RulingHeader header = requireNonNull(archive.findRuling(roomId, question));
        PlayerResult result = player.spectator ? null : archive.findResult(header, player.id);
        if (result != null || player.spectator) {
            String choice = result == null ? null : result.toOutcome().choice();
            appendRecap(
                    new Recipient(player.id, player.spectator, question),
                    attachment,
                    question,
                    new RecapBody(requireNonNull(archive.findQuestionBody(header))),
                    choice);
        }
    }

    private void appendRecap(
            Recipient player, Attachment attachment, int question, RecapBody body, @Nullable String boundChoice) {
        JudgedAnswer late = player.spectator() ? null : archive.findLateAnswer(roomId, question, player.id());
        String choice = late == null ? boundChoice : late.answer().choice();
        attachment.stream.appendMessage(new PrimaryMessage.Recap(
                attachment.handle,
                new QuestionRecap(question, body.promptJson(), body.answerWindowMicros(), choice, late != null)));
    }

    /** Sends the ruling of {@code question}, which was withheld at the connection's welcome, and its current outcome. */
    void sendReleasedRuling(Player player, Attachment attachment, int question) {
        attachment.stream.flushIfFull();
        appendRuling(new Recipient(player.id, player.spectator, player.lastRuledBeforeSession), attachment, question);
    }

    /** Like {@link #appendLastRuling}, for a replayed connection that the closed {@code room} does not admit. */
    public void appendFinalRulings(Room room, SessionIdentity identity, Attachment attachment) {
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
        for (OutcomeNotice notice : listRecentNotices()) {
            if (notice.question() < Math.min(firstMissed, question) && mayHavePlayed(room, player, notice.question())) {
                attachment.stream.appendMessage(
                        new PrimaryMessage.Outcome(attachment.handle, notice.selectRecipients(List.of(player.id()))));
            }
        }
    }

    /**
     * Returns the earliest question whose ruling the session of a new connection may have missed. A response to a
     * question confirms the rulings before it, because they precede its prompt on every connection. The ruling that
     * another connection has confirmed is repeated, because a gateway sends no outcome before its ruling.
     */
    private int findFirstUnconfirmedRuling(Recipient player, Attachment attachment, int lastQuestion) {
        int receivedRuling = Math.max(attachment.knownRuling, attachment.confirmedRuling);
        int minQuestion = attachment.startsSession && !attachment.joinedWithoutSeat
                ? lastQuestion
                : Math.max(Math.max(1, receivedRuling), lastQuestion - MAX_MISSED_RULING_COUNT);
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

    private List<OutcomeNotice> listRecentNotices() {
        if (getJudgedQuestions().isEmpty()) {
            return List.of();
        }
        List<OutcomeNotice> notices = cachedNotices.findValue();
        return notices != null
                ? notices
                : cachedNotices.putValue(getJudgedQuestions().stream()
                        .map(question -> requireNonNull(loadParts(question).notice()))
                        .toList());
    }

    private static long estimateNoticeBytes(OutcomeNotice notice) {
        CorrectPlayers correct = notice.correctPlayers();
        return DeliveryCache.LISTED_ID_BYTES
                * (RulingSummary.TOP_COUNT
                        + notice.otherDisqualified().size()
                        + (correct == null ? 0 : correct.others().size()));
    }

    /** The order of judgements is not stored, so a new primary starts with those of the latest questions. */
    private SequencedSet<Integer> getJudgedQuestions() {
        if (judgedQuestions == null) {
            judgedQuestions = new LinkedHashSet<>();
            int lastRuled = requireNonNull(state.findRoom(roomId)).getLastRuled();
            for (int question = Math.max(1, lastRuled - MAX_MISSED_RULING_COUNT); question <= lastRuled; question++) {
                ShowVerdict verdict = archive.getShows().findVerdict(roomId, question);
                if (verdict == null
                        ? !archive.listJudgements(roomId, question).isEmpty()
                        : verdict.judgementCount() > 0) {
                    judgedQuestions.add(question);
                }
            }
        }
        return judgedQuestions;
    }

    private void appendRuling(Recipient player, Attachment attachment, int question) {
        SharedParts parts = getParts(question);
        if (question > attachment.knownRuling) {
            PlayerResult result = player.spectator() ? null : archive.findResult(parts.header(), player.id());
            if (result == null && !player.spectator()) {
                return;
            }
            PlayerOutcome roomOutcome = result == null ? PlayerOutcome.NO_ANSWER : result.toOutcome();
            PlayerOutcome outcome =
                    parts.show() == null ? roomOutcome : parts.show().convertOutcome(roomOutcome);
            // A question does not wait for an excluded player, who may therefore have missed its prompt.
            boolean excluded = result != null && !result.eligible();
            // Any of a new session's connections can be the first to deliver the ruling.
            if ((question <= player.lastRuledBeforeSession() || excluded) && parts.body() != null) {
                appendRecap(player, attachment, question, parts.body(), outcome.choice());
            }
            attachment.stream.appendMessage(new PrimaryMessage.Ruling(
                    parts.ruling(), List.of(new PrimaryMessage.RulingRecipient(attachment.handle, outcome))));
        }
        if (parts.notice() != null) {
            attachment.stream.appendMessage(new PrimaryMessage.Outcome(
                    attachment.handle, parts.notice().selectRecipients(List.of(player.id()))));
        }
    }

    public boolean wasJudgedWhileOpen(int question) {
        return requireNonNull(state.findRoom(roomId)).wasJudgedWhileOpen(question);
    }

    /** Returns the players who were disqualified from the open {@code question}. */
    public Set<String> findEarlyDisqualifications(int question) {
        return wasJudgedWhileOpen(question)
                ? StoredJudgement.collectDisqualified(archive.listJudgements(roomId, question))
                : Set.of();
    }

    /** Requires that {@code question} is ruled and has a judgement. */
    public void sendOutcome(int question, Roster roster) {
        SequencedSet<Integer> questions = getJudgedQuestions();
        OutcomeNotice notice = requireNonNull(loadParts(question).notice());
        questions.addLast(question);
        if (questions.size() > MAX_MISSED_RULING_COUNT + 1) {
            questions.removeFirst();
        }
        cachedNotices.clearValue();
        Map<GatewayStream, List<String>> recipientIds = new HashMap<>();
        if (notice.correctPlayers() != null) {
            for (Player member : roster.listMembers()) {
                member.getAttachments()
                        .forEach(attachment -> recipientIds
                                .computeIfAbsent(attachment.stream, _ -> new ArrayList<>())
                                .add(member.id));
            }
        }
        roster.getStreams()
                .forEach(stream -> stream.sendMessage(new PrimaryMessage.Outcome(
                        PrimaryMessage.Outcome.ALL_CONNECTIONS,
                        notice.selectRecipients(recipientIds.getOrDefault(stream, List.of())))));
    }

    private SharedParts getParts(int question) {
        SharedParts parts = cachedParts.findValue();
        return parts != null && parts.header().summary().question() == question ? parts : loadParts(question);
    }

    private SharedParts loadParts(int question) {
        RulingHeader header = requireNonNull(archive.findRuling(roomId, question));
        QuestionSettings body = archive.findQuestionBody(header);
        ShowFrames show = header.isSeal() ? ShowFrames.find(archive, roomId, question) : null;
        if (show != null) {
            return cacheParts(header, show.createRuling(requireNonNull(body)), body, show.createNotice(), show);
        }
        SharedRuling ruling = new SharedRuling(
                header.summary(),
                archive.readRanking(header, 0, RulingSummary.TOP_COUNT),
                archive.readRuledOutcome(header).winner(),
                null,
                archive.findReveal(roomId, question),
                body != null && body.isGradedByHost());
        List<StoredJudgement> judgements = archive.listJudgements(roomId, question);
        return cacheParts(header, ruling, body, judgements.isEmpty() ? null : createNotice(ruling, judgements), null);
    }

    private SharedParts cacheParts(
            RulingHeader header,
            SharedRuling ruling,
            @Nullable QuestionSettings body,
            @Nullable OutcomeNotice notice,
            @Nullable ShowFrames show) {
        return cachedParts.putValue(new SharedParts(
                header,
                ruling,
                body == null ? null : new RecapBody(body),
                notice == null ? null : CurrentGrading.addCorrectPlayers(archive, header, ruling, notice),
                show));
    }

    private static OutcomeNotice createNotice(SharedRuling ruling, List<StoredJudgement> judgements) {
        List<String> topIds = ruling.top().stream().map(RankingEntry::playerId).toList();
        Predicate<String> isShown = playerId ->
                topIds.contains(playerId) || playerId.equals(ruling.summary().winner());

        QuestionOutcome outcome = requireNonNull(judgements.getLast().outcome());
        return OutcomeNotice.create(
                ruling.summary(),
                judgements.size(),
                outcome.voided(),
                outcome.winner(),
                StoredJudgement.collectDisqualified(judgements),
                isShown);
    }
}
