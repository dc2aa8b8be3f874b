package io.fairbuzz.server.replication.storage;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.fairbuzz.server.storage.ChecksummedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/** A replica's term and vote, with the checksum that the library's own file lacks. Any I/O error is fatal. */
public final class VoteStorage implements RaftMetaStorage {
    /** {@code votedFor} is in the syntax of {@link PeerId}. */
    record Vote(long term, String votedFor) {}

    private final Path file;
    private final BiConsumer<String, Throwable> onFatalError;
    private LongConsumer termListener = _ -> {};
    private long term;
    private PeerId votedFor = PeerId.emptyPeer();
    private volatile long lastWriteMillis;

    public VoteStorage(Path file, BiConsumer<String, Throwable> onFatalError) throws IOException {
        this.file = file;
        this.onFatalError = onFatalError;
        if (Files.exists(file)) {
            Vote vote = ChecksummedFile.readJson(file, Vote.class);
            term = vote.term();
            votedFor.parse(vote.votedFor());
        }
    }

    /** {@code listener} receives each stored term before any message states it. */
    public void setTermListener(LongConsumer listener) {
        termListener = listener;
    }

    /** Returns the duration of the last write. Thread-safe. */
    public long getLastWriteMillis() {
        return lastWriteMillis;
    }

    @Override
    public boolean init(RaftMetaStorageOptions options) {
        return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public PeerId getVotedFor() {
        return votedFor;
    }

    @Override
    public boolean setTerm(long newTerm) {
        return setTermAndVotedFor(newTerm, votedFor);
    }

    @Override
    public boolean setVotedFor(PeerId candidate) {
        return setTermAndVotedFor(term, candidate);
    }

    @Override
    public boolean setTermAndVotedFor(long newTerm, PeerId candidate) {
        if (newTerm == term && !votedFor.isEmpty() && candidate.isEmpty()) {
            // The library announces a term after RaftNode has stored it with a vote, which is never retracted.
            return true;
        }
        long startNanos = System.nanoTime();
        try {
            ChecksummedFile.writeJson(file, new Vote(newTerm, candidate.toString()));
        } catch (IOException e) {
            onFatalError.accept("cannot write " + file, e);
            return false;
        }
        lastWriteMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        termListener.accept(newTerm);
        term = newTerm;
        votedFor = candidate;
        return true;
    }
}
