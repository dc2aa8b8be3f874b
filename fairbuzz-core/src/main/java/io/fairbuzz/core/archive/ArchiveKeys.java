package io.fairbuzz.core.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Sha256;
import java.nio.ByteBuffer;
import java.util.List;

/** The keys of stored formats 1 and 2, which adds those from {@code QUESTION_BODY} to {@code PENDING_ERASURE}. A value refers only to values with a greater prefix, so an export in key order is complete. */
final class ArchiveKeys {
    private static final byte ROOM = 1;
    private static final byte FEED = 2;
    private static final byte HEADER = 3;
    private static final byte LATE_ANSWER = 4;
    private static final byte RESULTS = 5;
    private static final byte INDEX = 6;
    private static final byte DEPARTURE = 7;
    private static final byte QUESTION_BODY = 8;
    private static final byte JUDGEMENT = 9;
    private static final byte PLAYER = 10;
    private static final byte ROOM_CLAIM = 11;
    private static final byte EXPIRY = 12;
    private static final byte RETENTION_CLOCK = 13;
    private static final byte FEED_GAP = 14;
    private static final byte LATE_WINNER = 30;
    private static final byte PLAYER_ERASURE = 31;
    private static final byte MEDIA = 40;
    private static final byte ERASED_LATE_REACTION = 55;
    private static final byte SHOW = 60;
    private static final byte SHOW_RULING = 61;
    private static final byte SHOW_SLOT = 62;
    private static final byte SHOW_RANKS = 63;
    private static final byte SHOW_VERDICT = 64;
    private static final byte AWAITED_RELEASE = 65;
    private static final byte MESSAGE = 80;
    private static final byte LAST_STANDINGS = 70;

    /** Exported last, so that a backup which lacks part of a room because of its deletion has the tombstone. */
    private static final byte TOMBSTONE = 125;

    private static final byte PENDING_ERASURE = 126;
    private static final byte LIVE_STATE = 127;
    private static final byte WITHHELD_RULING = (byte) 165;
    private static final byte PENDING_SHOW_QUESTION = (byte) 166;
    private static final byte GUEST_DATA = (byte) 175;
    private static final byte JOIN_CODE = (byte) 176;
    private static final byte REVEAL = (byte) 177;
    private static final byte ARCHIVED_POSITION = (byte) 185;
    private static final byte JOURNAL_INDEX = (byte) 186;
    private static final byte RESTORE_PROGRESS = (byte) 200;
    private static final byte ROSTER_MIGRATION = (byte) 201;
    private static final byte PENDING_COMPACTION = (byte) 202;
    private static final byte EVICTION = (byte) 205;
    private static final byte SESSIONS = (byte) 206;
    private static final byte ROSTER_MERGE = (byte) 210;
    private static final byte RESET_EPOCH = (byte) 220;
    private static final byte WRITE_OUTCOME = (byte) 230;
    private static final byte WRITE_SLOT = (byte) 231;
    private static final byte NEXT_WRITE_INDEX = (byte) 232;
    private static final byte OPENING_READINGS = (byte) 240;

    /** The prefixes of a room's data. The room ID follows each of them. */
    private static final List<Byte> ROOM_DATA = List.of(
            ROOM,
            HEADER,
            LATE_ANSWER,
            RESULTS,
            INDEX,
            DEPARTURE,
            QUESTION_BODY,
            JUDGEMENT,
            PLAYER,
            LATE_WINNER,
            MEDIA,
            REVEAL,
            MESSAGE,
            GUEST_DATA,
            ERASED_LATE_REACTION,
            SHOW,
            SHOW_RULING,
            SHOW_SLOT,
            SHOW_RANKS,
            SHOW_VERDICT,
            AWAITED_RELEASE,
            LAST_STANDINGS,
            EVICTION,
            SESSIONS);

    /** The prefixes whose room ID is followed by a question number. */
    private static final List<Byte> QUESTION_DATA = List.of(
            HEADER,
            LATE_ANSWER,
            RESULTS,
            INDEX,
            QUESTION_BODY,
            JUDGEMENT,
            LATE_WINNER,
            ERASED_LATE_REACTION,
            SHOW_RULING,
            SHOW_RANKS,
            SHOW_VERDICT);

