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
import io.fairbuzz.core.model.Reveal;
import io.fairbuzz.core.model.ShowRuling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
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

    private record RulingKey(String roomId, int question) {
        static RulingKey of(RulingHeader header) {
            return new RulingKey(header.summary().roomId(), header.summary().question());
        }
    }

    /** The values that the store lacked at one moment: the live state and the unfinished results. */
    public final class Snapshot {
        private final Encodable liveState;
        private final List<ResultWriter> writers;
        private final @Nullable StoredValue journalIndex = journal.captureSnapshot();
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
            completeStore(unrecordedStore::put);
        }

        /** For any thread. {@code put} must write to the store's contents of that moment, where reads also find the value. */
        public void completeStore(BiConsumer<byte[], byte[]> put) {
            for (ResultWriter writer : writers) {
                writer.copyAllPages(put);
                synchronized (unfinishedWriters) {
                    unfinishedWriters.remove(RulingKey.of(writer.header), writer);
                }
            }
            if (journalIndex != null) {
                put.accept(journalIndex.key(), journalIndex.value());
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
    private final KeyValueStore unrecordedStore;
    private final ChangeJournal journal;
    private final KeyValueStore store;
    private final RoomStore rooms;
    private final RosterStore roster;

    /** Results are stored in steps, after their rulings have been sent. They are read from here until then. */
    private final SequencedMap<RulingKey, ResultWriter> unfinishedWriters = new LinkedHashMap<>();

    public Archive(KeyValueStore unrecordedStore) {
        this.unrecordedStore = unrecordedStore;
        this.journal = new ChangeJournal(unrecordedStore);
        this.store = journal.createRecordingStore();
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

    public ChangeJournal getJournal() {
        return journal;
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

    public ShowStore getShows() {
        return new ShowStore(store);
    }

    public GuestStore getGuests() {
        return new GuestStore(store);
    }

    public RosterStore getRoster() {
        return roster;
    }

    public void putQuestionBody(String roomId, int question, QuestionSettings body) {
        store.put(ArchiveKeys.createQuestionBodyKey(roomId, question), body.encode());
    }

    public void putLastStandings(String roomId, String standingsId) {
        BinaryWriter writer = new BinaryWriter();
        listLastStandings(roomId).stream()
                .filter(earlierId -> earlierId.equals(roomId) != standingsId.equals(roomId))
                .forEach(writer::writeString);
        store.put(
                ArchiveKeys.createLastStandingsKey(roomId),
                writer.writeString(standingsId).toByteArray());
    }

    public void deleteQuestionBody(String roomId, int question) {
        store.delete(ArchiveKeys.createQuestionBodyKey(roomId, question));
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

    /** No backup holds it, because only players read it and a restored room has none. */
    public void putReveal(String roomId, int question, Reveal reveal) {
        store.put(ArchiveKeys.createRevealKey(roomId, question), reveal.encode());
    }

    public @Nullable Reveal findReveal(String roomId, int question) {
        return store.findValue(ArchiveKeys.createRevealKey(roomId, question), Reveal::read);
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

    /** Returns the number of judgements by question. Omits the questions without any. */
    public Map<Integer, Integer> countJudgements(String roomId) {
        Map<Integer, Integer> counts = new HashMap<>();
        store.scan(ArchiveKeys.createJudgementRange(roomId), stored -> {
            counts.merge(ArchiveKeys.parseQuestion(stored.key()), 1, Integer::sum);
            return true;
        });
        return counts;
    }

    /** Returns {@code roomId} if the room has had an own question with points, and the ID of its last show that had one. The later one is last. */
    public List<String> listLastStandings(String roomId) {
        List<String> standingsIds = store.findValue(ArchiveKeys.createLastStandingsKey(roomId), reader -> {
            String firstId = reader.readString();
            return reader.hasRemaining() ? List.of(firstId, reader.readString()) : List.of(firstId);
        });
        return standingsIds == null ? List.of() : standingsIds;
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
        PlayerResult result = winnerId == null ? null : findResult(header, winnerId);
        RankingEntry winner = result == null ? null : result.toRankingEntry();
        return new QuestionOutcome(
                header.evidence().reason() == CloseEvidence.Reason.VOIDED,
                header.isShowRoot() ? getShows().readRuling(header).winner() : winner,
                header.summary().winnerVerified(),
                header.margin());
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
        ResultWriter writer = new ResultWriter(header, results);
        synchronized (unfinishedWriters) {
            unfinishedWriters.put(RulingKey.of(header), writer);
        }
        journal.recordResults(writer);
        store.put(ArchiveKeys.createHeaderKey(roomId, question), header.encode());
    }

    /** {@code header} must have no results. */
    public void putShowRuling(RulingHeader header, ShowRuling ruling) {
        getShows().putRuling(ruling);
        store.put(
                ArchiveKeys.createHeaderKey(
                        header.summary().roomId(), header.summary().question()),
                header.encode());
    }

    /** Call when the store holds a snapshot, which has all results up to its index, possibly in a later version. */
    public void loadSnapshot() {
        synchronized (unfinishedWriters) {
            unfinishedWriters.clear();
        }
        journal.loadSnapshot();
    }

    public boolean hasUnfinishedWrites() {
        synchronized (unfinishedWriters) {
            return !unfinishedWriters.isEmpty();
        }
    }

    /** Does one step of the writes that {@link #putRuling} left over, and returns whether more remain. */
    public boolean continueWrites() {
        synchronized (unfinishedWriters) {
            if (!unfinishedWriters.isEmpty()
                    && unfinishedWriters.firstEntry().getValue().storePages(unrecordedStore::put, PAGES_PER_STEP)) {
                unfinishedWriters.pollFirstEntry();
            }
            return !unfinishedWriters.isEmpty();
        }
    }

    public @Nullable RulingHeader findRuling(String roomId, int question) {
        return store.findValue(ArchiveKeys.createHeaderKey(roomId, question), RulingHeader::read);
    }

    /** Returns the results as they were ruled, before any erasure, or null once they are only in the store. */
    public @Nullable QuestionResults findUnfinishedResults(RulingHeader header) {
        ResultWriter writer = findUnfinishedWriter(header);
        return writer == null ? null : writer.results;
    }

    /** Like {@link #findRuling}, but only while the results are in memory. Reads no store. */
    public @Nullable RulingHeader findUnfinishedRuling(String roomId, int question) {
        synchronized (unfinishedWriters) {
            ResultWriter writer = unfinishedWriters.get(new RulingKey(roomId, question));
            return writer == null ? null : writer.header;
        }
    }

    /** Returns at most {@code limit} ranking entries, from rank {@code offset + 1}. A show's root has only its top entries. */
    public List<RankingEntry> readRanking(RulingHeader header, int offset, int limit) {
        if (header.isShowRoot()) {
            return getShows().readRuling(header).top().stream()
                    .skip(offset)
                    .limit(limit)
                    .toList();
        }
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
            List<PlayerResult> prefix = readPage(header, page, end - pageStart);
            results.addAll(prefix.subList(Math.max(0, offset - pageStart), prefix.size()));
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
        List<PlayerResult> results = new ArrayList<>(readPage(header, page, ResultPages.PAGE_SIZE));
        results.set(found.position() % ResultPages.PAGE_SIZE, updated);
        store.put(
                ArchiveKeys.createResultsKey(
                        header.summary().roomId(), header.summary().question(), page),
                new BinaryWriter().writeList(results).toByteArray());
        synchronized (unfinishedWriters) {
            // A snapshot's thread may have finished the writer meanwhile. Its pages precede the one above in the store.
            if (writer != null && unfinishedWriters.remove(RulingKey.of(header), writer)) {
                unfinishedWriters.put(RulingKey.of(header), writer.withResult(found.position(), updated));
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
            return new Snapshot(liveState, List.copyOf(unfinishedWriters.values()));
        }
    }

    /** Returns an action, for any thread, that adds the results which the store now lacks to a copy of its present contents. */
    public Consumer<KeyValueStore> captureUnfinishedWrites() {
        synchronized (unfinishedWriters) {
            List<ResultWriter> writers = List.copyOf(unfinishedWriters.values());
            return copy -> writers.forEach(writer -> writer.copyAllPages(copy::put));
        }
    }

    /** Returns an action, for any thread, that takes a copy of the store's present contents and returns all its {@link ChangePages}. */
    public Function<KeyValueStore, Function<byte[], List<StoredValue>>> captureAllChanges() {
        Consumer<KeyValueStore> finishWrites = captureUnfinishedWrites();
        return copy -> {
            finishWrites.accept(copy);
            return afterKey -> ChangePages.readAllValues(copy, afterKey);
        };
    }

    /** Like {@link #captureAllChanges}, for the log entries after {@code afterIndex}. Requires {@link ChangeJournal#hasChangesAfter}. */
    public Function<KeyValueStore, Function<byte[], List<StoredValue>>> captureChanges(long afterIndex) {
        Supplier<NavigableSet<byte[]>> listKeys = journal.captureKeys(afterIndex);
        Map<RulingKey, ResultWriter> writers;
        synchronized (unfinishedWriters) {
            writers = Map.copyOf(unfinishedWriters);
        }
        return copy -> {
            NavigableSet<byte[]> keys = listKeys.get();
            writers.forEach((ruling, writer) -> {
                if (keys.contains(ArchiveKeys.createHeaderKey(ruling.roomId(), ruling.question()))) {
                    writer.copyAllPages(copy::put);
                }
            });
            return afterKey -> ChangePages.readKeys(copy, keys, afterKey);
        };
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
            return unfinishedWriters.get(RulingKey.of(header));
        }
    }

    /** Decodes only the first {@code maxCount} results. */
    private List<PlayerResult> readPage(RulingHeader header, int page, int maxCount) {
        ResultWriter writer = findUnfinishedWriter(header);
        if (writer != null) {
            List<PlayerResult> all = writer.getPage(page);
            return all.subList(0, Math.min(maxCount, all.size()));
        }
        BinaryReader reader = new BinaryReader(readStoredPage(header, page));
        List<PlayerResult> results = new ArrayList<>();
        for (int count = Math.min(maxCount, reader.readInt()); count > 0; count--) {
            results.add(PlayerResult.read(reader));
        }
        return results;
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
