package io.fairbuzz.core.primary.delivery;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.Standing;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.primary.roster.Attachment;
import io.fairbuzz.core.primary.roster.GatewayStream;
import io.fairbuzz.core.primary.roster.Member;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.stream.SessionIdentity;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Sends players their standings, which it reads from this primary's {@link Scorekeeper} or from that of a show's root. */
public final class StandingsPublisher {
    /** Lets the rooms of one verdict share their requests. */
    private static final long BATCH_DELAY_MICROS = 10_000;

    private static final long RETRY_DELAY_MICROS = 500_000;
    private static final long CLOSE_TIMEOUT_MICROS = 2_000_000;
    private static final int MAX_REQUEST_PLAYER_COUNT = 8_192;

    /** Some members of one room. */
    private record Audience(String roomId, List<? extends Member> members) {}

    /** A replayed connection that a closed room does not admit. */
    private record ClosingMember(String playerId, Attachment attachment) implements Member {
        @Override
        public String getId() {
            return playerId;
        }

        @Override
        public List<Attachment> getAttachments() {
            return attachment.detached ? List.of() : List.of(attachment);
        }
    }

    private final ShardState state;
    private final Scorekeeper scorekeeper;
    private final ReplicaEnvironment environment;
    private final TimerQueue timers;
    private final TimerQueue.Timer batchTimer;
    private final Map<String, List<Audience>> audiencesByShow = new LinkedHashMap<>();

    /** By room ID, the audiences that await their standings. */
    private final Map<String, Integer> pendingCounts = new HashMap<>();

    public StandingsPublisher(ShardState state, ReplicaEnvironment environment, TimerQueue timers) {
        this.state = state;
        this.scorekeeper = new Scorekeeper(state, environment, timers);
        this.environment = environment;
        this.timers = timers;
        this.batchTimer = timers.createTimer(this::sendShowRequests);
    }

    public void readStandings(HostRequest.GetStandings request, Consumer<HostReply> reply) {
        scorekeeper.readStandings(request, reply);
    }

    /** Sends the standings of {@code standingsId}, which is {@code roomId} or a show's ID, to the connections of {@code members}. */
    void publishStandings(String standingsId, String roomId, List<? extends Member> members) {
        for (List<? extends Member> group : members.stream()
                .gather(Gatherers.windowFixed(environment.getStepPlayerCount()))
                .toList()) {
            Audience audience = new Audience(roomId, group);
            pendingCounts.merge(roomId, 1, Integer::sum);
            if (standingsId.equals(roomId)) {
                scorekeeper.readStandings(
                        createRequest(roomId, List.of(audience)),
                        reply -> receiveReply(roomId, List.of(audience), reply));
            } else {
                queueAudiences(standingsId, List.of(audience), BATCH_DELAY_MICROS);
            }
        }
    }

    /** Sends the final standings of the closed room to a replayed connection, and then ends it. */
    public void closeConnection(SessionIdentity identity, Attachment attachment) {
        String roomId = identity.roomId();
        attachment.welcomed = true;
        for (String standingsId : state.getArchive().listLastStandings(roomId)) {
            publishStandings(standingsId, roomId, List.of(new ClosingMember(identity.playerId(), attachment)));
        }
        runAfterPublication(roomId, () -> {
            attachment.detached = true;
            attachment.sendDisconnect(selectCloseReason(roomId));
        });
    }

    /**
     * A client takes its standings as final if the room's close ends a welcomed connection. So one that may lack them is
     * asked to reconnect, and learns of the close from the refusal of that join.
     */
    public DisconnectReason selectCloseReason(String roomId) {
        return pendingCounts.containsKey(roomId) ? DisconnectReason.STALE_JOIN : DisconnectReason.ROOM_CLOSED;
    }

    /** Runs {@code action} once the room awaits no standings, or after {@link #CLOSE_TIMEOUT_MICROS}. */
    public void runAfterPublication(String roomId, Runnable action) {
        runAfterPublication(roomId, environment.readClock() + CLOSE_TIMEOUT_MICROS, action);
    }

    private void runAfterPublication(String roomId, long deadline, Runnable action) {
        long now = environment.readClock();
        if (pendingCounts.containsKey(roomId) && now < deadline) {
            timers.createTimer(() -> runAfterPublication(roomId, deadline, action))
                    .scheduleNoLaterThan(now + BATCH_DELAY_MICROS);
        } else {
            action.run();
        }
    }

    private void queueAudiences(String showId, List<Audience> audiences, long delayMicros) {
        audiencesByShow.computeIfAbsent(showId, _ -> new ArrayList<>()).addAll(audiences);
        batchTimer.scheduleNoLaterThan(environment.readClock() + delayMicros);
    }

    private void sendShowRequests() {
        audiencesByShow.forEach((showId, audiences) -> {
            int startIndex = 0;
            int playerCount = 0;
            for (int index = 0; index < audiences.size(); index++) {
                playerCount += audiences.get(index).members().size();
                if (playerCount >= MAX_REQUEST_PLAYER_COUNT || index == audiences.size() - 1) {
                    List<Audience> batch = audiences.subList(startIndex, index + 1);
                    scorekeeper.sendRequest(
                            RoomIds.parseShard(showId),
                            createRequest(showId, batch),
                            reply -> receiveReply(showId, batch, reply));
                    startIndex = index + 1;
                    playerCount = 0;
                }
            }
        });
        audiencesByShow.clear();
    }

    private static HostRequest.GetStandings createRequest(String standingsId, List<Audience> audiences) {
        List<String> playerIds = new ArrayList<>();
        audiences.forEach(audience -> audience.members().forEach(member -> playerIds.add(member.getId())));
        return new HostRequest.GetStandings(standingsId, 0, RulingSummary.TOP_COUNT, playerIds);
    }

    private void receiveReply(String standingsId, List<Audience> audiences, HostReply reply) {
        boolean retries = reply instanceof HostReply.Failure(HostReply.Reason reason)
                && (reason == HostReply.Reason.UNAVAILABLE || reason == HostReply.Reason.OVERLOADED);
        int offset = 0;
        for (Audience audience : audiences) {
            if (retries
                    && audience.members().stream()
                            .anyMatch(member -> !member.getAttachments().isEmpty())) {
                queueAudiences(standingsId, List.of(audience), RETRY_DELAY_MICROS);
                continue;
            }
            pendingCounts.computeIfPresent(audience.roomId(), (_, count) -> count == 1 ? null : count - 1);
            if (reply instanceof HostReply.StandingList list && list.summary().question() > 0) {
                sendStandings(list, audience.members(), offset);
            }
            offset += audience.members().size();
        }
    }

    /** The entries of {@code members} start at {@code offset} in the players of {@code list}. */
    private static void sendStandings(HostReply.StandingList list, List<? extends Member> members, int offset) {
        Map<GatewayStream, List<PrimaryMessage.StandingRecipient>> recipientsByStream = new LinkedHashMap<>();
        for (int index = 0; index < members.size(); index++) {
            Standing standing = list.players().get(offset + index);
            for (Attachment attachment : members.get(index).getAttachments()) {
                if (attachment.welcomed) {
                    recipientsByStream
                            .computeIfAbsent(attachment.stream, _ -> new ArrayList<>())
                            .add(new PrimaryMessage.StandingRecipient(
                                    attachment.handle, standing.rank(), standing.points()));
                }
            }
        }
        recipientsByStream.forEach((stream, recipients) -> {
            stream.flushIfFull();
            stream.sendMessage(new PrimaryMessage.Standings(list.summary(), list.page(), recipients));
        });
    }
}
