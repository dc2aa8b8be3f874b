package io.fairbuzz.core.primary;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.link.GatewayMessage;
import io.fairbuzz.core.link.PrimaryMessage;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.Seat;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.SharedRuling;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A room with players or an open question, on its primary: admits connections and routes their submissions. */
final class PrimaryRoom {
    final String id;
    final RoomSettings settings;

    /** The seats as proposed, which may be ahead of the committed ones. */
    final Map<String, Player> players = new LinkedHashMap<>();

    private final PrimaryContext context;
    private final LateAnswers lateAnswers;

    /** Not null exactly while the committed room has an open question. */
    private @Nullable Round round;

    /** The last prompt or ruling, until it is sent to everybody. */
    private @Nullable FanOut<?> fanOut;

    private PrimaryRoom(PrimaryContext context, Room committed) {
        this.context = context;
        this.id = committed.getId();
        this.settings = committed.getSettings();
        this.lateAnswers = new LateAnswers(context, id, settings);
    }

    /** Returns the primary's state for the room, creating it if the room was idle. */
    static PrimaryRoom activate(PrimaryContext context, Room committed) {
        return context.rooms.computeIfAbsent(committed.getId(), _ -> new PrimaryRoom(context, committed));
    }

    /** Takes over from an earlier primary. {@code openedAt} is when this replica applied the open question, if known. */
    void recoverState(Room committed, @Nullable Long openedAt) {
        Question question = committed.getOpenQuestion();
        if (question != null) {
            round = new Round(
                    context,
                    this,
                    question,
                    openedAt == null
                            ? QuestionAge.createUnknown(context.readClock())
                            : QuestionAge.createInherited(openedAt));
        }
        for (Seat seat : committed.getSeats()) {
            Player player = addPlayer(seat);
            if (round != null && openedAt != null) {
                round.updatePromptWithheld(player);
            }
            player.awaitReplay();
        }
    }

    @Nullable
    Round getRound() {
        return round;
    }

    void joinPlayer(GatewayLink link, GatewayMessage.Join join, @Nullable Seat committedSeat) {
        Player player = players.get(join.playerId());
        if (player == null) {
            player = addPlayer(new Seat(join.playerId(), 0, join.sessionHash(), List.of(), false, false));
            player.replaceSession(join.sessionHash());
        } else if (player.getSessionHash() != join.sessionHash()) {
            if (join.welcomed()
                    || (committedSeat != null
                            && committedSeat.replacedSessions().contains(join.sessionHash()))) {
                context.pipeline.runAfterCommit(() -> link.sendMessage(
                        new PrimaryMessage.Disconnect(join.handle(), DisconnectReason.SESSION_REPLACED)));
                return;
            }
            player.replaceSession(join.sessionHash());
        }
        Attachment attachment = player.attachConnection(link, join);
        context.pipeline.runAfterCommit(() -> sendWelcome(attachment, join.lastRuling()));
        context.pipeline.requestPacedCommit();
    }

    void removePlayer(Player player) {
        refreshAwaited(player);
        players.remove(player.id);
        deactivateIfIdle();
    }

    void refreshAwaited(Player player) {
        if (round != null) {
            round.refreshAwaited(player);
        }
    }

    /** Starts the round of a question that this primary proposed at {@code proposedAt} and that is now committed. */
    void startRound(Question committed, long proposedAt) {
        round = new Round(context, this, committed, QuestionAge.createProposed(proposedAt, context.readClock()));
        round.sendPrompts();
    }

    /** Completes the previous fan-out, and runs the first step of {@code next}. */
    void startFanOut(FanOut<?> next) {
        if (fanOut != null) {
            fanOut.runStep(Integer.MAX_VALUE);
        }
        fanOut = next;
        if (!runStep()) {
            context.busyRooms.add(this);
        }
    }

    boolean hasFanOut() {
        return fanOut != null;
    }

    /** Continues the fan-out or the ranking, and returns whether it is complete. */
    boolean runStep() {
        if (fanOut == null) {
            return round == null || round.continueRanking();
        }
        if (fanOut.runStep(context.environment.getStepPlayerCount())) {
            fanOut = null;
        }
        return fanOut == null;
    }

    /** Ends the round, whose ruling is committed. */
    void endRound(LateAnswers.WinCondition condition) {
        round = null;
        lateAnswers.setWinCondition(condition);
        deactivateIfIdle();
    }

    void receiveAnswer(Attachment attachment, GatewayMessage.SubmitAnswer message) {
        Round collecting = findCollectingRound(message.question());
        if (collecting != null) {
            collecting.receiveAnswer(attachment, message);
        } else {
            context.pipeline.runAfterCommit(() -> lateAnswers.receiveAnswer(attachment, message));
        }
    }

    void receivePass(Attachment attachment, GatewayMessage.SubmitPass message) {
        Round collecting = findCollectingRound(message.question());
        if (collecting != null) {
            collecting.receivePass(attachment.player);
        }
        context.pipeline.runAfterCommit(() -> attachment.sendReply(message.submissionId(), null));
    }

    void receiveExpiry(Attachment attachment, GatewayMessage.ReportExpiry message) {
        Round collecting = findCollectingRound(message.question());
        if (collecting != null) {
            attachment.expiredQuestion = message.expired() ? message.question() : 0;
            collecting.recordAllowance(message.allowanceMicros());
            // For an away connection, the wait for a delayed join began when it went away.
            if (message.expired() && message.silent() && !attachment.away) {
                attachment.player.awaitDelayedJoin();
            }
            collecting.refreshAwaited(attachment.player);
        }
    }

    private @Nullable Round findCollectingRound(int question) {
        return round != null && round.getNumber() == question && !round.isClosed() ? round : null;
    }

    private Player addPlayer(Seat seat) {
        Player player = new Player(context, this, seat);
        players.put(player.id, player);
        return player;
    }

    /** Sends the welcome, the last ruling unless the connection has it, and the open question, all in one batch. */
    private void sendWelcome(Attachment attachment, int knownRuling) {
        Player player = attachment.player;
        if (!player.attachments.contains(attachment)) {
            return;
        }
        if (fanOut != null) {
            // The older connections get the message first, as in a fan-out without steps, and this one gets it once.
            fanOut.sendNow(player);
        }
        player.markWelcomed(attachment);
        attachment.link.sendMessage(new PrimaryMessage.Welcome(attachment.handle, settings));

        Archive archive = context.state.getArchive();
        RulingHeader header = context.state.findLastRuling(requireNonNull(context.state.findRoom(id)), player.id);
        PlayerResult result = (header == null || header.summary().question() <= knownRuling)
                ? null
                : archive.findResult(header, player.id);
        if (header != null && result != null) {
            SharedRuling ruling =
                    new SharedRuling(header.summary(), archive.readRanking(header, 0, RulingSummary.TOP_COUNT));
            attachment.link.appendMessage(new PrimaryMessage.Ruling(
                    ruling, List.of(new PrimaryMessage.RulingRecipient(attachment.handle, result.toOutcome()))));
        }
        if (round != null) {
            round.resumeConnection(attachment);
        }
    }

    private void deactivateIfIdle() {
        if (players.isEmpty() && round == null) {
            context.rooms.remove(id);
        }
    }
}
