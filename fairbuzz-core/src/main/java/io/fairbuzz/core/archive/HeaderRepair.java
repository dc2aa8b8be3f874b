package io.fairbuzz.core.archive;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.model.RoomSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Corrects the room headers of a shard that release 0.2.0 or earlier restored from a backup of format 1. That format was read in key order while the shard changed, and the
 * headers come first, so they may be older than the rulings and the feed, or missing.
 */
public final class HeaderRepair {
    private final Map<String, RoomHeader> headers = new HashMap<>();
    private final Set<String> correctedRoomIds = new TreeSet<>();
    private final RoomHeader defaultHeader;

    /** A room without a header gets {@code defaultSettings}, which no restored room plays with. */
    public HeaderRepair(RoomSettings defaultSettings) {
        defaultHeader = RoomHeader.create(defaultSettings, RoomMetadata.NONE, 0, 0);
    }

    /** Requires key order. */
    public void addValue(StoredValue stored) {
        byte[] key = stored.key();
        BinaryReader reader = new BinaryReader(stored.value());
        if (ArchiveKeys.ROOMS.contains(key)) {
            headers.put(ArchiveKeys.parseRoomId(key), RoomHeader.read(reader));
        } else if (ArchiveKeys.parseFeedPosition(key) > 0) {
            FeedItem item = FeedItem.read(reader);
            if (item.type() == FeedItem.Type.ROOM_CLOSED) {
                updateHeader(item.roomId(), header -> header.withClosed(false));
            }
        } else if (ArchiveKeys.RULING_HEADERS.contains(key)) {
            int question = ArchiveKeys.parseQuestion(key);
            updateHeader(
                    ArchiveKeys.parseRoomId(key),
                    header -> header.withLastRuled(Math.max(header.lastRuled(), question)));
        }
    }

    /** Returns the headers to import after the backup's own values. */
    public List<StoredValue> listCorrections() {
        return correctedRoomIds.stream()
                .map(roomId -> new StoredValue(
                        ArchiveKeys.createRoomKey(roomId),
                        requireNonNull(headers.get(roomId)).encode()))
                .toList();
    }

    private void updateHeader(String roomId, UnaryOperator<RoomHeader> update) {
        RoomHeader header = update.apply(headers.getOrDefault(roomId, defaultHeader));
        if (!header.equals(headers.put(roomId, header))) {
            correctedRoomIds.add(roomId);
        }
    }
}
