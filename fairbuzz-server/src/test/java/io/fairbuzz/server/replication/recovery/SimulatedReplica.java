package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.core.recovery.Stage;
import io.fairbuzz.server.replication.ReplicationException;
import io.fairbuzz.server.replication.recovery.SimulatedNode.Disk;
import io.fairbuzz.server.replication.recovery.SimulatedNode.Entry;
import io.fairbuzz.server.replication.storage.MemberHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.helpers.NOPLogger;

/**
 * One process of a {@link SimulatedNode}: a model of SOFAJRaft with pre-vote and joint consensus, under the production
 * {@link ReplicaAdmission} and {@link ReplicaWatermark}. A request and its response take no time, and either can be lost.
 */
final class SimulatedReplica implements RaftControl {
    final String nodeId;
    final ReplicaWatermark watermark;
    final ReplicaAdmission admission;

    private final GroupSimulation simulation;
    private final RecoveryInvariants invariants;
    private final Disk disk;
    private final RecoveryFile recoveryFile;
    private final long startMillis;
    private final long loadedCommitIndex;
    private final Entry initialConfiguration;
    private final Set<Entry> appliedEntries = new HashSet<>();
    private final Map<String, Integer> matchIndexes = new HashMap<>();

    /** Like {@link #matchIndexes}, but also after a lost response. Only the invariants use it. */
    private final Map<String, Integer> storedIndexes = new HashMap<>();

    private final Map<String, Long> responseMillisByNode = new HashMap<>();
    private Entry configuration;
    private String leader;
    private long leaderMillis;
    private int commitIndex;
    private long ledTerm;

