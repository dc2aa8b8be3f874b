package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotExecutor;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.Message;
import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicationException;
import io.fairbuzz.server.replication.recovery.RaftControl;
import io.fairbuzz.server.replication.storage.LockingLogManager;
import io.fairbuzz.server.replication.storage.SegmentedLogStorage;
import io.fairbuzz.server.replication.storage.VoteStorage;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The library's Raft node, plus the operations that recovery and failover need and its API lacks. Only this class and
 * {@link StalledReplicators} use private members of the library; they fail to load if a new version renames one.
 */
public final class RaftNode extends NodeImpl implements RaftControl {
    /** A peer ID holds the node ID in place of a host name, and this unused port. */
    private static final int PEER_PORT = 1;

    private static final int MAX_RECENT_ENTRY_COUNT = 2;

    /** The node's lock is held for longer only during a disk write, or by a preempted thread. */
    private static final long MAX_LOCK_WAIT_MILLIS = 2;

    private static final VarHandle CURRENT_TERM;
    private static final VarHandle VOTED_FOR;
    private static final VarHandle LAST_LEADER_TIMESTAMP;
    private static final VarHandle CONFIGURATION;
    private static final VarHandle LOG_MANAGER;
    private static final VarHandle META_STORAGE;
    private static final VarHandle STATE_MACHINE_CALLER;
    private static final VarHandle BALLOT_BOX;
    private static final VarHandle REPLICATOR_GROUP;
    private static final VarHandle SNAPSHOT_EXECUTOR;
    private static final MethodHandle STEP_DOWN;

