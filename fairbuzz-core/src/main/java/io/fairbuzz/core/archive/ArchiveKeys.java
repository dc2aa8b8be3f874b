package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryWriter;
import java.nio.ByteBuffer;

/** The keys of stored format 1. A value refers only to values with a greater prefix, so an export in key order is complete. */
final class ArchiveKeys {
    private static final byte ROOM = 1;
    private static final byte FEED = 2;
    private static final byte HEADER = 3;
    private static final byte LATE_ANSWER = 4;
    private static final byte RESULTS = 5;
    private static final byte INDEX = 6;
    private static final byte DEPARTURE = 7;
    private static final byte LIVE_STATE = 127;

    private ArchiveKeys() {}

    static byte[] createRoomKey(String roomId) {
        return new BinaryWriter().writeByte(ROOM).writeString(roomId).toByteArray();
    }

    static byte[] createDepartureKey(String roomId, String playerId) {
        return new BinaryWriter()
                .writeByte(DEPARTURE)
                .writeString(roomId)
                .writeString(playerId)
                .toByteArray();
    }

    static byte[] createFeedKey(long position) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(FEED).putLong(position).array();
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

    static byte[] createResultsKey(String roomId, int question, int page) {
        return startQuestionKey(RESULTS, roomId, question).writeNumber(page).toByteArray();
    }

    static byte[] createIndexKey(String roomId, int question, int bucket) {
        return startQuestionKey(INDEX, roomId, question).writeNumber(bucket).toByteArray();
    }

    static byte[] createLiveStateKey() {
        return new byte[] {LIVE_STATE};
    }

    private static BinaryWriter startQuestionKey(byte prefix, String roomId, int question) {
        return new BinaryWriter().writeByte(prefix).writeString(roomId).writeNumber(question);
    }
}