    SimulatedReplica(GroupSimulation simulation, SimulatedNode node) {
        this.simulation = simulation;
        invariants = simulation.invariants;
        nodeId = node.id;
        disk = node.disk;
        startMillis = simulation.nowMillis;
        leaderMillis = startMillis;
        initialConfiguration = new Entry(0, LogPosition.EMPTY, disk.cachedReplicas, List.of());
        configuration = findLoggedConfiguration();
        loadedCommitIndex = disk.log.stream()
                .map(Entry::position)
                .filter(position -> position.term() == disk.commitPosition.term()
                        && position.index() <= disk.commitPosition.index())
                .mapToLong(LogPosition::index)
                .max()
                .orElse(0);
        watermark = new ReplicaWatermark(
                node.memory.openStore(() -> simulation.nowMillis),
                "cluster",
                simulation.random,
                SimulatedReplica::halt);
        try {
            recoveryFile = new RecoveryFile(disk.openValue(RecoveryFile.Content.class));
            admission = new ReplicaAdmission(
                    this,
                    new ReplicaAdmission.Environment(
                            nodeId,
                            disk.cachedReplicas,
                            GroupSimulation.OPTIONS,
                            simulation.groupFormed,
                            () -> Math.max(loadedCommitIndex, commitIndex),
                            () -> false,
                            () -> simulation.nowMillis - startMillis,
                            NOPLogger.NOP_LOGGER,
                            SimulatedReplica::halt),
                    new MemberHistory(disk.openValue(String[].class)),
                    recoveryFile,
                    disk.openValue(ShutdownToken.class),
                    watermark);
            admission.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void halt(String message, Throwable cause) {
        throw new IllegalStateException(message, cause);
    }

    boolean isLeader() {
        return nodeId.equals(leader);
    }

    /** Returns whether this leader has committed an entry of its term, and its last configuration. */
    boolean isEstablishedLeader() {
        return isLeader()
                && ledTerm == disk.term
                && configuration.oldMembers().isEmpty()
                && configuration.position().index() <= commitIndex;
    }

    /** Runs before any replica's {@link #runStep} of that time, because no pause is simulated. */
    void expireTimers() {
        long now = simulation.nowMillis;
        if (isLeader()) {
            long minResponseMillis = now - GroupSimulation.OPTIONS.getStepDownTimeoutMillis();
            if (!hasQuorum(peerId -> responseMillisByNode.getOrDefault(peerId, leaderMillis) > minResponseMillis)) {
                leader = null;
            }
        } else if (now - leaderMillis > GroupSimulation.OPTIONS.electionTimeoutMillis()) {
            leader = null;
        }
    }

    void runStep() {
        if (admission.getStage() != Stage.RECOVERED) {
            admission.evaluateRound(
                    requestReports(admission.getNodesToAsk(), watermark.getIncarnation()),
                    simulation.nowMillis - startMillis > GroupSimulation.OPTIONS.getVoteLifetimeMillis());
            if (admission.createReport().diskCurrent()) {
                invariants.checkConfirmedDisk(nodeId, disk.term, getLastLogPosition());
            }
        } else {
            admission.finishRounds();
            watermark.renewLease();
            admission
                    .getEvidence()
                    .markInformed(
                            requestReports(admission.getEvidence().listUninformedNodes(), watermark.getIncarnation()));
        }
        if (commitIndex > loadedCommitIndex && simulation.random.nextInt(3) == 0) {
            disk.commitPosition = getPosition(commitIndex);
        }
        if (isLeader()) {
            if (simulation.random.nextInt(3) == 0) {
                appendEntry(null, null);
            }
            listPeers().forEach(this::replicateTo);
            advanceCommitIndex();
        } else if (leader == null && simulation.random.nextInt(3) == 0) {
            runElection();
        }
        serveRead();
    }

    List<ReplicaReport> requestReports(List<String> nodeIds, Long incarnation) {
        List<ReplicaReport> reports = new ArrayList<>();
        for (String peerId : nodeIds) {
            SimulatedReplica peer = simulation.findReachableReplica(nodeId, peerId);
            if (peer != null && peer.admission.getExclusionReason() == null) {
                if (incarnation != null) {
                    peer.watermark.recordPeerRequest(nodeId, incarnation);
                }
                if (simulation.deliversMessage(peerId, nodeId)) {
                    reports.add(peer.admission.createReport());
                }
            }
        }
        return reports;
    }

    /** The first steps of a planned stop. */
    void storeShutdownToken() {
        List<ReplicaReport> reports = requestReports(listPeers(), watermark.getIncarnation());
        if (admission.getStage() == Stage.COLLECTING) {
            admission.evaluateRound(reports, false);
        }
        admission.getEvidence().storeShutdownToken(admission.getEvidence().selectWitnesses(reports));
    }

    /** Starts a joint configuration if the new members are ready, as {@code GroupAdministrator} does. */
    void changeMembers(List<String> members) {
        List<String> addedNodes = members.stream()
                .filter(id -> !configuration.members().contains(id))
                .toList();
        long readyCount = requestReports(addedNodes, null).stream()
                .filter(report -> report.stage() != Stage.COLLECTING && admission.hasSameResets(report))
                .count();
        if (readyCount < addedNodes.size()) {
            return;
        }
        addedNodes.forEach(this::replicateTo);
        if (isLeader() && addedNodes.stream().allMatch(id -> matchIndexes.getOrDefault(id, 0) > 0)) {
            appendEntry(members, configuration.members());
        }
    }

    /** Returns whether a read has succeeded. A replica that is catching up uses it to finish. */
    boolean serveRead() {
        SimulatedReplica source = leader == null ? null : isLeader() ? this : sendRequest(leader, disk.term);
        if (admission.getStage() == Stage.COLLECTING
                || source == null
                || !source.confirmLeadership(nodeId)
                || commitIndex < source.commitIndex) {
            return false;
        }
        admission.markCaughtUp();
        if (admission.getStage() != Stage.RECOVERED) {
            return false;
        }
        invariants.checkRead(nodeId, appliedEntries, recoveryFile.getResets(), disk.term);
        return true;
    }

    private boolean confirmLeadership(String readerId) {
        long term = disk.term;
        return isLeader()
                && ledTerm == term
                && (readerId.equals(nodeId) || listPeers().contains(readerId))
                && hasQuorum(peerId -> {
                    SimulatedReplica peer = sendRequest(peerId, term);
                    return peer != null && peer.disk.term == term;
                });
    }

    /** Returns the receiver if it handles a Raft request of {@code term}, as {@code RaftRequestHandler} decides. */
    private SimulatedReplica sendRequest(String peerId, long term) {
        SimulatedReplica peer = simulation.findReachableReplica(nodeId, peerId);
        if (peer != null && peer.admission.getStage() == Stage.COLLECTING) {
            peer.admission.addNodeToAsk(nodeId);
            return null;
        }
        return peer != null && peer.admitMessage(nodeId, term) ? peer : null;
    }

    private boolean admitMessage(String senderId, long term) {
        boolean admitted = admission.knowsHistoryOf(term);
        if (!admitted) {
            admission.adoptResets(requestReports(List.of(senderId), watermark.getIncarnation()));
        }
        return admitted && admission.getExclusionReason() == null;
    }

    /** Returns whether the response arrives and states no later term. */
    private boolean receiveResponse(SimulatedReplica peer) {
        if (!simulation.deliversMessage(peer.nodeId, nodeId) || !admitMessage(peer.nodeId, peer.disk.term)) {
            return false;
        }
        boolean outdated = peer.disk.term > disk.term;
        advanceTerm(peer.disk.term);
        return !outdated;
    }

    private void runElection() {
        LogPosition position = getLastLogPosition();
        long term = disk.term + 1;
        if (hasDeferredInitialElection() && !admission.canLeadAlone(position)) {
            return;
        }
        if (!listMembers().contains(nodeId) || !admission.canSupportCandidate(position) || !collectVotes(term, true)) {
            return;
        }
        advanceTerm(term);
        disk.votedFor = nodeId;
        invariants.checkVote(nodeId, term, nodeId, position);
        if (collectVotes(term, false)) {
            simulation.trace(() -> nodeId + " leads term=" + term + " from " + position + " with " + configuration);
            invariants.checkElection(nodeId, term);
            leader = nodeId;
            leaderMillis = simulation.nowMillis;
            matchIndexes.clear();
            storedIndexes.clear();
            responseMillisByNode.clear();
            appendEntry(configuration.members(), configuration.oldMembers());
        }
    }

    private boolean collectVotes(long term, boolean preVote) {
        long startTerm = disk.term;
        Set<String> voters = new HashSet<>();
        for (String peerId : listPeers()) {
            SimulatedReplica peer = disk.term == startTerm ? sendRequest(peerId, term) : null;
            if (peer != null && peer.admission.canSupportCandidate(getLastLogPosition())) {
                boolean granted = peer.handleVoteRequest(this, term, preVote);
                if (receiveResponse(peer) && granted) {
                    voters.add(peerId);
                }
            }
        }
        return disk.term == startTerm && admission.getExclusionReason() == null && hasQuorum(voters::contains);
    }

    private boolean handleVoteRequest(SimulatedReplica candidate, long term, boolean preVote) {
        LogPosition position = candidate.getLastLogPosition();
        boolean upToDate = term >= disk.term && position.compareTo(getLastLogPosition()) >= 0;
        if (preVote) {
            return upToDate
                    && leader == null
                    && (listMembers().contains(candidate.nodeId) || !position.equals(getLastLogPosition()));
        }
        advanceTerm(term);
        if (!upToDate || (disk.votedFor != null && !disk.votedFor.equals(candidate.nodeId))) {
            return false;
        }
        disk.votedFor = candidate.nodeId;
        invariants.checkVote(nodeId, term, candidate.nodeId, position);
        return true;
    }

    private void appendEntry(List<String> members, List<String> oldMembers) {
        storeEntry(new Entry(
                simulation.createEntryId(), new LogPosition(disk.term, disk.log.size() + 1), members, oldMembers));
        recordQuorumEntries();
    }

    private void storeEntry(Entry entry) {
        disk.log.add(entry);
        watermark.recordPosition(entry.position());
        if (entry.members() != null) {
            configuration = entry;
        }
    }

    private void replicateTo(String peerId) {
        SimulatedReplica peer = isLeader() ? sendRequest(peerId, disk.term) : null;
        if (peer == null) {
            return;
        }
        int matchIndex = peer.disk.term > disk.term ? 0 : peer.handleAppendRequest(this);
        storedIndexes.merge(peerId, matchIndex, Math::max);
        recordQuorumEntries();
        if (receiveResponse(peer)) {
            matchIndexes.merge(peerId, matchIndex, Math::max);
            admission.getEvidence().recordPeerPromise(peerId, disk.term, matchIndex);
            responseMillisByNode.put(peerId, simulation.nowMillis);
        }
    }

    private void recordQuorumEntries() {
        for (int index = disk.log.size();
                index > commitIndex && getPosition(index).term() == disk.term;
                index--) {
            int entryCount = index;
            if (hasQuorum(peerId -> storedIndexes.getOrDefault(peerId, 0) >= entryCount)) {
                invariants.recordQuorumEntries(disk.log.subList(commitIndex, entryCount));
                return;
            }
        }
    }

    /** Copies a random number of the missing entries, and returns the length of the common prefix. */
    private int handleAppendRequest(SimulatedReplica source) {
        advanceTerm(source.disk.term);
        leader = source.nodeId;
        leaderMillis = simulation.nowMillis;
        List<Entry> entries = source.disk.log;
        int matchIndex = Math.min(entries.size(), disk.log.size());
        while (matchIndex > 0 && !getPosition(matchIndex).equals(source.getPosition(matchIndex))) {
            matchIndex--;
        }
        int endIndex = Math.min(entries.size(), matchIndex + simulation.random.nextInt(entries.size() / 2 + 3));
        if (endIndex > matchIndex && disk.log.size() > matchIndex) {
            invariants.checkTruncation(nodeId, matchIndex + 1, commitIndex);
            disk.log.subList(matchIndex, disk.log.size()).clear();
            configuration = findLoggedConfiguration();
        }
        entries.subList(matchIndex, endIndex).forEach(this::storeEntry);
        applyEntries(Math.min(endIndex, source.commitIndex));
        return endIndex;
    }

    private void advanceCommitIndex() {
        for (int index = disk.log.size();
                isLeader() && index > commitIndex && getPosition(index).term() == disk.term;
                index--) {
            LogPosition position = getPosition(index);
            Predicate<String> hasEntry = peerId -> matchIndexes.getOrDefault(peerId, 0) >= position.index();
            if (hasQuorum(hasEntry)) {
                listMembers().stream()
                        .filter(hasEntry.or(nodeId::equals))
                        .forEach(memberId -> invariants.recordPromise(memberId, position));
                applyEntries(index);
                continueAfterCommit();
            }
        }
    }

    private void continueAfterCommit() {
        if (ledTerm != disk.term) {
            ledTerm = disk.term;
            admission.recordLeadership();
        }
        if (configuration.position().index() <= commitIndex) {
            if (!configuration.oldMembers().isEmpty()) {
                appendEntry(configuration.members(), List.of());
            } else if (!configuration.members().contains(nodeId)) {
                leader = null;
            }
        }
    }

    private void applyEntries(int endIndex) {
        while (commitIndex < endIndex) {
            Entry entry = disk.log.get(commitIndex++);
            if (!admission.skipsEntry(entry.position().term(), entry.position().index())) {
                invariants.checkAppliedEntry(entry, disk.term);
                appliedEntries.add(entry);
            }
            if (entry.members() != null && entry.oldMembers().isEmpty()) {
                admission.recordMembers(entry.members());
            }
        }
    }

    /** This replica counts as matching {@code isSupporter}. */
    private boolean hasQuorum(Predicate<String> isSupporter) {
        return Stream.of(configuration.members(), configuration.oldMembers())
                .allMatch(members -> members.isEmpty()
                        || members.stream()
                                        .filter(id -> id.equals(nodeId) || isSupporter.test(id))
                                        .count()
                                > members.size() / 2);
    }

    private List<String> listMembers() {
        return Stream.concat(configuration.members().stream(), configuration.oldMembers().stream())
                .distinct()
                .toList();
    }

    private List<String> listPeers() {
        return listMembers().stream().filter(id -> !id.equals(nodeId)).toList();
    }

    private Entry findLoggedConfiguration() {
        return disk.log.reversed().stream()
                .filter(entry -> entry.members() != null)
                .findFirst()
                .orElse(initialConfiguration);
    }

    private LogPosition getPosition(int index) {
        return index == 0 ? LogPosition.EMPTY : disk.log.get(index - 1).position();
    }

    @Override
    public String getGroupId() {
        return "simulated";
    }

    @Override
    public RaftState readState() {
        boolean empty = disk.log.isEmpty();
        return new RaftState(
                disk.term,
                getLastLogPosition(),
                commitIndex,
                commitIndex,
                empty ? List.of() : configuration.members(),
                empty ? List.of() : configuration.oldMembers(),
                leader);
    }

    @Override
    public LogPosition getLastLogPosition() {
        return getPosition(disk.log.size());
    }

    @Override
    public long getEntryTerm(long index) {
        return getPosition((int) index).term();
    }

    @Override
    public boolean hasDeferredInitialElection() {
        return listMembers().equals(List.of(nodeId));
    }

    @Override
    public void adoptTermWithSpentVote(long term) {
        advanceTerm(term);
        disk.votedFor = nodeId;
    }

    @Override
    public void advanceTerm(long term) {
        if (term > disk.term) {
            disk.term = term;
            disk.votedFor = null;
            leader = null;
            watermark.recordTerm(term);
        }
    }

    @Override
    public boolean endLeadership(long term, String reason) {
        boolean leading = isLeader();
        leader = null;
        return leading;
    }

    @Override
    public void expireLeader() {}

    @Override
    public boolean callExclusively(BooleanSupplier action) {
        return action.getAsBoolean();
    }

    /** {@code NodeImpl.resetPeers} refuses during a leader's change, and compares in order. {@code RaftNode} adds the check of the old members. */
    @Override
    public void resetMembers(List<String> members) {
        if (isLeader() && !isEstablishedLeader()) {
            throw new ReplicationException("Changing to another configuration");
        }
        if (!configuration.oldMembers().isEmpty() || !members.equals(configuration.members())) {
            configuration = new Entry(0, configuration.position(), members, List.of());
            advanceTerm(disk.term + 1);
        }
    }
}
