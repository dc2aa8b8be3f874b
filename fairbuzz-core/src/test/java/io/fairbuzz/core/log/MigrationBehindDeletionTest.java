package io.fairbuzz.core.log;

import static io.fairbuzz.core.log.ShardStateTest.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MigrationBehindDeletionTest {
    @Test
    void aPageThatEndsInADeletedRoomApplies() {
        ShardState state = ShardStateTest.openQuestion(2);
        ShardStateTest.closeQuestion(state);
        state.applyRecord(new LogRecord.CloseRoom(ROOM, true));
        var page = new LogRecord.MigrateRoster(
                state.getArchive().getRosterMigration().readNextPage());
        state.applyRecord(new LogRecord.DeleteRoom(ROOM, true));

        assertThat(page.page()).hasSize(2);
        assertThat(state.applyRecord(page)).isTrue();
    }
}
