package io.fairbuzz.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.log.LogEntry;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.primary.ShardReplica;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HostedEnvironmentTest {
    @Test
    void committedRecordOfVersionSixOutranksAStaleMap() {
        var services =
                new ReplicaServices(null, null, null, null, () -> NodeProtocol.VERSION_5, null, null, null, null);
        var environment = new HostedEnvironment(0, services, new CompletableFuture<>(), Runnable::run);
        var replica = new ShardReplica(environment, new ShardState(new Archive(new MemoryStore())), false);

        applyRecord(replica, new LogRecord.CreateRoom("r0-0000000000000001", new RoomSettings(1, 2)));
        assertThat(environment.getProtocolVersion()).isEqualTo(NodeProtocol.VERSION_5);

        applyRecord(replica, new LogRecord.MarkArchived(0));
        assertThat(environment.getProtocolVersion()).isEqualTo(NodeProtocol.VERSION_6);
    }

    private static void applyRecord(ShardReplica replica, LogRecord record) {
        replica.applyEntry(1, LogEntry.startEntry(1).writeValue(record).toByteArray(), true);
    }
}
