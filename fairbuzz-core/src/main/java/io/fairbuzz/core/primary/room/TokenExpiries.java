package io.fairbuzz.core.primary.room;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.log.Participant;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.primary.roster.Attachment;
import io.fairbuzz.core.primary.roster.Player;
import io.fairbuzz.core.primary.roster.Roster;
import io.fairbuzz.core.round.Round;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.wait.ConnectionState.CloseCause;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Ends a room's connections whose tokens have expired, but never during a question or while its ruling is withheld. */
final class TokenExpiries {
    /** A gateway reports an expiry at its next check of the connection, and the primary sends prompts until then. */
    private static final long MAX_REPORT_DELAY_MICROS = 30_000_000;

    /** Clients replace a connection attempt sooner. */
    private static final long MAX_JOIN_DELAY_MICROS = 10_000_000;

    private final Roster roster;
    private final Archive archive;
    private final Map<Attachment, Player> expiredConnections = new LinkedHashMap<>();

    TokenExpiries(Roster roster, Archive archive) {
        this.roster = roster;
        this.archive = archive;
    }

    /** Returns whether {@code join} is from a player of the ruled question {@code withheld}, or 0, whose token lasted until its opening. */
    boolean awaitsRuling(GatewayMessage.Join join, int withheld) {
        RulingHeader header =
                withheld == 0 || join.identity().spectator() ? null : archive.findRuling(roster.roomId, withheld);
        if (header == null) {
            return false;
        }
        PlayerResult result = archive.findResult(header, join.identity().playerId());
        if (result == null) {
            return false;
        }
        if (result.judged() != null || result.passed()) {
            return true;
        }
        QuestionSettings body = archive.findQuestionBody(header);
        return body != null && -join.tokenLifetimeMicros() <= body.answerWindowMicros() + MAX_REPORT_DELAY_MICROS;
    }

    /** Returns whether the token of {@code join} is valid, or may have counted as valid when the {@code open} round began. */
    static boolean admitsJoin(GatewayMessage.Join join, @Nullable Round open, long now) {
        if (join.tokenLifetimeMicros() > 0 || join.welcomed()) {
            return true;
        }
        if (open == null || join.identity().spectator()) {
            return false;
        }
        Participant participant =
                open.getCommitted().findParticipant(join.identity().playerId());
        if (participant == null || !participant.seated()) {
            return false;
        }
        boolean wasPrompted =
                participant.sessionHash() == join.identity().sessionHash() && !participant.promptWithheld();
        long graceMicros = wasPrompted ? MAX_REPORT_DELAY_MICROS : 0;
        long ageMicros = open.getAge().getMaxMicros(now);
        return ageMicros == Durations.UNKNOWN || ageMicros + graceMicros >= -join.tokenLifetimeMicros();
    }

    /** Returns whether the client may have got a new token while {@code join} was on its way. */
    static boolean hasJustExpired(GatewayMessage.Join join) {
        return -join.tokenLifetimeMicros() <= MAX_JOIN_DELAY_MICROS;
    }

    /** Requires that the connection is welcomed. */
    void addConnection(Player player, Attachment attachment) {
        expiredConnections.put(attachment, player);
    }

    /** Keeps the seats, because the clients may have new tokens. Requires that the last ruling has been sent. */
    void closeConnections(long now) {
        expiredConnections.forEach((attachment, player) -> {
            if (!attachment.detached) {
                attachment.sendDisconnect(DisconnectReason.TOKEN_RENEWAL_REQUIRED);
                attachment.closeCause = CloseCause.TOKEN_EXPIRY;
                roster.detachConnection(player, attachment, false, now);
            }
        });
        expiredConnections.clear();
    }
}
