package io.fairbuzz.core.gateway;

import io.fairbuzz.core.link.GatewayMessage;
import io.fairbuzz.core.link.GatewayPacket;
import io.fairbuzz.core.link.LinkTimeouts;
import io.fairbuzz.core.link.PrimaryMessage;
import io.fairbuzz.core.link.ReplicaPacket;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.SharedRuling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gateway's connections on one shard, and its link to that shard's primary. Timeouts use service time. */
final class ShardLink {
    /** Longer than an election, and short enough for players to move within their reconnect grace. */
    private static final long REDIRECT_TIMEOUT_MICROS = 2_000_000;

    private final GatewayContext context;
    private final int shard;
    private final PrimaryLocator locator;
    private final Map<String, GatewayRoom> rooms = new HashMap<>();
    private final Map<Integer, PlayerSession> sessions = new LinkedHashMap<>();
    private List<GatewayMessage> outbox = new ArrayList<>();

    /** Null while no link is open. Messages are then dropped, because the next link starts with a replay. */
    private @Nullable String primary;

    private long term;
    private long epoch;
    private long nextSentSequence;
    private long nextReceivedSequence;
    private long lastSentAt;
    private long lastReceivedAt;
    private boolean suspected;
    private boolean overloaded;

    ShardLink(GatewayContext context, int shard) {
        this.context = context;
        this.shard = shard;
        this.locator = new PrimaryLocator(context.network, shard);
    }

    GatewayRoom getRoom(String roomId) {
        return rooms.computeIfAbsent(roomId, _ -> new GatewayRoom(context, this, roomId));
    }

    void addSession(PlayerSession session) {
        if (sessions.isEmpty() && primary == null) {
            lastReceivedAt = context.serviceClock.getServiceTime();
            locator.probeReplicas(lastReceivedAt);
        }
        sessions.put(session.handle, session);

        session.room.sessions.add(session);
        session.sendJoin(0);
    }

    void removeSession(PlayerSession session) {
        GatewayRoom room = session.room;
        sessions.remove(session.handle);
        if (room.sessions.remove(session) && room.sessions.isEmpty()) {
            rooms.remove(room.roomId);
            context.openRooms.remove(room);
        }
    }

    void sendMessage(GatewayMessage message) {
        if (primary != null) {
            if (outbox.isEmpty()) {
                context.unflushedLinks.add(this);
            }
            outbox.add(message);
        }
    }

    /** The report travels with the next batch or heartbeat. */
    void markOverload() {
        overloaded = primary != null;
    }

    void flush() {
        if (primary != null) {
            if (overloaded) {
                overloaded = false;
                // First, because it changes how the primary treats the timeouts in this batch.
                outbox.addFirst(new GatewayMessage.ReportOverload());
            }
            context.network.sendPacket(
                    primary, shard, new GatewayPacket.Batch(term, epoch, nextSentSequence++, outbox));
            outbox = new ArrayList<>();
            lastSentAt = context.serviceClock.getServiceTime();
        }
    }

    void suspectNode(String nodeId) {
        suspected |= nodeId.equals(primary);
    }

    void tick() {
        if (sessions.isEmpty()) {
            flush();
            closeLink();
            return;
        }
        long serviceTime = context.serviceClock.getServiceTime();
        long silenceMicros = serviceTime - lastReceivedAt;
        if (silenceMicros > REDIRECT_TIMEOUT_MICROS && !context.hasQueuedPackets && locator.isCutOff(serviceTime)) {
            // Without a Detach, the primary treats these players as lost with their gateway and grants the grace.
            closeLink();
            List.copyOf(sessions.values())
                    .forEach(session -> dropSession(session, DisconnectReason.PRIMARY_UNREACHABLE));
            return;
        }
        if (primary == null || suspected || silenceMicros > LinkTimeouts.STALL_MICROS) {
            locator.probeReplicas(serviceTime);
        } else {
            locator.verifyPrimary(primary, serviceTime);
        }
        if (outbox.isEmpty() && serviceTime - lastSentAt >= LinkTimeouts.HEARTBEAT_MICROS) {
            flush();
        }
    }