    static final KeyRange ROOMS = KeyRange.ofPrefix(ROOM);
    static final KeyRange RULING_HEADERS = KeyRange.ofPrefix(HEADER);
    static final KeyRange RESULT_PAGES = KeyRange.ofPrefix(RESULTS);
    static final KeyRange ROSTER_MERGE_STATE = KeyRange.ofPrefix(ROSTER_MERGE);
    static final KeyRange DEPARTURES = KeyRange.ofPrefix(DEPARTURE);
    static final KeyRange QUESTION_BODIES = KeyRange.ofPrefix(QUESTION_BODY);
    static final KeyRange JUDGEMENTS = KeyRange.ofPrefix(JUDGEMENT);
    static final KeyRange RETENTION_CLOCKS = KeyRange.ofPrefix(RETENTION_CLOCK);
    static final KeyRange TOMBSTONES = KeyRange.ofPrefix(TOMBSTONE);
    static final KeyRange PLAYERS = KeyRange.ofPrefix(PLAYER);
    static final KeyRange ROOM_CLAIMS = KeyRange.ofPrefix(ROOM_CLAIM);
    static final KeyRange FEED_GAPS = KeyRange.ofPrefix(FEED_GAP);
    static final KeyRange EXPIRIES = KeyRange.ofPrefix(EXPIRY);
    static final KeyRange PENDING_ERASURES = KeyRange.ofPrefix(PENDING_ERASURE);
    static final KeyRange PLAYER_ERASURES = KeyRange.ofPrefix(PLAYER_ERASURE);
    static final KeyRange PENDING_COMPACTIONS = KeyRange.ofPrefix(PENDING_COMPACTION);
    static final KeyRange WITHHELD_RULINGS = KeyRange.ofPrefix(WITHHELD_RULING);
    static final KeyRange AWAITED_RELEASES = KeyRange.ofPrefix(AWAITED_RELEASE);
    static final KeyRange SHOWS = KeyRange.ofPrefix(SHOW);
    static final KeyRange PENDING_SHOW_QUESTIONS = KeyRange.ofPrefix(PENDING_SHOW_QUESTION);
    /** The values that refer to other shards. */
    static final KeyRange SHOW_DATA = new KeyRange(new byte[] {SHOW}, new byte[] {SHOW_VERDICT + 1});

    static final KeyRange EXPORTED = new KeyRange(new byte[] {ROOM}, new byte[] {PENDING_ERASURE});

    /** The other keys of a {@link StoreDigest}. Releases before 0.6.0 do not digest them. */
    static final KeyRange DIGESTED_UNEXPORTED = new KeyRange(new byte[] {WITHHELD_RULING}, new byte[] {REVEAL + 1});

    private ArchiveKeys() {}

    static byte[] createRoomKey(String roomId) {
        return startRoomKey(ROOM, roomId).toByteArray();
    }

    static byte[] createWithheldRulingKey(String roomId) {
        return startRoomKey(WITHHELD_RULING, roomId).toByteArray();
    }

    static byte[] createShowKey(String showId) {
        return startRoomKey(SHOW, showId).toByteArray();
    }

    static byte[] createShowRulingKey(String showId, int question) {
        return startQuestionKey(SHOW_RULING, showId, question).toByteArray();
    }

    static byte[] createPendingShowQuestionKey(String showId, int question) {
        return startQuestionKey(PENDING_SHOW_QUESTION, showId, question).toByteArray();
    }

    static byte[] createShowSlotKey(String roomId, String showId, int showQuestion) {
        return startRoomKey(SHOW_SLOT, roomId)
                .writeString(showId)
                .writeNumber(showQuestion)
                .toByteArray();
    }

    static KeyRange createShowSlotRange(String roomId) {
        return KeyRange.ofPrefix(startRoomKey(SHOW_SLOT, roomId).toByteArray());
    }

    static String parseSlotShowId(byte[] slotKey) {
        return skipRoomId(slotKey).readString();
    }

    static byte[] createAwaitedReleaseKey(String roomId) {
        return startRoomKey(AWAITED_RELEASE, roomId).toByteArray();
    }

    static byte[] createShowRanksKey(String roomId, int question) {
        return startQuestionKey(SHOW_RANKS, roomId, question).toByteArray();
    }

    static byte[] createRevealKey(String roomId, int question) {
        return startQuestionKey(REVEAL, roomId, question).toByteArray();
    }

    static byte[] createShowVerdictKey(String roomId, int question) {
        return startQuestionKey(SHOW_VERDICT, roomId, question).toByteArray();
    }

    static byte[] createMediaKey(String roomId) {
        return startRoomKey(MEDIA, roomId).toByteArray();
    }

    static byte[] createMessageKey(String roomId) {
        return startRoomKey(MESSAGE, roomId).toByteArray();
    }

    static byte[] createGuestDataKey(String roomId, int kind, String name) {
        return startRoomKey(GUEST_DATA, roomId)
                .writeByte(kind)
                .writeString(name)
                .toByteArray();
    }

