package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.recovery.ReplicaWatermark;
import io.fairbuzz.server.replication.storage.ChecksummedSnapshotStorage;
import io.fairbuzz.server.replication.storage.OwnerTag;
import io.fairbuzz.server.replication.storage.ReplicaDirectory;
import io.fairbuzz.server.replication.storage.SegmentedLogStorage;
import io.fairbuzz.server.replication.storage.SnapshotDownload;
import io.fairbuzz.server.replication.storage.VoteStorage;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The library's settings for one replica. They also carry the request sender to the library's RPC client. */
public final class RaftNodeOptions extends NodeOptions {
    /** The library makes a replica a member once it lacks at most this many entries. */
    public static final int CATCH_UP_MARGIN = 64;

    private static final int SEGMENTS_PER_SNAPSHOT = 4;
    private static final int MAX_SEGMENT_BYTES = 64 << 20;

    private final RaftRequestSender requestSender;
    private final SegmentedLogStorage logStorage;
    private final ReplicationOptions options;

    public RaftNodeOptions(
            RaftNode node,
            ReplicationContext context,
            ReplicaDirectory directory,
            List<String> initialMembers,
            StateMachine stateMachine,
            RaftRequestSender requestSender,
            ReplicaWatermark watermark)
            throws IOException {
        this.requestSender = requestSender;
        options = context.options();
        setFsm(stateMachine);
        // Used only while the log is empty, and then the recovery rule decides whether an election may start.
        setInitialConf(RaftNode.createConfiguration(initialMembers));
        setElectionTimeoutMs(options.electionTimeoutMillis());
        setRaftMetaUri(directory.getVoteFile().toString());
        setSnapshotUri(directory.getSnapshotDirectory().toString());
        setSnapshotIntervalSecs(0);
        setCatchupMargin(CATCH_UP_MARGIN);
        // A broken connection or an idle follower ends the request sooner.
        setRpcInstallSnapshotTimeout((int) TimeUnit.DAYS.toMillis(1));
        setRaftOptions(createRaftOptions());
        int segmentBytes = Math.clamp(options.snapshotLogBytes() / SEGMENTS_PER_SNAPSHOT, 1, MAX_SEGMENT_BYTES);
        logStorage = new SegmentedLogStorage(
                directory.getLogDirectory(), segmentBytes, context.meters(), context.onFatalError());
        VoteStorage votes = new VoteStorage(directory.getVoteFile(), context.onFatalError());
        votes.setTermListener(watermark::recordTerm);
        logStorage.setAppendListener(watermark::recordPosition);
        logStorage.setExpectedState(
                ChecksummedSnapshotStorage.findLatestIndex(directory.getSnapshotDirectory()), votes.getTerm());
        setServiceFactory(node.createServiceFactory(
                logStorage,
                votes,
                new ChecksummedSnapshotStorage(
                        directory.getSnapshotDirectory(),
                        new OwnerTag(directory.getLogDirectory()),
                        getRaftOptions(),
                        context.onFatalError())));
    }

    private static RaftOptions createRaftOptions() {
        RaftOptions options = new RaftOptions();
        options.setSyncMeta(true);
        options.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
        options.setElectionHeartbeatFactor(ReplicationOptions.HEARTBEATS_PER_ELECTION_TIMEOUT);
        options.setDisruptorBufferSize(4 * ReplicatedLog.MAX_PENDING_ENTRIES);
        // Together these bound the entries that a catching-up follower's heartbeats can queue behind.
        options.setMaxBodySize(256 * 1024);
        options.setMaxReplicatorInflightMsgs(8);
        options.setMaxAppendBufferSize(ReplicatedLog.MAX_ENTRY_BYTES);
        options.setMaxByteCountPerRpc(SnapshotDownload.CHUNK_BYTES);
        return options;
    }

    public SegmentedLogStorage getLogStorage() {
        return logStorage;
    }

    RaftRequestSender getRequestSender() {
        return requestSender;
    }

    @Override
    public int getLeaderLeaseTimeoutMs() {
        return options.getStepDownTimeoutMillis();
    }

    int getVoteLifetimeMillis() {
        return options.getVoteLifetimeMillis();
    }
}
