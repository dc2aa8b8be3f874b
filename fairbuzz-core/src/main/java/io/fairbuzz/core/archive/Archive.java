package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.MalformedDataException;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rooms, closed questions and feed of one shard. One thread writes, and any may read. The cost of a read does not depend on the size of the room.
 */
public final class Archive {
    /** The highest version of the live state that this release reads. */
    private static final int FORMAT_VERSION = 3;

    /** The layout of the live state is unchanged since stored format 2. */
    private static final int LIVE_STATE_VERSION = 2;

    private static final int PAGES_PER_STEP = 4;

    /** The values that the store lacked at one moment: the live state and the unfinished results. */
    public final class Snapshot {
        private final Encodable liveState;
        private final List<ResultWriter> writers;
        private @Nullable Encodable openingReadings;

        private Snapshot(Encodable liveState, List<ResultWriter> writers) {
            this.liveState = liveState;
            this.writers = writers;
        }

        /** Adds the value of {@link Archive#findOpeningReadings}. */
        public void setOpeningReadings(Encodable readings) {
            openingReadings = readings;
        }

        /** For the writing thread, before any further write. */
        public void completeStore() {
            completeStore(store::put);
        }

        /** For any thread. {@code put} must write to the store's contents of that moment, where reads also find the value. */
        public void completeStore(BiConsumer<byte[], byte[]> put) {
            for (ResultWriter writer : writers) {
                writer.copyAllPages(put);
                synchronized (unfinishedWriters) {
                    unfinishedWriters.remove(writer);
                }
            }
            if (openingReadings != null) {
                put.accept(ArchiveKeys.createOpeningReadingsKey(), openingReadings.encode());
            }
            put.accept(
                    ArchiveKeys.createLiveStateKey(),
                    new BinaryWriter()
                            .writeByte(LIVE_STATE_VERSION)
                            .writeValue(liveState)
                            .toByteArray());
        }
    }

    private final PageIndexCache pageIndexes = new PageIndexCache();
    private final KeyValueStore store;
    private final RoomStore rooms;
    private final RosterStore roster;

    /** Results are stored in steps, after their rulings have been sent. They are read from here until then. */
    private final Queue<ResultWriter> unfinishedWriters = new ArrayDeque<>();

    public Archive(KeyValueStore store) {
        this.store = store;
        this.rooms = new RoomStore(store);
        this.roster = new RosterStore(store);
    }

    /** Reads a version of the stored format, and throws unless this release reads it. */
    public static int readFormatVersion(String sourceName, BinaryReader reader) {
        return readFormatVersion(sourceName, reader, FORMAT_VERSION);
    }

    static int readFormatVersion(String sourceName, BinaryReader reader, int maxVersion) {
        int version = reader.readByte();
        if (version < 1 || version > maxVersion) {
            throw new MalformedDataException(sourceName + " has format version " + version
                    + ", but this release reads versions 1 to " + maxVersion);
        }
        return version;
    }

    public RoomStore getRooms() {
        return rooms;
    }

    public LateWinnerStore getLateWinners() {
        return new LateWinnerStore(store);
    }

    public RestoreStore getRestore() {
        return new RestoreStore(store, rooms);
    }

    public HistoryLossStore getHistoryLosses() {
        return new HistoryLossStore(store, getRestore());
    }

    public RosterMigration getRosterMigration() {
        return new RosterMigration(store, rooms, roster);
    }

    public RosterMerge getRosterMerge() {
        return new RosterMerge(store, rooms, roster);
    }

    public PlayerErasureStore getPlayerErasures() {
        return new PlayerErasureStore(store);
    }

    public WriteOutcomeStore getWriteOutcomes() {
        return new WriteOutcomeStore(store);
    }

    public WithheldRulingStore getWithheldRulings() {
        return new WithheldRulingStore(store);
    }

    public RosterStore getRoster() {
        return roster;
    }

    public void putQuestionBody(String roomId, int question, QuestionSettings body) {
        store.put(ArchiveKeys.createQuestionBodyKey(roomId, question), body.encode());
    }

