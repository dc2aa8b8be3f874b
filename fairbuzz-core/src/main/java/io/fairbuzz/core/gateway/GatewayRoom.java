package io.fairbuzz.core.gateway;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.link.GatewayMessage;
import io.fairbuzz.core.link.PrimaryMessage;
import io.fairbuzz.core.model.RoomSettings;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One room's connections on one gateway, and their deadlines for the open question. */
final class GatewayRoom {
    /** A silent player is probed this long after the cutoff, so that a node outage is detected before the deadline. */
    private static final long OVERDUE_PROBE_MICROS = 250_000;

    /** Limits the wait for a connected player who never responds. */
    private static final long MAX_CREDITED_MICROS = 10_000_000;

    private static final long NEVER = Long.MAX_VALUE;

    final String roomId;
    final ShardLink link;
    final Set<PlayerSession> sessions = new LinkedHashSet<>();

    private record Awaited(PlayerSession session, PromptDelivery delivery) {}

    private final GatewayContext context;

    /** A response only clears {@link PromptDelivery#awaited}, in constant time; the next check removes the element. */
    private final List<Awaited> awaited = new ArrayList<>();

    private @Nullable RoomSettings settings;
    private @Nullable SharedPrompt prompt;
    private long promptReceivedAt;
    private long cutoffMicros;

    /** No probe or deadline is due before this time plus the cutoff, so a falling cutoff moves them all at once. */
    private long nextCheckBase = NEVER;

    GatewayRoom(GatewayContext context, ShardLink link, String roomId) {
        this.context = context;
        this.link = link;
        this.roomId = roomId;
    }

    /** Requires a welcomed session. */
    RoomSettings getSettings() {
        return requireNonNull(settings);
    }

    void setSettings(RoomSettings settings) {
        this.settings = settings;
    }

    /** Requires an earlier {@link #openQuestion}. */
    SharedPrompt getPrompt() {
        return requireNonNull(prompt);
    }

    long getPromptReceivedAt() {
        return promptReceivedAt;
    }

    long getCutoffMicros() {
        return cutoffMicros;
    }

    void openQuestion(PrimaryMessage.Prompt message) {
        if (prompt == null || prompt.question() != message.question()) {
            String stamp = context.stamps.createStamp(context.gatewayId, roomId, message.question());
            prompt = new SharedPrompt(message.question(), stamp, message.promptJson(), message.answerWindowMicros());
            promptReceivedAt = context.readClock();
            cutoffMicros = message.answerWindowMicros();
            awaited.clear();
            nextCheckBase = NEVER;
            context.openRooms.add(this);
        }
        lowerCutoff(message.question(), message.cutoffMicros());
    }

    void lowerCutoff(int question, long newCutoffMicros) {
        if (prompt != null && prompt.question() == question && newCutoffMicros < cutoffMicros) {
            cutoffMicros = newCutoffMicros;
            sessions.forEach(session -> session.deliverCutoff(question, newCutoffMicros));
        }
    }

    void closeQuestion(int question) {
        if (prompt != null && prompt.question() <= question) {
            awaited.clear();
            context.openRooms.remove(this);
        }
    }

    void awaitResponse(PlayerSession session, PromptDelivery delivery) {
        if (!delivery.awaited) {
            delivery.awaited = true;
            awaited.add(new Awaited(session, delivery));
        }
        scheduleCheck(delivery);
    }

    /** Postpones the deadline and the lower bound of every awaited connection. */
    void creditTime(long elapsedMicros, long now) {
        for (Awaited element : awaited) {
            PromptDelivery delivery = element.delivery();
            long limit = Math.min(now, delivery.sentLatest + MAX_CREDITED_MICROS);
            if (delivery.awaited && delivery.chargedFrom < limit) {
                delivery.chargedFrom = Math.min(limit, delivery.chargedFrom + elapsedMicros);
            }
        }
    }

    /** Awaits an expired connection again if its allowance has grown past {@code now}. */
    void withdrawExpiry(PlayerSession session, PromptDelivery delivery, long now) {
        if (delivery.expiryReported && now <= delivery.chargedFrom + cutoffMicros + delivery.allowanceMicros) {
            reportExpiry(session, delivery, false);
            scheduleCheck(delivery);
        }
    }

    /** Reports each connection whose deadline precedes {@code drainedAt}; any timely answer is ahead of the report. */
    void checkDeadlines(long drainedAt) {
        if (drainedAt - cutoffMicros <= nextCheckBase) {
            return;
        }
        nextCheckBase = NEVER;
        awaited.removeIf(element -> !element.delivery().awaited);
        for (Awaited element : awaited) {
            PromptDelivery delivery = element.delivery();
            if (delivery.expiryReported) {
                continue;
            }
            long overdueMicros = drainedAt - delivery.chargedFrom - cutoffMicros;
            if (overdueMicros > OVERDUE_PROBE_MICROS && !delivery.overdueProbeSent) {
                delivery.overdueProbeSent = true;
                element.session().sendPing();
            }
            if (overdueMicros > delivery.allowanceMicros
                    && context.isolation.confirmReachable(
                            delivery.chargedFrom + cutoffMicros + delivery.allowanceMicros)) {
                reportExpiry(element.session(), delivery, true);
            } else {
                scheduleCheck(delivery);
            }
        }
    }

    private void scheduleCheck(PromptDelivery delivery) {
        long delayMicros = delivery.overdueProbeSent
                ? delivery.allowanceMicros
                : Math.min(OVERDUE_PROBE_MICROS, delivery.allowanceMicros);
        nextCheckBase = Math.min(nextCheckBase, delivery.chargedFrom + delayMicros);
    }

    private void reportExpiry(PlayerSession session, PromptDelivery delivery, boolean expired) {
        delivery.expiryReported = expired;
        link.sendMessage(new GatewayMessage.ReportExpiry(
                session.handle,
                delivery.prompt.question(),
                expired,
                session.prober.isSilent(),
                delivery.allowanceMicros));
    }
}