    static byte[] createJoinCodeKey(String code) {
        return new BinaryWriter().writeByte(JOIN_CODE).writeString(code).toByteArray();
    }

    static byte[] createDepartureKey(String roomId, String playerId) {
        return startRoomKey(DEPARTURE, roomId).writeString(playerId).toByteArray();
    }

    static byte[] createEvictionCountKey(String roomId) {
        return startRoomKey(EVICTION, roomId).toByteArray();
    }

    static byte[] createEvictionKey(String roomId, String playerId) {
        return startRoomKey(EVICTION, roomId).writeString(playerId).toByteArray();
    }

    static byte[] createReleasedSessionsKey(String roomId, String playerId) {
        return startRoomKey(SESSIONS, roomId).writeByte(0).writeString(playerId).toByteArray();
    }

    /** The key outlasts an erasure, so it holds only a hash of {@code playerId}, which the random {@code sessionHash} salts. */
    static byte[] createRevokedSessionKey(String roomId, String playerId, long sessionHash) {
        return startRoomKey(SESSIONS, roomId)
                .writeByte(1)
                .appendBytes(Sha256.hashText(sessionHash + ":" + playerId))
                .toByteArray();
    }

    static byte[] createFeedKey(long position) {
        return createPositionKey(FEED, position);
    }

    static byte[] createFeedGapKey(long lastPosition) {
        return createPositionKey(FEED_GAP, lastPosition);
    }

    static byte[] createRestoreProgressKey() {
        return new byte[] {RESTORE_PROGRESS};
    }

    static byte[] createArchivedPositionKey() {
        return new byte[] {ARCHIVED_POSITION};
    }

    static byte[] createJournalIndexKey() {
        return new byte[] {JOURNAL_INDEX};
    }

    static byte[] createResetEpochKey() {
        return new byte[] {RESET_EPOCH};
    }

    static byte[] createRosterMigrationKey() {
        return new byte[] {ROSTER_MIGRATION};
    }

    static byte[] createRosterMergeKey() {
        return new byte[] {ROSTER_MERGE};
    }

    /** The key holds a hash, because the player may be erased. */
    static byte[] createRosterRemovalKey(byte[] playerKey) {
        return new BinaryWriter()
                .writeByte(ROSTER_MERGE)
                .appendBytes(Sha256.createDigest().digest(playerKey))
                .toByteArray();
    }

    /** Returns the position in a feed key, or 0 for any other key. */
    static long parseFeedPosition(byte[] key) {
        return key.length == 1 + Long.BYTES && key[0] == FEED
                ? ByteBuffer.wrap(key).getLong(1)
                : 0;
    }

    static byte[] createHeaderKey(String roomId, int question) {
        return startQuestionKey(HEADER, roomId, question).toByteArray();
    }

    static byte[] createLateAnswerKey(String roomId, int question, String playerId) {
        return startQuestionKey(LATE_ANSWER, roomId, question)
                .writeString(playerId)
                .toByteArray();
    }

    static KeyRange createLateAnswerRange(String roomId, int question) {
        return KeyRange.ofPrefix(startQuestionKey(LATE_ANSWER, roomId, question).toByteArray());
    }

    static String parseLatePlayerId(byte[] lateAnswerKey) {
        BinaryReader reader = skipRoomId(lateAnswerKey);
        reader.readInt();
        return reader.readString();
    }

    static byte[] createLateWinnerKey(String roomId, int question, int sequence) {
        return startQuestionKey(LATE_WINNER, roomId, question)
                .writeByte(sequence)
                .toByteArray();
    }

    static byte[] createErasedLateReactionKey(String roomId, int question) {
        return startQuestionKey(ERASED_LATE_REACTION, roomId, question).toByteArray();
    }

    static KeyRange createLateWinnerRange(String roomId, int question) {
        return KeyRange.ofPrefix(startQuestionKey(LATE_WINNER, roomId, question).toByteArray());
    }

    static byte[] createResultsKey(String roomId, int question, int page) {
        return startQuestionKey(RESULTS, roomId, question).writeNumber(page).toByteArray();
    }

    static byte[] createIndexKey(String roomId, int question, int bucket) {
        return startQuestionKey(INDEX, roomId, question).writeNumber(bucket).toByteArray();
    }

    static byte[] createLiveStateKey() {
        return new byte[] {LIVE_STATE};
    }

    static byte[] createOpeningReadingsKey() {
        return new byte[] {OPENING_READINGS};
    }

