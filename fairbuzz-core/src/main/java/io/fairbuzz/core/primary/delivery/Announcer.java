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
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Sends a stored value of a room to its main connections, in steps so that other rooms do not wait. */
final class Announcer<T> {
    private final Roster roster;
    private final Function<String, T> readValue;
    private final T initialValue;
    private final BiFunction<T, List<Integer>, PrimaryMessage> createMessage;
    private final ReplicaEnvironment environment;
    private final TimerQueue.Timer stepTimer;
    private final Queue<Attachment> recipients = new ArrayDeque<>(0);
    /** Null until the first use. */
    private @Nullable T cachedValue;

    /** {@code readValue} takes the room ID, and {@code createMessage} the connections' handles. {@code initialValue} is never sent. */
    Announcer(
            Roster roster,
            Function<String, T> readValue,
            T initialValue,
            BiFunction<T, List<Integer>, PrimaryMessage> createMessage,
            ReplicaEnvironment environment,
            TimerQueue timers) {
        this.roster = roster;
        this.readValue = readValue;
        this.initialValue = initialValue;
        this.createMessage = createMessage;
        this.environment = environment;
        this.stepTimer = timers.createTimer(this::runStep);
    }

    void addRecipient(Attachment attachment) {
        if (attachment.welcomed && !attachment.isStandby() && !getValue().equals(initialValue)) {
            recipients.add(attachment);
            stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
        }
    }

    /** Sends the stored value to every connection, if it has changed. */
    void refreshValue() {
        T stored = readValue.apply(roster.roomId);
        if (!stored.equals(cachedValue)) {
            cachedValue = stored;
            recipients.clear();
            roster.listMembers().forEach(member -> member.getAttachments().forEach(this::addRecipient));
        }
    }

    T getValue() {
        if (cachedValue == null) {
            cachedValue = readValue.apply(roster.roomId);
        }
        return cachedValue;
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
