package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import java.util.LinkedHashMap;
import java.util.Map;

/** Each room's question whose ruling awaits its release. No backup holds these values, so a restored shard withholds nothing. */
public final class WithheldRulingStore {
    private final KeyValueStore store;

    WithheldRulingStore(KeyValueStore store) {
        this.store = store;
    }

    public void putQuestion(String roomId, int question) {
        store.put(
                ArchiveKeys.createWithheldRulingKey(roomId),
                new BinaryWriter().writeNumber(question).toByteArray());
    }

    public void deleteQuestion(String roomId) {
        store.delete(ArchiveKeys.createWithheldRulingKey(roomId));
    }

    /** Returns the question numbers by room ID. */
    public Map<String, Integer> listQuestions() {
        Map<String, Integer> questionsByRoom = new LinkedHashMap<>();
        store.scan(ArchiveKeys.WITHHELD_RULINGS, stored -> {
            questionsByRoom.put(ArchiveKeys.parseRoomId(stored.key()), new BinaryReader(stored.value()).readInt());
            return true;
        });
        return questionsByRoom;
    }
}