    /** Returns null if release 0.1.0, which stored no body, made the ruling. */
    public @Nullable QuestionSettings findQuestionBody(RulingHeader header) {
        // Replaying its log stores the bodies after a replica's snapshot, so replicas would differ.
        if (header.summary().closeReason() == null) {
            return null;
        }
        return findStoredBody(header.summary().roomId(), header.summary().question());
    }

    /** Also finds the bodies that are never served: of a ruling of release 0.1.0, and of a question that was open in a backup. */
    public @Nullable QuestionSettings findStoredBody(String roomId, int question) {
        return store.findValue(ArchiveKeys.createQuestionBodyKey(roomId, question), QuestionSettings::read);
    }

    public void putJudgement(String roomId, int question, StoredJudgement judgement) {
        store.put(ArchiveKeys.createJudgementKey(roomId, question, judgement.sequence()), judgement.encode());
    }

    public StoredJudgement readJudgement(String roomId, int question, int sequence) {
        return StoredJudgement.read(requireValue(ArchiveKeys.createJudgementKey(roomId, question, sequence)));
    }

    public List<StoredJudgement> listJudgements(String roomId, int question) {
        return store.listValues(
                ArchiveKeys.createJudgementRange(roomId, question), Integer.MAX_VALUE, StoredJudgement::read);
    }

    /** Returns the outcome of the ruling {@code header} after the completed {@code judgements}. */
    public QuestionOutcome readOutcome(RulingHeader header, List<StoredJudgement> judgements) {
        return judgements.isEmpty()
                ? readRuledOutcome(header)
                : Objects.requireNonNull(judgements.getLast().outcome());
    }

    /** Returns the outcome before any judgement. */
    public QuestionOutcome readRuledOutcome(RulingHeader header) {
        String winnerId = header.summary().winner();
        PlayerResult winner = winnerId == null ? null : findResult(header, winnerId);
        return new QuestionOutcome(
                header.evidence().reason() == CloseEvidence.Reason.VOIDED,
                winner == null ? null : winner.toRankingEntry(),
                header.summary().winnerVerified());
    }

    /** Records the last question of a seat that is given up. */
    public void putDeparture(String roomId, String playerId, int lastQuestion) {
        store.put(
                ArchiveKeys.createDepartureKey(roomId, playerId),
                new BinaryWriter().writeNumber(lastQuestion).toByteArray());
    }

    /** Returns the last question of the player's earlier seats, or 0. */
    public int findDeparture(String roomId, String playerId) {
        return Objects.requireNonNullElse(
                store.findValue(ArchiveKeys.createDepartureKey(roomId, playerId), BinaryReader::readInt), 0);
    }

    public void putRuling(RulingHeader header, QuestionResults results) {
        String roomId = header.summary().roomId();
        int question = header.summary().question();
        synchronized (unfinishedWriters) {
            unfinishedWriters.add(new ResultWriter(header, results));
        }
        store.put(ArchiveKeys.createHeaderKey(roomId, question), header.encode());
    }

    /** Call when the store holds a snapshot, which has all results up to its index, possibly in a later version. */
    public void discardUnfinishedWrites() {
        synchronized (unfinishedWriters) {
            unfinishedWriters.clear();
        }
    }

    public boolean hasUnfinishedWrites() {
        synchronized (unfinishedWriters) {
            return !unfinishedWriters.isEmpty();
        }
    }

    /** Does one step of the writes that {@link #putRuling} left over, and returns whether more remain. */
    public boolean continueWrites() {
        synchronized (unfinishedWriters) {
            if (!unfinishedWriters.isEmpty() && unfinishedWriters.element().storePages(store::put, PAGES_PER_STEP)) {
                unfinishedWriters.remove();
            }
            return !unfinishedWriters.isEmpty();
        }
    }

    public @Nullable RulingHeader findRuling(String roomId, int question) {
        return store.findValue(ArchiveKeys.createHeaderKey(roomId, question), RulingHeader::read);
    }

