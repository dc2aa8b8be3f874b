package io.fairbuzz.core.primary.room;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.primary.roster.Attachment;
import io.fairbuzz.core.primary.roster.Player;
import io.fairbuzz.core.primary.roster.Roster;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.timing.ServiceClock;
import java.util.function.BiConsumer;

/** Probes the connections of a room's silent players, and lets their standbys stand in for the main connections. */
final class Hedger {
    private final Roster roster;
    private final ReplicaEnvironment environment;
    private final ServiceClock clock;
    private final BiConsumer<Player, Attachment> subscribeStandby;

    /** {@code subscribeStandby} sends a standby the rulings that it may lack, and the open question. */
    Hedger(
            Roster roster,
            ReplicaEnvironment environment,
            ServiceClock clock,
            BiConsumer<Player, Attachment> subscribeStandby) {
        this.roster = roster;
        this.environment = environment;
        this.clock = clock;
        this.subscribeStandby = subscribeStandby;
    }

    /** Call before the player's prompt. A standby whose main connection has recovered is idle again. */
    void recordOpening(Player player) {
        if (!player.spectator && player.wait.isHedging()) {
            sendDueProbes(player, !player.away);
            return;
        }
        for (Attachment attachment : player.getAttachments()) {
            attachment.welcomed &= !attachment.isStandby();
        }
    }

    /** Call for a new main connection. A client that has changed networks has abandoned its standby without a close. */
    void recordMainJoin(Player player) {
        for (Attachment attachment : player.getAttachments()) {
            if (attachment.isStandby()) {
                attachment.stream.sendMessage(new PrimaryMessage.Probe(attachment.handle, true));
            }
        }
    }

    /** Tells the gateways of the player's main connections when the first responsive standby appears, or the last one ends. */
    private static void announceStandby(Player player) {
        boolean available = false;
        for (Attachment attachment : player.getAttachments()) {
            available |= attachment.isResponsiveStandby();
        }
        for (Attachment attachment : player.getAttachments()) {
            if (!attachment.isStandby() && attachment.standbyAnnounced != available) {
                attachment.standbyAnnounced = available;
                attachment.stream.sendMessage(new PrimaryMessage.StandbyState(attachment.handle, available));
            }
        }
    }

    /**
     * Call after each change of {@link Player#wait}.
     *
     * @param renewed whether earlier probes do not suffice
     */
    void sendDueProbes(Player player, boolean renewed) {
        if (environment.getProtocolVersion() >= NodeProtocol.VERSION_6) {
            announceStandby(player);
        }
        if (player.spectator || player.removed || !roster.policy.startProbes(player.wait, renewed, clock.readClock())) {
            return;
        }
        for (Attachment attachment : player.getAttachments()) {
            if (attachment.admitted) {
                attachment.stream.sendMessage(new PrimaryMessage.Probe(attachment.handle, false));
            }
            if (attachment.admitted && !attachment.welcomed) {
                subscribeStandby.accept(player, attachment);
            }
        }
    }
}
