package io.fairbuzz.core.host;

import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.RulingSummary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link HostRequest}.
 */
public sealed interface HostReply extends Encodable {
    /** Returns whether a long poll goes on after this reply. */
    default boolean isWaitingForRuling() {
        return this instanceof Pending
                || (this instanceof FeedPage page && page.rulings().isEmpty());
    }

    enum Reason {
        ROOM_NOT_FOUND,
        QUESTION_NOT_FOUND,
        /** The question exists with another body. */
        BODY_DIFFERS,
        PREVIOUS_QUESTION_OPEN,
        /** The question number is not the room's last one plus 1. */
        QUESTION_OUT_OF_ORDER,
        /** The feed cursor is past the last ruling. */
        CURSOR_OUT_OF_RANGE,
        /** The shard was restored from a backup and accepts no change. */
        READ_ONLY,
        /** The backup does not hold the room or ruling, which may have existed after it was taken. */
        NOT_IN_BACKUP,
        /** No replica could answer in time. A retry is safe. */
        UNAVAILABLE,
        /** A queue is full. A retry is safe. */
        OVERLOADED
    }

    /**
     * The room or question is durable. {@code retry} is true if an equal request had created it before.
     */
    record Created(boolean retry) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(1).writeBoolean(retry);
        }
    }

    record RoomState(String primary, RoomSettings settings, int playerCount, int lastQuestion, boolean questionOpen)
            implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(2)
                    .writeString(primary)
                    .writeValue(settings)
                    .writeNumber(playerCount)
                    .writeNumber(lastQuestion)
                    .writeBoolean(questionOpen);
        }
    }

    /**
     * {@code firstOrdinal} is the approximate number of tokens issued for the room before this request.
     */
    record TokensReserved(long firstOrdinal) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3).writeNumber(firstOrdinal);
        }
    }

    record RulingPage(RulingSummary summary, List<RankingEntry> entries) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(4).writeValue(summary).writeList(entries);
        }
    }

    /**
     * The question is open.
     */
    record Pending() implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(5);
        }
    }

    /**
     * One player's part in a question. {@code outcome} and {@code close} are null before the ruling.
     */
    record AnswerState(
            @Nullable PlayerOutcome outcome,
            boolean eligible,
            boolean passed,
            @Nullable JudgedAnswer judged,
            @Nullable JudgedAnswer lateAnswer,
            @Nullable CloseEvidence close)
            implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(6)
                    .writeOptional(outcome)
                    .writeBoolean(eligible)
                    .writeBoolean(passed)
                    .writeOptional(judged)
                    .writeOptional(lateAnswer)
                    .writeOptional(close);
        }
    }

    record FeedPage(List<RulingSummary> rulings, long cursor) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(7).writeList(rulings).writeNumber(cursor);
        }
    }

    record Failure(Reason reason) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(8).writeEnum(reason);
        }
    }

    /** One page of an export, in key order. An empty page is the last. */
    record Values(List<StoredValue> values) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(9).writeList(values);
        }
    }

    static HostReply read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new Created(reader.readBoolean());
            case 2 ->
                new RoomState(
                        reader.readString(),
                        RoomSettings.read(reader),
                        reader.readInt(),
                        reader.readInt(),
                        reader.readBoolean());
            case 3 -> new TokensReserved(reader.readLong());
            case 4 -> new RulingPage(RulingSummary.read(reader), reader.readList(RankingEntry::read));
            case 5 -> new Pending();
            case 6 ->
                new AnswerState(
                        reader.readOptional(PlayerOutcome::read),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readOptional(JudgedAnswer::read),
                        reader.readOptional(JudgedAnswer::read),
                        reader.readOptional(CloseEvidence::read));
            case 7 -> new FeedPage(reader.readList(RulingSummary::read), reader.readLong());
            case 8 -> new Failure(reader.readEnum(Reason.values()));
            case 9 -> new Values(reader.readList(StoredValue::read));
            default -> throw reader.createTagError(HostReply.class);
        };
    }
}