    /** Like {@link #findRuling}, but only while the results are in memory. Reads no store. */
    public @Nullable RulingHeader findUnfinishedRuling(String roomId, int question) {
        synchronized (unfinishedWriters) {
            for (ResultWriter writer : unfinishedWriters) {
                if (writer.header.summary().question() == question
                        && writer.header.summary().roomId().equals(roomId)) {
                    return writer.header;
                }
            }
            return null;
        }
    }

    /** Returns at most {@code limit} ranking entries, from rank {@code offset + 1}. */
    public List<RankingEntry> readRanking(RulingHeader header, int offset, int limit) {
        int end = (int) Math.min(header.summary().rankedCount(), (long) offset + limit);
        return readResults(header, offset, end - offset).stream()
                .map(PlayerResult::toRankingEntry)
                .toList();
    }

    /** Returns at most {@code limit} results from index {@code offset}. The ranked ones come first, in rank order. */
    public List<PlayerResult> readResults(RulingHeader header, int offset, int limit) {
        int end = (int) Math.min(header.resultCount(), (long) offset + limit);
        List<PlayerResult> results = new ArrayList<>();
        for (int page = offset / ResultPages.PAGE_SIZE; offset + results.size() < end; page++) {
            int pageStart = page * ResultPages.PAGE_SIZE;
            results.addAll(readPage(header, page)
                    .subList(Math.max(0, offset - pageStart), Math.min(ResultPages.PAGE_SIZE, end - pageStart)));
        }
        return results;
    }

    /** Returns null for a player who was neither seated at the opening nor bound by an answer. */
    public @Nullable PlayerResult findResult(RulingHeader header, String playerId) {
        ResultWriter writer = findUnfinishedWriter(header);
        if (writer != null) {
            return writer.findResult(playerId);
        }
        IndexedResult stored = findStoredResult(header, playerId);
        return stored == null ? null : stored.result();
    }

    /** Replaces the player's result, if any, with what {@code update} returns for its position and its present value. */
    public void updateResult(
            RulingHeader header, String playerId, BiFunction<Integer, PlayerResult, PlayerResult> update) {
        ResultWriter writer = findUnfinishedWriter(header);
        IndexedResult found =
                writer == null ? findStoredResult(header, playerId) : findUnfinishedResult(writer, playerId);
        if (found == null) {
            return;
        }
        PlayerResult updated = update.apply(found.position(), found.result());
        if (updated.equals(found.result())) {
            return;
        }
        int page = found.position() / ResultPages.PAGE_SIZE;
        List<PlayerResult> results = new ArrayList<>(readPage(header, page));
        results.set(found.position() % ResultPages.PAGE_SIZE, updated);
        store.put(
                ArchiveKeys.createResultsKey(
                        header.summary().roomId(), header.summary().question(), page),
                new BinaryWriter().writeList(results).toByteArray());
        synchronized (unfinishedWriters) {
            // A snapshot's thread may have finished the writer meanwhile. Its pages precede the one above in the store.
            if (writer != null && unfinishedWriters.remove(writer)) {
                unfinishedWriters.add(writer.withResult(found.position(), updated));
            }
        }
    }

    public void putFeedItem(long position, FeedItem item) {
        store.put(ArchiveKeys.createFeedKey(position), item.encode());
    }

    /** Requires a position from 1 to the length of the shard's feed. */
    public FeedItem readFeedItem(long position) {
        return FeedItem.read(requireValue(ArchiveKeys.createFeedKey(position)));
    }

    public void putLateAnswer(String roomId, int question, String playerId, JudgedAnswer judged) {
        store.put(ArchiveKeys.createLateAnswerKey(roomId, question, playerId), judged.encode());
    }

    public @Nullable JudgedAnswer findLateAnswer(String roomId, int question, String playerId) {
        return store.findValue(ArchiveKeys.createLateAnswerKey(roomId, question, playerId), JudgedAnswer::read);
    }