    static {
        try {
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(NodeImpl.class, MethodHandles.lookup());
            CURRENT_TERM = lookup.findVarHandle(NodeImpl.class, "currTerm", long.class);
            VOTED_FOR = lookup.findVarHandle(NodeImpl.class, "votedId", PeerId.class);
            LAST_LEADER_TIMESTAMP = lookup.findVarHandle(NodeImpl.class, "lastLeaderTimestamp", long.class);
            CONFIGURATION = lookup.findVarHandle(NodeImpl.class, "conf", ConfigurationEntry.class);
            LOG_MANAGER = lookup.findVarHandle(NodeImpl.class, "logManager", LogManager.class);
            META_STORAGE = lookup.findVarHandle(NodeImpl.class, "metaStorage", RaftMetaStorage.class);
            STATE_MACHINE_CALLER = lookup.findVarHandle(NodeImpl.class, "fsmCaller", FSMCaller.class);
            BALLOT_BOX = lookup.findVarHandle(NodeImpl.class, "ballotBox", BallotBox.class);
            SNAPSHOT_EXECUTOR = lookup.findVarHandle(NodeImpl.class, "snapshotExecutor", SnapshotExecutor.class);
            REPLICATOR_GROUP = lookup.findVarHandle(NodeImpl.class, "replicatorGroup", ReplicatorGroup.class);
            STEP_DOWN = lookup.findVirtual(
                    NodeImpl.class,
                    "stepDown",
                    MethodType.methodType(void.class, long.class, boolean.class, Status.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this class requires SOFAJRaft 1.4.1", e);
        }
    }

    public enum AppendResult {
        APPENDED,
        /** This node does not lead in the entry's term, or a queue is full. */
        REFUSED,
        /** Another thread holds the node's lock. The call may be repeated. */
        LOCKED
    }

    private final CandidacyDelay candidacyDelay = new CandidacyDelay();

    private volatile long crashElectionEndMillis = Long.MIN_VALUE;
    private volatile Predicate<LogPosition> candidacyGuard = _ -> true;

    /** The stored configuration that {@link #hideSoleMembership} has replaced until the end of {@link #init}. */
    private @Nullable ConfigurationEntry hiddenConfiguration;

    public RaftNode(String groupId, String nodeId) {
        super(groupId, createPeerId(nodeId));
    }

    public static PeerId createPeerId(String nodeId) {
        return new PeerId(nodeId, PEER_PORT);
    }

    public static Configuration createConfiguration(List<String> nodeIds) {
        return new Configuration(
                nodeIds.stream().distinct().map(RaftNode::createPeerId).toList());
    }

    public static List<String> listNodeIds(Configuration configuration) {
        return configuration.getPeers().stream().map(PeerId::getIp).toList();
    }

    static LogPosition getCandidatePosition(RequestVoteRequest request) {
        return new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
    }

    /** Returns a factory that gives this node its three storages, and a {@link LockingLogManager} for the log. */
    JRaftServiceFactory createServiceFactory(
            SegmentedLogStorage storage, VoteStorage votes, SnapshotStorage snapshots) {
        return new DefaultJRaftServiceFactory() {
            @Override
            public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions raftOptions) {
                return votes;
            }

            @Override
            public SnapshotStorage createSnapshotStorage(NodeOptions nodeOptions) {
                return snapshots;
            }

            @Override
            public LogStorage createLogStorage(String uri, RaftOptions raftOptions) {
                return storage;
            }

            // The library's only callback between constructing its log manager and initializing it.
            @Override
            public LogEntryCodecFactory createLogEntryCodecFactory() {
                LOG_MANAGER.set(RaftNode.this, new LockingLogManager(storage.getReadLock()) {
                    @Override
                    public ConfigurationEntry checkAndSetConfiguration(ConfigurationEntry current) {
                        ConfigurationEntry stored = super.checkAndSetConfiguration(current);
                        return RaftTimers.STARTING_NODE.isBound() ? hideSoleMembership(stored) : stored;
                    }
                });
                return super.createLogEntryCodecFactory();
            }
        };
    }

    @Override
    public boolean init(NodeOptions options) {
        GroupExecutor.registerGroup(getGroupId());
        boolean initialized = ScopedValue.where(RaftTimers.STARTING_NODE, this).call(() -> super.init(options));
        if (initialized && !(getLogManager() instanceof LockingLogManager)) {
            throw new IllegalStateException("cannot replace the log manager; this class requires SOFAJRaft 1.4.1");
        }
        if (hiddenConfiguration != null) {
            CONFIGURATION.setVolatile(this, hiddenConfiguration);
        }
        return initialized;
    }

    /**
     * The library elects the only member of a stable configuration in {@link #init}, without a message that recovery could refuse. That must wait
     * if the group has several initial members, because the disk may be a copy from before they joined.
     */
    private ConfigurationEntry hideSoleMembership(ConfigurationEntry stored) {
        if (getOptions().getInitialConf().size() <= 1 || !isSoleMember(stored)) {
            return stored;
        }

        hiddenConfiguration = stored;
        return new ConfigurationEntry(stored.getId(), stored.getConf(), stored.getOldConf()) {
            @Override
            public boolean isStable() {
                return false;
            }
        };
    }

    /** Returns whether {@link #init} has left the only member in the log a follower. */
    @Override
    public boolean hasDeferredInitialElection() {
        return hiddenConfiguration != null;
    }

    /** {@code guard} tells whether a log that ends at a position may lead. */
    public void setCandidacyGuard(Predicate<LogPosition> guard) {
        candidacyGuard = guard;
    }

    /** An only member requests no vote that recovery could refuse. A log also has one member while it catches up through such a time. Does not wait for the node's lock. */
    boolean isSoleCandidacyForbidden() {
        return isSoleMember((ConfigurationEntry) CONFIGURATION.getVolatile(this))
                && !candidacyGuard.test(getLastLogPosition());
    }

    private boolean isSoleMember(ConfigurationEntry members) {
        return members.isStable() && members.getConf().size() == 1 && members.contains(getServerId());
    }

    @Override
    public Message handlePreVoteRequest(RequestVoteRequest request) {
        Message response = isUnlistedCandidateEligible(request)
                ? RequestVoteResponse.newBuilder()
                        .setTerm(readState().term())
                        .setGranted(true)
                        .build()
                : super.handlePreVoteRequest(request);
        if (response instanceof RequestVoteResponse vote && vote.getGranted()) {
            candidacyDelay.recordPreVoteGrant(
                    request.getServerId(), request.getTerm(), estimateVoteWriteMillis(), Utils.monotonicMs());
        }
        return response;
    }

    /** The library refuses a candidate that the local log does not list, although a later log can have added it and need this vote. */
    private boolean isUnlistedCandidateEligible(RequestVoteRequest request) {
        RaftState state = readState();
        return !((ConfigurationEntry) CONFIGURATION.getVolatile(this)).contains(PeerId.parsePeer(request.getServerId()))
                && (state.leader() == null || (!isLeader(false) && getMillisUntilLeaderExpiry() < 0))
                && request.getTerm() >= state.term()
                && getCandidatePosition(request).compareTo(state.lastLogPosition()) > 0;
    }

    @Override
    public void handlePreVoteResponse(PeerId peer, long term, RequestVoteResponse response) {
        if (!response.getGranted() || !candidacyDelay.losesTie(getServerId().toString(), Utils.monotonicMs())) {
            super.handlePreVoteResponse(peer, term, response);
        }
    }

    /** Accepts a snapshot whose entries this log has committed. The library would fail to load it, and be offered it for ever. */
    @Override
    public Message handleInstallSnapshot(InstallSnapshotRequest request, RpcRequestClosure done) {
        long commitIndex = getCommitIndex();
        if (request.getMeta().getLastIncludedIndex() < commitIndex
                && request.getTerm() == readState().term()) {
            return InstallSnapshotResponse.newBuilder()
                    .setTerm(request.getTerm())
                    .setSuccess(true)
                    .build();
        }
        return super.handleInstallSnapshot(request, done);
    }

    /** Leaves a read to the library only where any one follower completes the quorum. See {@link ReadQuorum}. */
    @Override
    public void handleReadIndexRequest(ReadIndexRequest request, RpcResponseClosure<ReadIndexResponse> done) {
        readLock.lock();
        try {
            ConfigurationEntry members = (ConfigurationEntry) CONFIGURATION.get(this);
            boolean needsOneFollower = members.isStable()
                    && members.contains(getServerId())
                    && members.getConf().size() / 2 == 1;
            if (needsOneFollower || !isLeader(false)) {
                super.handleReadIndexRequest(request, done);
            } else {
                confirmCommitIndex(request, members, done);
            }
        } finally {
            readLock.unlock();
        }
    }

    private void confirmCommitIndex(
            ReadIndexRequest request, ConfigurationEntry members, RpcResponseClosure<ReadIndexResponse> done) {
        long commitIndex = getCommitIndex();
        if (getLogManager().getTerm(commitIndex) != getTerm()) {
            done.run(new Status(RaftError.EAGAIN, "the leader has committed no entry of its term"));
        } else if (!members.contains(PeerId.parsePeer(request.getServerId()))) {
            done.run(new Status(RaftError.EPERM, "%s is not a member", request.getServerId()));
        } else {
            ReadQuorum.confirmLeader(
                            getServerId(), members, ((ReplicatorGroup) REPLICATOR_GROUP.get(this))::sendHeartbeat)
                    .thenAccept(confirmed -> {
                        done.setResponse(ReadIndexResponse.newBuilder()
                                .setIndex(commitIndex)
                                .setSuccess(confirmed)
                                .build());
                        done.run(Status.OK());
                    });
        }
    }

    /** Does not wait for the node's lock. */
    long getCommitIndex() {
        return ((BallotBox) BALLOT_BOX.get(this)).getLastCommittedIndex();
    }

    /** Returns whether a member can recover without this node's report. Does not wait for the node's lock. */
    boolean hasMoreThanThreeMembers() {
        ConfigurationEntry members = (ConfigurationEntry) CONFIGURATION.getVolatile(this);
        return Math.max(members.getConf().size(), members.getOldConf().size()) > 3;
    }

    /** Returns whether this node, or a member that it has asked, may still be storing a vote. Does not block. */
    boolean isVoteInProgress() {
        if (!readLock.tryLock()) {
            return true;
        }
        try {
            return ((RaftNodeOptions) getOptions()).getRequestSender().isAwaitingVote();
        } finally {
            readLock.unlock();
        }
    }

    boolean isCandidacyDelayed() {
        return candidacyDelay.isActive(Utils.monotonicMs());
    }

    /** Stores a new term and its vote in one write. The library's two would outlast a vote's lifetime on a slow disk. */
    @Override
    public Message handleRequestVoteRequest(RequestVoteRequest request) {
        PeerId candidate = PeerId.parsePeer(request.getServerId());
        writeLock.lock();
        try {
            if (candidate != null
                    && getNodeState().isActive()
                    && request.getTerm() > getTerm()
                    && getCandidatePosition(request).compareTo(readState().lastLogPosition()) >= 0
                    && getVoteStorage().setTermAndVotedFor(request.getTerm(), candidate)) {
                becomeFollower(request.getTerm(), false, "voted in a later term");
                VOTED_FOR.set(this, candidate.copy());
            }
        } finally {
            writeLock.unlock();
        }
        return super.handleRequestVoteRequest(request);
    }

    /** The library's timeout of a transfer waits for the node's lock. */
    @Override
    public Status transferLeadershipTo(PeerId peer) {
        return ScopedValue.where(RaftTimers.SCHEDULES_BLOCKING_TASKS, true)
                .call(() -> super.transferLeadershipTo(peer));
    }

    /** Returns the duration of the last write of a vote. No vote outlasts its lifetime, so a longer stall counts as that. */
    long estimateVoteWriteMillis() {
        return Math.min(getLastVoteWriteMillis(), ((RaftNodeOptions) getOptions()).getVoteLifetimeMillis());
    }

    long getLastVoteWriteMillis() {
        return getVoteStorage().getLastWriteMillis();
    }

    private VoteStorage getVoteStorage() {
        return (VoteStorage) META_STORAGE.get(this);
    }

    @Override
    public RaftState readState() {
        readLock.lock();
        try {
            LogId lastLogId = getLogManager().getLastLogId(false);
            ConfigurationEntry configuration =
                    lastLogId.getIndex() == 0 ? new ConfigurationEntry() : (ConfigurationEntry) CONFIGURATION.get(this);
            FSMCaller caller = (FSMCaller) STATE_MACHINE_CALLER.get(this);
            PeerId leader = getLeaderId();
            return new RaftState(
                    getTerm(),
                    new LogPosition(lastLogId.getTerm(), lastLogId.getIndex()),
                    caller.getLastCommittedIndex(),
                    caller.getLastAppliedIndex(),
                    listNodeIds(configuration.getConf()),
                    listNodeIds(configuration.getOldConf()),
                    leader == null ? null : leader.getIp());
        } finally {
            readLock.unlock();
        }
    }

    /** Returns null if there is no snapshot. The caller closes the result. */
    public @Nullable SnapshotReader openLatestSnapshot() {
        return ((SnapshotExecutor) SNAPSHOT_EXECUTOR.get(this))
                .getSnapshotStorage()
                .open();
    }

    /** Durably advances to at least {@code term}, and gives the vote of that term to nobody else. */
    @Override
    public void adoptTermWithSpentVote(long term) {
        writeLock.lock();
        try {
            // The only member of a group elects itself at once.
            if (getNodeState() == State.STATE_FOLLOWER) {
                becomeFollower(Math.max(term, getTerm()), false, "adopted the term of the other members");
                VOTED_FOR.set(this, getServerId().copy());
                getVoteStorage().setVotedFor(getServerId());
            }
        } finally {
            writeLock.unlock();
        }
    }

    /** No message is handled, and no entry appended, during {@code action}. */
    @Override
    public boolean callExclusively(BooleanSupplier action) {
        writeLock.lock();
        try {
            return action.getAsBoolean();
        } finally {
            writeLock.unlock();
        }
    }

    /** Replaces the members without a log entry, so only until a restart. The next leader logs them. */
    @Override
    public void resetMembers(List<String> members) {
        writeLock.lock();
        try {
            Status status = resetPeers(createConfiguration(members));
            if (!status.isOk()) {
                throw new ReplicationException("groupId=" + getGroupId() + " cannot change its members: " + status);
            }
            // The library changes nothing if the new half of a joint configuration equals the argument.
            ConfigurationEntry configuration = (ConfigurationEntry) CONFIGURATION.get(this);
            if (!configuration.isStable()) {
                configuration.getOldConf().reset();
                becomeFollower(getTerm() + 1, false, "an operator replaced the members");
            }
        } finally {
            writeLock.unlock();
        }
    }

    /** Durably becomes a follower in {@code term}, unless it has reached that term. */
    @Override
    public void advanceTerm(long term) {
        writeLock.lock();
        try {
            if (term > getTerm()) {
                becomeFollower(term, false, "an operator recovered the group");
            }
        } finally {
            writeLock.unlock();
        }
    }

    /** Does not wait for the node's lock. */
    @Override
    public LogPosition getLastLogPosition() {
        LogId lastLogId = getLogManager().getLastLogId(false);
        return new LogPosition(lastLogId.getTerm(), lastLogId.getIndex());
    }

    /** Returns 0 if {@code index} is outside the log and is not the snapshot's. */
    @Override
    public long getEntryTerm(long index) {
        return getLogManager().getTerm(index);
    }

    /** Steps down if this node leads in {@code term}, and tells the most advanced follower to start an election. */
    @Override
    public boolean endLeadership(long term, String reason) {
        writeLock.lock();
        try {
            boolean leading = isLeaderInTerm(term);
            if (leading) {
                becomeFollower(term, true, reason);
            }
            return leading;
        } finally {
            writeLock.unlock();
        }
    }

    /** Acts as if the election timeout had passed. Pre-vote still requires a quorum to agree that the leader is gone. */
    @Override
    public void expireLeader() {
        crashElectionEndMillis = Utils.monotonicMs() + getOptions().getElectionTimeoutMs();
        LAST_LEADER_TIMESTAMP.setVolatile(
                this, Utils.monotonicMs() - getOptions().getElectionTimeoutMs());
        resetElectionTimeoutMs(getOptions().getElectionTimeoutMs()); // Reschedules the election timer.
    }

    /** Returns whether {@link #expireLeader} was called within the last election timeout. */
    boolean hasRecentLeaderCrash() {
        return Utils.monotonicMs() < crashElectionEndMillis;
    }

    /** Returns the time left until the leader has been silent for the election timeout; negative once it has. */
    long getMillisUntilLeaderExpiry() {
        return (long) LAST_LEADER_TIMESTAMP.getVolatile(this)
                + getOptions().getElectionTimeoutMs()
                - Utils.monotonicMs();
    }

    /**
     * Appends an entry and sends it to the followers on the calling thread. Unlike {@link #apply}, it never drops an entry
     * after returning.
     */
    public AppendResult tryAppendEntry(long term, byte[] data) {
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.getId().setTerm(term);
        entry.setData(ByteBuffer.wrap(data));
        try {
            if (!writeLock.tryLock(MAX_LOCK_WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
                return AppendResult.LOCKED;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return AppendResult.REFUSED;
        }
        boolean appended = GroupExecutor.callThenRunTasks(() -> {
            try {
                return isLeaderInTerm(term) && appendAsLeader(entry);
            } finally {
                writeLock.unlock();
            }
        });
        return appended ? AppendResult.APPENDED : AppendResult.REFUSED;
    }

    /**
     * Runs {@code action} under the node's lock if that is free, and {@code request} comes from the current leader and
     * continues the log. Handling such a request writes no vote and truncates nothing. Returns whether it ran.
     */
    boolean runIfRequestExtendsLog(AppendEntriesRequest request, Runnable action) {
        if (!writeLock.tryLock()) {
            return false;
        }
        try {
            PeerId leader = getLeaderId();
            boolean extendsLog = getNodeState() == State.STATE_FOLLOWER
                    && request.getTerm() == getTerm()
                    && leader != null
                    && leader.toString().equals(request.getServerId())
                    && request.getPrevLogIndex() == getLogManager().getLastLogIndex();
            if (extendsLog) {
                action.run();
            }
            return extendsLog;
        } finally {
            writeLock.unlock();
        }
    }

    /** Returns whether a follower that has accepted {@code request} lacks at most {@link #MAX_RECENT_ENTRY_COUNT} entries. */
    boolean isNearLogEnd(AppendEntriesRequest request) {
        return request.getPrevLogIndex() + request.getEntriesCount() + MAX_RECENT_ENTRY_COUNT
                >= getLogManager().getLastLogIndex();
    }

    private boolean appendAsLeader(LogEntry entry) {
        ConfigurationEntry members = (ConfigurationEntry) CONFIGURATION.get(this);

        BallotBox ballotBox = (BallotBox) BALLOT_BOX.get(this);
        long pendingEntryCount = getLogManager().getLastLogIndex() - ballotBox.getLastCommittedIndex();
        if (pendingEntryCount >= ReplicatedLog.MAX_PENDING_ENTRIES
                || !getLogManager().hasAvailableCapacityToAppendEntries(1)
                || !ballotBox.appendPendingTask(
                        members.getConf(), members.isStable() ? null : members.getOldConf(), null)) {
            return false;
        }
        getLogManager().appendEntries(new ArrayList<>(List.of(entry)), new LogManager.StableClosure() {
            @Override
            public void run(Status status) {
                if (status.isOk()) {
                    ballotBox.commitAt(firstLogIndex, firstLogIndex, getServerId());
                }
            }
        });
        return true;
    }

    private boolean isLeaderInTerm(long term) {
        return isLeader(false) && getTerm() == term;
    }

    private long getTerm() {
        return (long) CURRENT_TERM.get(this);
    }

    private LogManager getLogManager() {
        return (LogManager) LOG_MANAGER.get(this);
    }

    private void becomeFollower(long term, boolean wakeCandidate, String reason) {
        try {
            STEP_DOWN.invoke(this, term, wakeCandidate, new Status(RaftError.EPERM.getNumber(), reason));
        } catch (Throwable e) {
            throw new IllegalStateException("groupId=" + getGroupId() + " cannot step down to term=" + term, e);
        }
    }
}
