package io.fairbuzz.core.host;

import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import java.util.List;

/**
 * A validated host API call to one shard. Each may also be answered with {@link HostReply.Failure}.
 */
public sealed interface HostRequest extends Encodable {
    /** Returns how long a long poll may wait for a ruling. */
    default int waitMillis() {
        return 0;
    }

    /** Returns this request with another wait, if it is a long poll. */
    default HostRequest withWaitMillis(int millis) {
        return switch (this) {
            case GetRuling ruling ->
                new GetRuling(ruling.roomId(), ruling.question(), ruling.offset(), ruling.limit(), millis);
            case GetFeed feed -> new GetFeed(feed.after(), feed.limit(), millis);
            default -> this;
        };
    }

    /**
     * Idempotent. Answered with {@link HostReply.Created}.
     */
    record CreateRoom(String roomId, RoomSettings settings) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(1).writeString(roomId).writeValue(settings);
        }
    }

    /**
     * Answered with {@link HostReply.RoomState}.
     */
    record GetRoom(String roomId) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(2).writeString(roomId);
        }
    }

    /**
     * Counts tokens, so that a large room can spread over gateways. Answered with {@link HostReply.TokensReserved}.
     */
    record ReserveTokens(String roomId, int tokenCount) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3).writeString(roomId).writeNumber(tokenCount);
        }
    }

    /**
     * Idempotent. Answered with {@link HostReply.Created}.
     */
    record OpenQuestion(String roomId, int question, QuestionSettings settings) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(4).writeString(roomId).writeNumber(question).writeValue(settings);
        }
    }

    /**
     * Answered with {@link HostReply.RulingPage}, or {@link HostReply.Pending} after {@code waitMillis}.
     */
    record GetRuling(String roomId, int question, int offset, int limit, int waitMillis) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(5)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeNumber(offset)
                    .writeNumber(limit)
                    .writeNumber(waitMillis);
        }
    }

    /**
     * Answered with {@link HostReply.AnswerState}.
     */
    record GetAnswer(String roomId, int question, String playerId) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(6).writeString(roomId).writeNumber(question).writeString(playerId);
        }
    }

    /**
     * {@code after} is the number of rulings already read. Answered with {@link HostReply.FeedPage}.
     */
    record GetFeed(long after, int limit, int waitMillis) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(7).writeNumber(after).writeNumber(limit).writeNumber(waitMillis);
        }
    }

    /** Reads the stored values after the hex key {@code afterKey}, for a backup. Answered with {@link HostReply.Values}. */
    record ExportValues(String afterKey) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(8).writeHex(afterKey);
        }
    }

    /** Restores exported values into a read-only shard. Idempotent. Answered with {@link HostReply.Created}. */
    record ImportValues(List<StoredValue> values) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(9).writeList(values);
        }
    }

    static HostRequest read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new CreateRoom(reader.readString(), RoomSettings.read(reader));
            case 2 -> new GetRoom(reader.readString());
            case 3 -> new ReserveTokens(reader.readString(), reader.readInt());
            case 4 -> new OpenQuestion(reader.readString(), reader.readInt(), QuestionSettings.read(reader));
            case 5 ->
                new GetRuling(
                        reader.readString(), reader.readInt(), reader.readInt(), reader.readInt(), reader.readInt());
            case 6 -> new GetAnswer(reader.readString(), reader.readInt(), reader.readString());
            case 7 -> new GetFeed(reader.readLong(), reader.readInt(), reader.readInt());
            case 8 -> new ExportValues(reader.readHex());
            case 9 -> new ImportValues(reader.readList(StoredValue::read));
            default -> throw reader.createTagError(HostRequest.class);
        };
    }
}
