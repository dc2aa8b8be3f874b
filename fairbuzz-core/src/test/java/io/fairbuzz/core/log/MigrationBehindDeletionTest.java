package io.fairbuzz.core.log;

import static io.fairbuzz.core.log.ShardStateTest.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.KeyRange;
import io.fairbuzz.core.archive.MemoryStore;
import org.junit.jupiter.api.Test;

class MigrationBehindDeletionTest {
    @Test
    void aPageThatEndsInADeletedRoomApplies() {
        MemoryStore store = new MemoryStore();
        ShardState state = ShardStateTest.openQuestion(store, 2);
        ShardStateTest.closeQuestion(state);
        state.applyRecord(new LogRecord.CloseRoom(ROOM, true));
        // Release 0.3.0 logged the primary's roster entries.
        var page = new LogRecord.MigrateRoster(store.listValues(KeyRange.ofPrefix((byte) 10), 9));
        state.applyRecord(new LogRecord.DeleteRoom(ROOM, true));

        assertThat(page.page()).hasSize(2);
        assertThat(state.applyRecord(page)).isTrue();
    }
}
