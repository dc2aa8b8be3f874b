package io.fairbuzz.core.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.RestoreGate;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.RoomSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three replicas of one shard, which know different players. The index of a replica is its node ID. */
class RosterMergeTest {
    private static final String ROOM = "room";
    private static final List<String> NODE_IDS = List.of("0", "1", "2");

    private final List<MemoryStore> stores =
            NODE_IDS.stream().map(_ -> new MemoryStore()).toList();
    private final List<ShardState> replicas =
            stores.stream().map(store -> new ShardState(new Archive(store))).toList();

    @BeforeEach
    void startMerge() {
        applyRecord(new LogRecord.CreateRoom(ROOM, new RoomSettings(1, 2)));
        applyRecord(new LogRecord.MergeRoster(readPage(0, new byte[0])));
    }

    @Test
    void everyReplicaAdoptsThePlayersThatAnyOfThemKnows() {
        markJoined(0, "first");
        IntStream.range(0, 3000).forEach(index -> markJoined(2, "p" + index));
        logRoster(0);
        logRoster(1);
        assertThat(getMerge(0).isFinished()).isFalse();
        logRoster(2);

        assertThat(List.of(0, 1, 2)).allMatch(index -> getMerge(index).isFinished());
        assertThat(listEntries(0)).hasSize(3001).isEqualTo(listEntries(1)).isEqualTo(listEntries(2));
    }

    @Test
    void aPageUndoesNoRemovalOrErasureThatFollowsItsReading() {
        List.of("banned", "bannedAndErased", "erased", "invitedAgain", "removed")
                .forEach(id -> markJoined(1, id));
        RosterPage page = readPage(1, new byte[0]);
        applyRecord(new LogRecord.SetBan(ROOM, "banned", "reason"));
        applyRecord(new LogRecord.RemovePlayer(ROOM, "banned"));
        applyRecord(new LogRecord.SetBan(ROOM, "bannedAndErased", "reason"));
        applyRecord(new LogRecord.StartPlayerErasure(ROOM, "bannedAndErased"));
        applyRecord(new LogRecord.StartPlayerErasure(ROOM, "erased"));
        applyRecord(new LogRecord.RemovePlayer(ROOM, "invitedAgain"));
        applyRecord(new LogRecord.InvitePlayers(ROOM, List.of("invitedAgain")));
        applyRecord(new LogRecord.RemovePlayer(ROOM, "removed"));
        applyRecord(new LogRecord.MergeRoster(page));
        List.of(0, 1, 2).forEach(this::logRoster);
        applyRecord(new LogRecord.MergeRoster(page));

        for (int index = 0; index < replicas.size(); index++) {
            assertThat(listEntries(index))
                    .containsExactly(
                            new RosterEntry("banned", true, "reason"),
                            new RosterEntry("bannedAndErased", false, PlayerErasure.ERASED_REASON),
                            new RosterEntry("invitedAgain", false, null));
            assertThat(stores.get(index).listValues(ArchiveKeys.ROSTER_MERGE_STATE, 1))
                    .isEmpty();
        }
    }

    /** Expected to fail: a departure record does not show whether the host has removed its player. */
    @Test
    void listsAPlayerWhomTheMigrationOfAnEarlierReleaseDropped() {
        replicas.forEach(replica -> replica.getArchive().putDeparture(ROOM, "dropped", 1));
        List.of(0, 1, 2).forEach(this::logRoster);

        assertThat(getMerge(0).isFinished()).isTrue();
        assertThatThrownBy(
                        () -> assertThat(listEntries(0)).containsExactly(new RosterEntry("dropped", true, null)),
                        "the known issue is fixed; call the assertion directly")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void endsWithoutAReplicaThatWasReplaced() {
        logRoster(0);
        logRoster(1);
        assertThat(readPage(0, new byte[0])).isNull();
        applyRecord(new LogRecord.MergeRoster(getMerge(0).readNextPage(new byte[0], "0", List.of("0", "1"))));

        assertThat(getMerge(0).isFinished()).isTrue();
    }

    @Test
    void runsInAShardThatAnEarlierReleaseRestored() {
        applyRecord(new LogRecord.ImportPage(new RestorePage(RestorePage.UNRECORDED_BACKUP_ID, 0, true, 0, List.of())));
        HostRequest request = new HostRequest.MergeRoster(readPage(0, new byte[0]));

        assertThat(getMerge(0).isFinished()).isFalse();
        assertThat(RestoreGate.findRefusal(replicas.getFirst(), true, request, NodeProtocol.VERSION_4))
                .isNull();
    }

    private void markJoined(int replicaIndex, String playerId) {
        replicas.get(replicaIndex).getArchive().getRoster().markJoined(ROOM, playerId);
    }

    private void logRoster(int replicaIndex) {
        RosterPage page = readPage(replicaIndex, new byte[0]);
        applyRecord(new LogRecord.MergeRoster(page));
        while (!page.entries().isEmpty()) {
            page = readPage(replicaIndex, page.entries().getLast().key());
            applyRecord(new LogRecord.MergeRoster(page));
        }
    }

    private RosterPage readPage(int replicaIndex, byte[] afterKey) {
        return getMerge(replicaIndex).readNextPage(afterKey, NODE_IDS.get(replicaIndex), NODE_IDS);
    }

    private RosterMerge getMerge(int replicaIndex) {
        return replicas.get(replicaIndex).getArchive().getRosterMerge();
    }

    private List<RosterEntry> listEntries(int replicaIndex) {
        return replicas.get(replicaIndex).getArchive().getRoster().listEntries(ROOM, "", 10_000);
    }

    private void applyRecord(LogRecord record) {
        replicas.forEach(replica -> replica.applyRecord(LogRecord.read(new BinaryReader(record.encode()))));
    }
}
