package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Each room's question whose ruling awaits its release. A backup holds only those that the host or a show releases, because no timer does. */
public final class WithheldRulingStore {
    private final KeyValueStore store;

    WithheldRulingStore(KeyValueStore store) {
        this.store = store;
    }

    public void putQuestion(String roomId, int question, boolean untilRelease) {
        store.put(
                createKey(roomId, untilRelease),
                new BinaryWriter().writeNumber(question).toByteArray());
    }

    public void deleteQuestion(String roomId, boolean untilRelease) {
        store.delete(createKey(roomId, untilRelease));
    }

    /** Returns the question numbers by room ID. */
    public Map<String, Integer> listQuestions() {
        Map<String, Integer> questionsByRoom = new LinkedHashMap<>();
        for (KeyRange range : List.of(ArchiveKeys.AWAITED_RELEASES, ArchiveKeys.WITHHELD_RULINGS)) {
            store.scan(range, stored -> {
                questionsByRoom.put(ArchiveKeys.parseRoomId(stored.key()), new BinaryReader(stored.value()).readInt());
                return true;
            });
        }
        return questionsByRoom;
    }

    private static byte[] createKey(String roomId, boolean untilRelease) {
        return untilRelease ? ArchiveKeys.createAwaitedReleaseKey(roomId) : ArchiveKeys.createWithheldRulingKey(roomId);
    }
}
