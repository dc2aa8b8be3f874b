package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.MalformedDataException;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RulingSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rooms, closed questions and feed of one shard. One thread owns it, but a closed question never changes, so any thread may call
 * {@link #findRuling} and {@link #readRanking}. The cost of a read does not depend on the size of the room.
 */
public final class Archive {
    /** The version of the keys and values, which the live state and each backup record. */
    public static final int FORMAT_VERSION = 1;

    private static final int PAGES_PER_STEP = 32;
    private static final int EXPORT_PAGE_BYTES = 256 * 1024;

    private final KeyValueStore store;

    /** Large results, which are stored in steps so that other rooms do not wait. They are read from here until then. */
    private final Queue<ResultWriter> unfinishedWriters = new ArrayDeque<>();

    public Archive(KeyValueStore store) {
        this.store = store;
    }

    public void putRoom(String roomId, RoomHeader header) {
        store.put(ArchiveKeys.createRoomKey(roomId), header.encode());
    }

    public @Nullable RoomHeader findRoom(String roomId) {
        return findValue(ArchiveKeys.createRoomKey(roomId), RoomHeader::read);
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
                findValue(ArchiveKeys.createDepartureKey(roomId, playerId), BinaryReader::readInt), 0);
    }

    public void putRuling(RulingHeader header, QuestionResults results, long feedPosition) {
        String roomId = header.summary().roomId();
        int question = header.summary().question();
        ResultWriter writer = new ResultWriter(header, results);
        if (!writer.storePages(store, PAGES_PER_STEP)) {
            synchronized (unfinishedWriters) {
                unfinishedWriters.add(writer);
            }
        }
        store.put(ArchiveKeys.createHeaderKey(roomId, question), header.encode());
        store.put(
                ArchiveKeys.createFeedKey(feedPosition),
                new BinaryWriter().writeString(roomId).writeNumber(question).toByteArray());
    }

    public boolean hasUnfinishedWrites() {
        synchronized (unfinishedWriters) {
            return !unfinishedWriters.isEmpty();
        }
    }

    /** Does one step of the writes that {@link #putRuling} left over, and returns whether more remain. */
    public boolean continueWrites() {
        synchronized (unfinishedWriters) {
            if (!unfinishedWriters.isEmpty() && unfinishedWriters.element().storePages(store, PAGES_PER_STEP)) {
                unfinishedWriters.remove();
            }
            return !unfinishedWriters.isEmpty();
        }
    }

    public @Nullable RulingHeader findRuling(String roomId, int question) {
        return findValue(ArchiveKeys.createHeaderKey(roomId, question), RulingHeader::read);
    }

    /** Returns at most {@code limit} ranking entries, from rank {@code offset + 1}. */
    public List<RankingEntry> readRanking(RulingHeader header, int offset, int limit) {
        int end = (int) Math.min(header.summary().rankedCount(), (long) offset + limit);
        List<RankingEntry> entries = new ArrayList<>();
        for (int page = offset / ResultPages.PAGE_SIZE; offset + entries.size() < end; page++) {
            for (PlayerResult result : readPage(header, page)) {
                if (result.rank() > offset && result.rank() <= end) {
                    entries.add(result.toRankingEntry());
                }
            }
        }
        return entries;
    }

    /** Returns null for a player who was neither seated at the opening nor bound by an answer. */
    public @Nullable PlayerResult findResult(RulingHeader header, String playerId) {
        int pageCount = ResultPages.countPages(header);
        if (pageCount <= 1) {
            return pageCount == 0 ? null : findInPage(header, 0, playerId);
        }
        ResultWriter writer = findUnfinishedWriter(header);
        if (writer != null) {
            return writer.results.findResult(playerId);
        }
        BinaryReader bucket = requireValue(ArchiveKeys.createIndexKey(
                header.summary().roomId(), header.summary().question(), ResultPages.selectBucket(playerId, pageCount)));
        PlayerResult result = null;
        while (result == null && bucket.hasRemaining()) {
            boolean matches = bucket.readLong() == ResultPages.getFingerprint(playerId);
            int page = bucket.readInt();
            result = matches ? findInPage(header, page, playerId) : null;
        }
        return result;
    }

    /** Returns the ruling at a feed position from 1 to the shard's ruling count. */
    public RulingSummary readFeedEntry(long position) {
        BinaryReader entry = requireValue(ArchiveKeys.createFeedKey(position));
        return RulingHeader.read(requireValue(ArchiveKeys.createHeaderKey(entry.readString(), entry.readInt())))
                .summary();
    }

    public void putLateAnswer(String roomId, int question, String playerId, JudgedAnswer judged) {
        store.put(ArchiveKeys.createLateAnswerKey(roomId, question, playerId), judged.encode());
    }

    public @Nullable JudgedAnswer findLateAnswer(String roomId, int question, String playerId) {
        return findValue(ArchiveKeys.createLateAnswerKey(roomId, question, playerId), JudgedAnswer::read);
    }

    public void putLiveState(Encodable state) {
        finishWrites();
        store.put(
                ArchiveKeys.createLiveStateKey(),
                new BinaryWriter().writeByte(FORMAT_VERSION).writeValue(state).toByteArray());
    }

    public @Nullable BinaryReader findLiveState() {
        return findValue(
                ArchiveKeys.createLiveStateKey(), reader -> reader.requireVersion("the shard's store", FORMAT_VERSION));
    }

    /** Returns the next page of everything but the live state; an empty page is the last. */
    public List<StoredValue> exportValues(byte[] afterKey) {
        finishWrites();
        return store.scan(afterKey, EXPORT_PAGE_BYTES).stream()
                .filter(Archive::isExportable)
                .toList();
    }

    /** Stores exported values and returns the highest feed position among them, or 0. */
    public long importValues(List<StoredValue> values) {
        long feedPosition = 0;
        for (StoredValue value : values) {
            if (!isExportable(value)) {
                continue;
            }
            store.put(value.key(), value.value());
            feedPosition = Math.max(feedPosition, ArchiveKeys.parseFeedPosition(value.key()));
        }
        return feedPosition;
    }

    private @Nullable PlayerResult findInPage(RulingHeader header, int page, String playerId) {
        for (PlayerResult result : readPage(header, page)) {
            if (result.playerId().equals(playerId)) {
                return result;
            }
        }
        return null;
    }

    private @Nullable ResultWriter findUnfinishedWriter(RulingHeader header) {
        synchronized (unfinishedWriters) {
            for (ResultWriter writer : unfinishedWriters) {
                if (writer.header.equals(header)) {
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
        return requireValue(ArchiveKeys.createResultsKey(
                        header.summary().roomId(), header.summary().question(), page))
                .readList(PlayerResult::read);
    }

    private <T> @Nullable T findValue(byte[] key, Function<BinaryReader, T> readValue) {
        byte[] bytes = store.get(key);
        return bytes == null ? null : readValue.apply(new BinaryReader(bytes));
    }

    private BinaryReader requireValue(byte[] key) {
        byte[] bytes = store.get(key);
        if (bytes == null) {
            throw new MalformedDataException(
                    "the store lacks key=" + HexFormat.of().formatHex(key));
        }
        return new BinaryReader(bytes);
    }

    private static boolean isExportable(StoredValue value) {
        return !Arrays.equals(value.key(), ArchiveKeys.createLiveStateKey());
    }

    private void finishWrites() {
        while (continueWrites()) {}
    }
}
