package io.fairbuzz.core.primary.delivery;

import io.fairbuzz.core.archive.RoomStore;
import io.fairbuzz.core.host.MediaProgress;
import io.fairbuzz.core.model.HostMessage;
import io.fairbuzz.core.model.MediaAnnouncement;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.primary.roster.Attachment;
import io.fairbuzz.core.primary.roster.Player;
import io.fairbuzz.core.primary.roster.Roster;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.timing.TimerQueue;

/** Sends a room's committed {@link MediaAnnouncement} and {@link HostMessage} to its connections. */
public final class RoomAnnouncements {
    private final Roster roster;
    private final Announcer<MediaAnnouncement> media;
    private final Announcer<HostMessage> message;

    public RoomAnnouncements(
            Roster roster, RoomStore rooms, DeliveryCache cache, ReplicaEnvironment environment, TimerQueue timers) {
        this.roster = roster;
        this.media = new Announcer<>(
                roster,
                rooms::readMedia,
                MediaAnnouncement::revision,
                cache.createEntry(value -> value.urls().stream()
                        .mapToLong(url -> DeliveryCache.LISTED_ID_BYTES + 2L * url.length())
                        .sum()),
                PrimaryMessage.Media::new,
                environment,
                timers);
        this.message = new Announcer<>(
                roster,
                rooms::readMessage,
                HostMessage::revision,
                cache.createEntry(value -> 2L * value.json().length()),
                PrimaryMessage.Message::new,
                environment,
                timers);
    }

    /** Call after each welcome, which a new primary or stream repeats. */
    public void addRecipient(Attachment attachment) {
        media.addRecipient(attachment);
        message.addRecipient(attachment);
    }

    public void sendChanges() {
        media.refreshValue();
        message.refreshValue();
    }

    public MediaProgress computeMediaProgress() {
        int loadedCount = 0;
        int presentCount = 0;
        for (Player member : roster.listMembers()) {
            if (!member.spectator && !member.away) {
                presentCount++;
                loadedCount += hasLoaded(member, media.getValue()) ? 1 : 0;
            }
        }
        return new MediaProgress(loadedCount, presentCount - loadedCount);
    }

    private static boolean hasLoaded(Player player, MediaAnnouncement announcement) {
        return announcement.urls().isEmpty()
                || player.getAttachments().stream()
                        .anyMatch(attachment -> attachment.loadedMediaRevision == announcement.revision());
    }
}