    static byte[] createQuestionBodyKey(String roomId, int question) {
        return startQuestionKey(QUESTION_BODY, roomId, question).toByteArray();
    }

    static byte[] createJudgementKey(String roomId, int question, int sequence) {
        return startQuestionKey(JUDGEMENT, roomId, question)
                .writeByte(sequence >> Byte.SIZE)
                .writeByte(sequence)
                .toByteArray();
    }

    static byte[] createLastStandingsKey(String roomId) {
        return startRoomKey(LAST_STANDINGS, roomId).toByteArray();
    }

    static KeyRange createJudgementRange(String roomId) {
        return KeyRange.ofPrefix(startRoomKey(JUDGEMENT, roomId).toByteArray());
    }

    static KeyRange createJudgementRange(String roomId, int question) {
        return KeyRange.ofPrefix(startQuestionKey(JUDGEMENT, roomId, question).toByteArray());
    }

    /** The player ID has no length before it, so that the keys sort by ID. */
    static byte[] createPlayerKey(String roomId, String playerId) {
        return startRoomKey(PLAYER, roomId)
                .appendBytes(playerId.getBytes(UTF_8))
                .toByteArray();
    }

    static byte[] createRoomClaimKey(String keyHash) {
        return new BinaryWriter().writeByte(ROOM_CLAIM).writeHex(keyHash).toByteArray();
    }

    static byte[] createExpiryKey(RoomExpiry expiry) {
        return new BinaryWriter()
                .writeByte(EXPIRY)
                .appendBytes(ByteBuffer.allocate(Long.BYTES)
                        .putLong(expiry.dueTick())
                        .array())
                .writeString(expiry.roomId())
                .toByteArray();
    }

    static byte[] createRetentionClockKey() {
        return new byte[] {RETENTION_CLOCK};
    }

    static byte[] createTombstoneKey(String roomId) {
        return startRoomKey(TOMBSTONE, roomId).toByteArray();
    }

    static byte[] createPendingErasureKey(String roomId) {
        return startRoomKey(PENDING_ERASURE, roomId).toByteArray();
    }

    static byte[] createPlayerErasureKey(String roomId, String playerId) {
        return startRoomKey(PLAYER_ERASURE, roomId).writeString(playerId).toByteArray();
    }

    static byte[] createPendingCompactionKey(String roomId) {
        return startRoomKey(PENDING_COMPACTION, roomId).toByteArray();
    }

    static byte[] createWriteOutcomeKey(String writeId) {
        return new BinaryWriter().writeByte(WRITE_OUTCOME).writeHex(writeId).toByteArray();
    }

    static byte[] createWriteSlotKey(int index) {
        return createPositionKey(WRITE_SLOT, index);
    }

    static byte[] createNextWriteIndexKey() {
        return new byte[] {NEXT_WRITE_INDEX};
    }

    static List<KeyRange> createRoomDataRanges(String roomId) {
        return ROOM_DATA.stream()
                .map(prefix -> KeyRange.ofPrefix(startRoomKey(prefix, roomId).toByteArray()))
                .toList();
    }

    static boolean isRoomData(byte[] key) {
        return ROOM_DATA.contains(key[0]);
    }

    static boolean isQuestionData(byte[] key) {
        return QUESTION_DATA.contains(key[0]);
    }

    /** Requires a key whose prefix is followed by a room ID. */
    static String parseRoomId(byte[] key) {
        BinaryReader reader = new BinaryReader(key);
        reader.readByte();
        return reader.readString();
    }

    /** Returns the first key after all that have the prefix and the room ID of {@code key}. */
    static byte[] skipRoom(byte[] key) {
        return KeyRange.ofPrefix(startRoomKey(key[0], parseRoomId(key)).toByteArray())
                .end();
    }

    /** Requires a key whose room ID is followed by a question number. */
    static int parseQuestion(byte[] key) {
        return skipRoomId(key).readInt();
    }

    static String parseDepartedPlayerId(byte[] departureKey) {
        return skipRoomId(departureKey).readString();
    }

    private static BinaryReader skipRoomId(byte[] key) {
        BinaryReader reader = new BinaryReader(key);
        reader.readByte();
        reader.readBytes();
        return reader;
    }

    private static byte[] createPositionKey(byte prefix, long position) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(prefix).putLong(position).array();
    }

    private static BinaryWriter startRoomKey(byte prefix, String roomId) {
        return new BinaryWriter().writeByte(prefix).writeString(roomId);
    }

    private static BinaryWriter startQuestionKey(byte prefix, String roomId, int question) {
        return startRoomKey(prefix, roomId).writeNumber(question);
    }
}
