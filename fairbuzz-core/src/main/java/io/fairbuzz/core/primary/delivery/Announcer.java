package io.fairbuzz.core.primary.delivery;

import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.primary.roster.Attachment;
import io.fairbuzz.core.primary.roster.GatewayStream;
import io.fairbuzz.core.primary.roster.Roster;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Gatherers;

/** Sends a stored value of a room to its main connections, in steps so that other rooms do not wait. */
final class Announcer<T> {
    private final Roster roster;
    private final Function<String, T> readValue;
    private final ToIntFunction<T> getRevision;
    private final BiFunction<T, List<Integer>, PrimaryMessage> createMessage;
    private final ReplicaEnvironment environment;
    private final TimerQueue.Timer stepTimer;
    private final Queue<Attachment> recipients = new ArrayDeque<>(0);
    private final DeliveryCache.Entry<T> cachedValue;
    /** The revision of the last {@link #refreshValue} that sent one, or 0. */
    private int announcedRevision;

    /** {@code readValue} takes the room ID, and {@code createMessage} the connections' handles. Revision 0 is never sent. */
    Announcer(
            Roster roster,
            Function<String, T> readValue,
            ToIntFunction<T> getRevision,
            DeliveryCache.Entry<T> cachedValue,
            BiFunction<T, List<Integer>, PrimaryMessage> createMessage,
            ReplicaEnvironment environment,
            TimerQueue timers) {
        this.roster = roster;
        this.readValue = readValue;
        this.getRevision = getRevision;
        this.cachedValue = cachedValue;
        this.createMessage = createMessage;
        this.environment = environment;
        this.stepTimer = timers.createTimer(this::runStep);
    }

    void addRecipient(Attachment attachment) {
        if (attachment.welcomed && !attachment.isStandby() && getRevision.applyAsInt(getValue()) > 0) {
            recipients.add(attachment);
            stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
        }
    }

    /** Sends the stored value to every connection, if it has changed. */
    void refreshValue() {
        int revision = getRevision.applyAsInt(cachedValue.putValue(readValue.apply(roster.roomId)));
        if (revision != announcedRevision) {
            announcedRevision = revision;
            recipients.clear();
            roster.listMembers().forEach(member -> member.getAttachments().forEach(this::addRecipient));
        }
    }

    T getValue() {
        T value = cachedValue.findValue();
        return value == null ? cachedValue.putValue(readValue.apply(roster.roomId)) : value;
    }

    private void runStep() {
        Map<GatewayStream, List<Integer>> handlesByStream = new LinkedHashMap<>();
        for (int count = environment.getStepPlayerCount(); count > 0 && !recipients.isEmpty(); count--) {
            Attachment attachment = recipients.remove();
            if (!attachment.detached) {
                handlesByStream
                        .computeIfAbsent(attachment.stream, _ -> new ArrayList<>())
                        .add(attachment.handle);
            }
        }
        handlesByStream.forEach((stream, handles) -> handles.stream()
                .gather(Gatherers.windowFixed(GatewayStream.MAX_BATCH_FRAMES))
                .forEach(batch -> stream.sendMessage(createMessage.apply(getValue(), batch))));
        if (!recipients.isEmpty()) {
            stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
        }
    }
}