    void receivePacket(String fromNodeId, ReplicaPacket packet) {
        switch (packet) {
            case ReplicaPacket.ProbeReply reply -> {
                locator.recordReply(fromNodeId, reply.leader(), context.serviceClock.getServiceTime());
                if (reply.primaryTerm() > term || (reply.primaryTerm() == term && term > 0 && primary == null)) {
                    openLink(fromNodeId, reply.primaryTerm());
                } else if (reply.leader() != null && !reply.leader().equals(primary)) {
                    suspected = true;
                }
            }
            case ReplicaPacket.Reset reset -> {
                if (reset.epoch() == epoch) {
                    closeLink();
                }
            }
            case ReplicaPacket.Batch batch -> {
                if (primary != null && batch.epoch() == epoch) {
                    receiveBatch(batch);
                }
            }
        }
    }

    private void openLink(String nodeId, long primaryTerm) {
        closeLink();
        primary = nodeId;
        term = primaryTerm;
        epoch++;
        nextSentSequence = 0;
        nextReceivedSequence = 0;
        long outageMicros = getOutageMicros();
        sessions.values().forEach(session -> session.sendJoin(outageMicros));
    }

    /** Returns the link's silence plus the recent pauses, because a batch that was queued during a pause proves no contact. */
    private long getOutageMicros() {
        long pausedMicros =
                context.serviceClock.getPausedMicrosSince(context.readClock() - 2 * LinkTimeouts.MAX_FRAME_GAP_MICROS);
        return context.serviceClock.getServiceTime() - lastReceivedAt + pausedMicros;
    }

    private void closeLink() {
        primary = null;
        outbox.clear();
    }

    private void receiveBatch(ReplicaPacket.Batch batch) {
        if (batch.sequence() != nextReceivedSequence++) {
            closeLink();
            return;
        }
        suspected = false;
        batch.messages().forEach(this::receiveMessage);
        for (PrimaryMessage message : batch.messages()) {
            if (message instanceof PrimaryMessage.Welcome welcome) {
                withSession(welcome.handle(), PlayerSession::completeJoin);
            }
        }
        lastReceivedAt = context.serviceClock.getServiceTime();
    }

    private void receiveMessage(PrimaryMessage message) {
        switch (message) {
            case PrimaryMessage.Welcome welcome ->
                withSession(welcome.handle(), session -> {
                    session.room.setSettings(welcome.settings());
                    session.onWelcome();
                });
            case PrimaryMessage.Disconnect disconnect ->
                withSession(disconnect.handle(), session -> dropSession(session, disconnect.reason()));
            case PrimaryMessage.Resume resume ->
                withSession(resume.handle(), session -> session.resumeQuestion(resume));
            case PrimaryMessage.Reply reply ->
                withSession(reply.handle(), session -> session.deliverReply(reply.submissionId(), reply.refusal()));
            case PrimaryMessage.Cutoff cutoff ->
                withRoom(cutoff.roomId(), room -> room.lowerCutoff(cutoff.question(), cutoff.cutoffMicros()));
            case PrimaryMessage.Prompt prompt ->
                withRoom(prompt.roomId(), room -> {
                    room.openQuestion(prompt);
                    for (PrimaryMessage.PromptRecipient recipient : prompt.recipients()) {
                        withSession(recipient.handle(), session -> session.deliverPrompt(room.getPrompt(), recipient));
                    }
                });
            case PrimaryMessage.Ruling(SharedRuling ruling, List<PrimaryMessage.RulingRecipient> recipients) ->
                withRoom(ruling.summary().roomId(), room -> {
                    room.closeQuestion(ruling.summary().question());
                    for (PrimaryMessage.RulingRecipient recipient : recipients) {
                        withSession(recipient.handle(), session -> session.deliverRuling(ruling, recipient.outcome()));
                    }
                });
        }
    }

    /** Closes the connection and discards its submissions, which the client resends elsewhere. */
    private void dropSession(PlayerSession session, DisconnectReason reason) {
        session.disconnect(reason);
        removeSession(session);
    }

    private void withSession(int handle, Consumer<PlayerSession> action) {
        PlayerSession session = sessions.get(handle);
        if (session != null) {
            action.accept(session);
        }
    }

    private void withRoom(String roomId, Consumer<GatewayRoom> action) {
        GatewayRoom room = rooms.get(roomId);
        if (room != null) {
            action.accept(room);
        }
    }
}
