package io.fairbuzz.core.primary;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.link.GatewayMessage;
import io.fairbuzz.core.link.GatewayPacket;
import io.fairbuzz.core.link.LinkTimeouts;
import io.fairbuzz.core.link.PrimaryMessage;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.model.DisconnectReason;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The decisions of one shard in one term. Everything here is volatile: the next primary rebuilds it from the log and the gateways' replay. */
final class Primary {
    private static final long IDLE_TICK_MICROS = 1_000_000;

    private final PrimaryContext context;
    private final HostCommands hostCommands;
    private final Map<Long, GatewayLink> links = new LinkedHashMap<>();
    private long tickedAt;

    Primary(PrimaryContext context, Map<String, Long> openedAtByRoom) {
        this.context = context;
        this.hostCommands = new HostCommands(context);
        this.tickedAt = context.readClock();
        for (Room committed : context.state.getLiveRooms()) {
            PrimaryRoom.activate(context, committed).recoverState(committed, openedAtByRoom.get(committed.getId()));
        }
    }

    long getTerm() {
        return context.term;
    }

    /** Applies the oldest uncommitted record of this term, and returns whether it took effect. */
    boolean applyRecord(LogRecord record) {
        boolean effective = context.state.applyRecord(
                record, (ruling, _) -> requireNonNull(context.proposedRankings.remove(ruling.roomId())));
        context.pipeline.onRecordApplied(effective);
        return effective;
    }

    void submitRequest(HostRequest request, Consumer<HostReply> reply) {
        hostCommands.submitRequest(request, reply);
    }

    /** Returns false if {@code batch} neither opens nor continues a link. */
    boolean receiveBatch(String fromNodeId, long gatewayId, GatewayPacket.Batch batch) {
        context.readClock();
        GatewayLink link = links.get(gatewayId);
        if (batch.sequence() == 0 && (link == null || batch.epoch() > link.epoch)) {
            if (link != null) {
                dropAttachments(link);
            }
            link = new GatewayLink(context, fromNodeId, gatewayId, batch.epoch());
            links.put(gatewayId, link);
        }
        if (link == null || !link.acceptBatch(batch)) {
            return false;
        }
        for (GatewayMessage message : batch.messages()) {
            receiveMessage(link, message);
        }
        return true;
    }

    /** A linked gateway probes its primary when it hears nothing from it, so prompts may not be reaching its players. */
    void receiveProbe(long gatewayId) {
        GatewayLink link = links.get(gatewayId);
        if (link != null && !link.attachments.isEmpty()) {
            context.recordOutage(LinkTimeouts.STALL_MICROS);
        }
    }

    long flush() {
        long now = context.readClock();
        if (now - tickedAt >= PrimaryContext.TICK_MICROS / 2) {
            tickedAt = now;
            checkLinks();
            if (context.pipeline.isStalled(now) || !context.environment.isAcceptingPlayers()) {
                context.recordOutage(LinkTimeouts.STALL_MICROS);
            }
            context.absences.expireTimers(now);
        }
        context.busyRooms.removeIf(PrimaryRoom::runStep);
        context.changedRounds.removeIf(round -> round.processChanges(now));
        for (GatewayLink link = context.unflushedLinks.poll(); link != null; link = context.unflushedLinks.poll()) {
            link.flush();
        }
        context.pipeline.flush(now);
        boolean idle = links.isEmpty() && context.rooms.isEmpty() && context.pipeline.isIdle();
        long intervalMicros = idle ? IDLE_TICK_MICROS : PrimaryContext.TICK_MICROS;
        context.serviceClock.setTickInterval(intervalMicros);
        return context.busyRooms.isEmpty() ? intervalMicros : 0;
    }

    void stop() {
        links.values().forEach(GatewayLink::sendReset);
        hostCommands.failPendingRequests();
    }

    private void receiveMessage(GatewayLink link, GatewayMessage message) {
        Attachment attachment = link.attachments.get(message.handle());
        if (attachment == null) {
            if (message instanceof GatewayMessage.Join join) {
                joinRoom(link, join);
            } else if (message instanceof GatewayMessage.ReportOverload) {
                context.outages.recordOverload(context.readClock());
            }
            return;
        }
        Player player = attachment.player;
        switch (message) {
            case GatewayMessage.SubmitAnswer answer -> player.room.receiveAnswer(attachment, answer);
            case GatewayMessage.SubmitPass pass -> player.room.receivePass(attachment, pass);
            case GatewayMessage.ReportExpiry expiry -> player.room.receiveExpiry(attachment, expiry);
            case GatewayMessage.ReportAway report -> player.setConnectionAway(attachment, report.away());
            case GatewayMessage.ReportIsolation _ -> player.receiveIsolationReport();
            case GatewayMessage.Detach detach -> player.detachConnection(attachment, detach);
            case GatewayMessage.Join _, GatewayMessage.ReportOverload _ ->
                throw new IllegalStateException("the link already has the handle of " + message);
        }
    }

    private void joinRoom(GatewayLink link, GatewayMessage.Join join) {
        Room committed = context.readOnly ? null : context.state.findRoom(join.roomId());
        if (committed != null) {
            PrimaryRoom.activate(context, committed).joinPlayer(link, join, committed.findSeat(join.playerId()));
            return;
        }
        context.pipeline.proposeRecord(
                new LogRecord.ConfirmLeadership(),
                _ -> link.sendMessage(new PrimaryMessage.Disconnect(join.handle(), DisconnectReason.UNKNOWN_ROOM)));
    }

    private void checkLinks() {
        for (Iterator<GatewayLink> iterator = links.values().iterator(); iterator.hasNext(); ) {
            GatewayLink link = iterator.next();
            if (link.getSilenceMicros() > LinkTimeouts.GATEWAY_LOST_MICROS) {
                iterator.remove();
                dropAttachments(link);
                link.sendReset();
                continue;
            }
            if (link.getSilenceMicros() > LinkTimeouts.STALL_MICROS && !link.attachments.isEmpty()) {
                context.recordOutage(link.getSilenceMicros());
            }
            link.sendDueHeartbeat();
        }
    }

    private static void dropAttachments(GatewayLink link) {
        for (Attachment attachment : List.copyOf(link.attachments.values())) {
            attachment.player.loseConnection(attachment);
        }
    }
}
