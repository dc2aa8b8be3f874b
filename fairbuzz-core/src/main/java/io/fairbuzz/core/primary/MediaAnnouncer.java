package io.fairbuzz.core.primary;

import io.fairbuzz.core.archive.RoomStore;
import io.fairbuzz.core.host.MediaProgress;
import io.fairbuzz.core.model.MediaAnnouncement;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Sends a room's committed {@link MediaAnnouncement} to its connections, in steps so that other rooms do not wait. */
final class MediaAnnouncer {
    private final Roster roster;
    private final RoomStore rooms;
    private final ReplicaEnvironment environment;
    private final TimerQueue.Timer stepTimer;
    private final Queue<Attachment> recipients = new ArrayDeque<>(0);

    /** Null until the first use. */
    private @Nullable MediaAnnouncement cachedAnnouncement;

    MediaAnnouncer(Roster roster, RoomStore rooms, ReplicaEnvironment environment, TimerQueue timers) {
        this.roster = roster;
        this.rooms = rooms;
        this.environment = environment;
        this.stepTimer = timers.createTimer(this::runStep);
    }

    /** Call after each welcome, which a new primary or stream repeats. */
    void addRecipient(Attachment attachment) {
        if (attachment.welcomed && !attachment.isStandby() && getAnnouncement().revision() > 0) {
            recipients.add(attachment);
            stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
        }
    }

    /** Sends the stored announcement to every connection, if it has changed. */
    void refreshAnnouncement() {
        MediaAnnouncement stored = rooms.readMedia(roster.roomId);
        if (!stored.equals(cachedAnnouncement)) {
            cachedAnnouncement = stored;
            recipients.clear();
            roster.listMembers().forEach(member -> member.getAttachments().forEach(this::addRecipient));
        }
    }

    MediaProgress computeProgress() {
        int loadedCount = 0;
        int presentCount = 0;
        for (Player member : roster.listMembers()) {
            if (!member.spectator && !member.away) {
                presentCount++;
                loadedCount += hasLoaded(member, getAnnouncement()) ? 1 : 0;
            }
        }
        return new MediaProgress(loadedCount, presentCount - loadedCount);
    }

    private static boolean hasLoaded(Player player, MediaAnnouncement announcement) {
        return announcement.urls().isEmpty()
                || player.getAttachments().stream()
                        .anyMatch(attachment -> attachment.loadedMediaRevision == announcement.revision());
    }

    private MediaAnnouncement getAnnouncement() {
        if (cachedAnnouncement == null) {
            cachedAnnouncement = rooms.readMedia(roster.roomId);
        }
        return cachedAnnouncement;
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
                .forEach(batch -> stream.sendMessage(new PrimaryMessage.Media(getAnnouncement(), batch))));
        if (!recipients.isEmpty()) {
            stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
        }
    }
}
