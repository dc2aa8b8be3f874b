package io.fairbuzz.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.RestorePage;
import io.fairbuzz.core.archive.RosterEntry;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.host.HostQueries;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.Withholding;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard holds after the pages of a backup file. */
class ShardPagesTest {
    private static final int HEADER_PREFIX = 1;
    private static final int FEED_PREFIX = 2;

    private final BackupFixture original = new BackupFixture();
    private final ShardState restored = new BackupFixture().state;
    private final Archive archive = restored.getArchive();

    /** A backup of format 1, whose parts are read at different times. */
    private final List<StoredValue> values = new ArrayList<>();

    @TempDir
    Path directory;

    @BeforeEach
    void playRoom() {
        original.createRoom("old");
        original.state.applyRecord(new LogRecord.SeatPlayer("old", "ana", 1));
        original.ruleQuestion("old", 1);
    }

    @Test
    void aRoomThatWasClosedWithSeatsGetsAWholeRetentionPeriod() throws IOException {
        for (int tick = 0; tick < 100; tick++) {
            original.state.applyRecord(new LogRecord.AdvanceRetentionClock());
        }
        original.state.applyRecord(new LogRecord.CloseRoom("old", true));
        restoreFirstShard(2, Map.of(0, original.exportPage(3)));

        assertThat(restored.findRoom("old").isExpired(106)).isFalse();
        assertThat(restored.findRoom("old").isExpired(107)).isTrue();
    }

    @Test
    void omitsRulingsAndJudgementsThatAreNewerThanTheFeed() throws IOException {
        values.addAll(original.exportValues(HEADER_PREFIX, HEADER_PREFIX));
        original.ruleQuestion("old", 2);
        original.state.applyRecord(new LogRecord.Judge("old", 1, "ana", "cheated"));
        values.addAll(original.exportValues(FEED_PREFIX, FEED_PREFIX));
        original.state.applyRecord(new LogRecord.Judge("old", 1, null, "leaked"));
        original.ruleQuestion("old", 3);
        values.addAll(original.exportValues(FEED_PREFIX + 1, Byte.MAX_VALUE));
        restoreFirstShard(1, Map.of(0, new BackupPage(2, values)));

        assertThat(restored.getFeedLength()).isEqualTo(3);
        assertThat(restored.findRoom("old").getLastRuled()).isEqualTo(2);
        assertThat(archive.findRuling("old", 3)).isNull();
        assertThat(archive.listJudgements("old", 1)).singleElement().matches(stored -> "ana".equals(stored.playerId()));
        assertThat(restored.applyRecord(new LogRecord.Judge("old", 1, null, "leaked")))
                .isTrue();
    }

    @Test
    void endsBeforeTheFirstEventOfARoomWithoutAHeader() throws IOException {
        playRoomWithoutHeader();
        restoreFirstShard(1, Map.of(0, new BackupPage(2, values)));

        assertThat(restored.findRoom("new")).isNull();
        assertThat(archive.findRuling("new", 1)).isNull();
        assertThat(restored.getFeedLength()).isEqualTo(4);
        assertThat(archive.getRooms().isDeleted("deleted")).isTrue();
        assertThat(restored.findRoom("old").getLastRuled()).isEqualTo(2);
        assertThat(restored.findRoom("old").isClosed()).isFalse();
    }

    @Test
    void publishesADeletionThatIsNewerThanTheFeedAtUnusedPositions() throws IOException {
        values.addAll(original.exportValues(HEADER_PREFIX, FEED_PREFIX));
        original.state.applyRecord(new LogRecord.CloseRoom("old", true));
        original.state.applyRecord(new LogRecord.DeleteRoom("old", true));
        values.addAll(original.exportValues(FEED_PREFIX + 1, Byte.MAX_VALUE));
        restoreFirstShard(1, Map.of(0, new BackupPage(2, values)));

        assertThat(((HostReply.FeedPage) readFeed(0)).events())
                .map(event -> event.item().type())
                .containsExactly(FeedItem.Type.RULING, FeedItem.Type.ROOM_CLOSED, FeedItem.Type.ROOM_DELETED);
        assertThat(readFeed(2)).isEqualTo(new HostReply.CursorNotInBackup(1));
    }

    @Test
    void keepsEveryRulingOfAShardThatAnEarlierReleaseRestored() throws IOException {
        playRoomWithoutHeader();
        restoreFirstShard(1, Map.of(0, new BackupPage(2, values), 10_000, new BackupPage(2, List.of())));

        assertThat(restored.findRoom("new").getLastRuled()).isOne();
        assertThat(restored.findRoom("old").getLastRuled()).isEqualTo(3);
    }

    @Test
    void listsTheDepartedPlayersOfTheFirstRelease() throws IOException {
        original.state.applyRecord(new LogRecord.UnseatPlayer("old", "ana"));
        original.state.applyRecord(new LogRecord.RemovePlayer("old", "ana"));
        restoreFirstShard(1, Map.of(0, original.exportPage(1)));

        assertThat(archive.getRoster().listEntries("old", "", 9)).containsExactly(new RosterEntry("ana", true, null));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rulingAwaitsTheHostAlsoIfItsBodyIsOnALaterPage(boolean restartsAfterEachPage) {
        original.ruleQuestion("old", 2, BackupFixture.SETTINGS.withWithholding(Withholding.UNTIL_RELEASE));
        List<StoredValue> reversed = original.exportValues(0, Byte.MAX_VALUE).reversed();
        BackupFixture target = new BackupFixture();
        ShardState state = target.state;

        for (int index = 0; index < reversed.size(); index++) {
            // A new primary would release a listed question that has no body.
            assertThat(state.getWithheldRulings().getQuestionsByRoom()).isEmpty();
            state.applyRecord(new LogRecord.ImportPage(
                    new RestorePage("a", index, index == reversed.size() - 1, 0, List.of(reversed.get(index)))));
            if (restartsAfterEachPage) {
                state.saveLiveState();
                state = new ShardState(new Archive(target.store));
            }
        }

        assertThat(state.findWithheldRuling("old")).isEqualTo(2);
        assertThat(state.awaitsHostRelease("old")).isTrue();
    }

    /** The header of room {@code old} is read last, after that of room {@code new} was missed. */
    private void playRoomWithoutHeader() {
        original.createRoom("deleted");
        original.state.applyRecord(new LogRecord.CloseRoom("deleted", true));
        original.state.applyRecord(new LogRecord.DeleteRoom("deleted", true));
        original.ruleQuestion("old", 2);
        original.createRoom("new");
        original.ruleQuestion("new", 1);
        original.ruleQuestion("old", 3);
        original.state.applyRecord(new LogRecord.CloseRoom("old", true));
        values.add(original.exportValues(HEADER_PREFIX, HEADER_PREFIX).getLast());
        values.addAll(original.exportValues(FEED_PREFIX, Byte.MAX_VALUE));
    }

    private HostReply readFeed(long after) {
        return new HostQueries(restored, true).answerQuery(new HostRequest.GetFeed(after, 9, 0, false), "n1");
    }

    private void restoreFirstShard(int formatVersion, Map<Integer, BackupPage> pagesByShard) throws IOException {
        try (var backup =
                new BackupFile(BackupFixture.writeFile(directory.resolve("backup"), formatVersion, pagesByShard))) {
            ShardPages pages = new ShardPages(backup, 0);
            for (int index = 0; index < pages.getPageCount(); index++) {
                restored.applyRecord(new LogRecord.ImportPage(
                        new RestorePage("a", index, index == pages.getPageCount() - 1, 0, pages.readPage(index))));
            }
        }
    }
}