    public void deleteLateAnswer(String roomId, int question, String playerId) {
        store.delete(ArchiveKeys.createLateAnswerKey(roomId, question, playerId));
    }

    public Snapshot captureSnapshot(Encodable liveState) {
        synchronized (unfinishedWriters) {
            return new Snapshot(liveState, List.copyOf(unfinishedWriters));
        }
    }

    /** Returns an action, for any thread, that adds the results which the store now lacks to a copy of its present contents. */
    public Consumer<KeyValueStore> captureUnfinishedWrites() {
        synchronized (unfinishedWriters) {
            List<ResultWriter> writers = List.copyOf(unfinishedWriters);
            return copy -> writers.forEach(writer -> writer.copyAllPages(copy::put));
        }
    }

    /** The value starts with its format version. */
    public @Nullable BinaryReader findLiveState() {
        return store.findValue(ArchiveKeys.createLiveStateKey(), reader -> reader);
    }

    /** Returns the clock readings of a snapshot's open questions. They are no replicated state, and a store may lack them. */
    public @Nullable BinaryReader findOpeningReadings() {
        return store.findValue(ArchiveKeys.createOpeningReadingsKey(), reader -> reader);
    }

    /** Returns the next page of a backup; an empty page is the last. */
    public List<StoredValue> exportValues(byte[] afterKey) {
        finishWrites();
        return new BackupTransfer(store, rooms).exportPage(afterKey);
    }

    /** Stores exported values and returns the highest feed position among them, or 0. */
    public long importValues(List<StoredValue> values) {
        return new BackupTransfer(store, rooms).importPage(values);
    }

    private static @Nullable IndexedResult findUnfinishedResult(ResultWriter writer, String playerId) {
        PlayerResult result = writer.findResult(playerId);
        return result == null ? null : new IndexedResult(writer.results.findPosition(playerId), result);
    }

    private @Nullable IndexedResult findStoredResult(RulingHeader header, String playerId) {
        int pageCount = ResultPages.countPages(header);
        if (pageCount <= 1) {
            return pageCount == 0 ? null : findInStoredPage(header, 0, playerId);
        }
        BinaryReader bucket = requireValue(ArchiveKeys.createIndexKey(
                header.summary().roomId(), header.summary().question(), ResultPages.selectBucket(playerId, pageCount)));
        IndexedResult result = null;
        while (result == null && bucket.hasRemaining()) {
            boolean matches = bucket.readLong() == ResultPages.getFingerprint(playerId);
            int page = bucket.readInt();
            result = matches ? findInStoredPage(header, page, playerId) : null;
        }
        return result;
    }

    private @Nullable IndexedResult findInStoredPage(RulingHeader header, int page, String playerId) {
        return pageIndexes.findResult(header.summary().digest(), page, readStoredPage(header, page), playerId);
    }

    private @Nullable ResultWriter findUnfinishedWriter(RulingHeader header) {
        synchronized (unfinishedWriters) {
            for (ResultWriter writer : unfinishedWriters) {
                if (writer.header.summary().digest().equals(header.summary().digest())) {
                    return writer;
                }
            }
            return null;
        }
    }

    private List<PlayerResult> readPage(RulingHeader header, int page) {
        ResultWriter writer = findUnfinishedWriter(header);
        if (writer != null) {
            return writer.getPage(page);
        }
        return new BinaryReader(readStoredPage(header, page)).readList(PlayerResult::read);
    }

    private byte[] readStoredPage(RulingHeader header, int page) {
        return requireBytes(ArchiveKeys.createResultsKey(
                header.summary().roomId(), header.summary().question(), page));
    }

    private BinaryReader requireValue(byte[] key) {
        return new BinaryReader(requireBytes(key));
    }

    private byte[] requireBytes(byte[] key) {
        byte[] bytes = store.get(key);
        if (bytes == null) {
            throw new MalformedDataException(
                    "the store lacks key=" + HexFormat.of().formatHex(key));
        }
        return bytes;
    }

    private void finishWrites() {
        while (continueWrites()) {}
    }
}
