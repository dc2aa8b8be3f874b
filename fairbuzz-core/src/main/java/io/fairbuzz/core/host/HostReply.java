package io.fairbuzz.core.host;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.RestoreProgress;
import io.fairbuzz.core.archive.RestoreStore;
import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.MediaAnnouncement;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.RulingSummary;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link HostRequest}.
 */
public sealed interface HostReply extends Encodable {
    /** Returns whether a long poll goes on after this reply. */
    default boolean isWaitingForRuling() {
        return this instanceof Pending
                || (this instanceof FeedPage page && !page.advanced())
                || (this instanceof WithheldRulings withheld
                        && !withheld.questions().isEmpty());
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
        /** The room predates a restore or a loss of history, and takes no players or questions. */
        READ_ONLY,
        /** The backup does not hold the room or ruling, which may have existed after it was taken. */
        NOT_IN_BACKUP,
        /** No replica could answer in time. A retry is safe. */
        UNAVAILABLE,
        /** A queue is full. A retry is safe. */
        OVERLOADED,
        ROOM_CLOSED,
        ROOM_DELETED,
        /** The request needs the ruling of a question that is open. */
        QUESTION_OPEN,
        /** The player had no part in the question. */
        PLAYER_NOT_FOUND,
        TOO_MANY_JUDGEMENTS,
        /** The open questions fill their share of the heap. A retry is safe. */
        QUESTION_MEMORY_FULL,
        /** The shard awaits the rest of its backup. A retry is safe. */
        RESTORE_INCOMPLETE,
        /** The shard lacks the room or question, which may have been lost in a recovery. */
        DATA_MAY_BE_LOST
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

    /**
     * {@code firstOrdinal} is the approximate number of tokens issued for the room before this request.
     */
    record TokensReserved(long firstOrdinal) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3).writeNumber(firstOrdinal);
        }
    }

    record RulingPage(RulingSummary summary, int missingCount, List<RankingEntry> entries) implements HostReply {
        public RulingPage(RulingSummary summary, List<RankingEntry> entries) {
            this(summary, CloseEvidence.UNKNOWN_COUNT, entries);
        }

        public static RulingPage load(Archive archive, RulingHeader header, HostRequest.GetRuling request) {
            return new RulingPage(
                    header.summary(),
                    header.evidence().missingCount(),
                    archive.readRanking(header, request.offset(), request.limit()));
        }

        static RulingPage read(BinaryReader reader) {
            return new RulingPage(
                    RulingSummary.read(reader),
                    reader.skipExtensionMarker() ? reader.readInt() : CloseEvidence.UNKNOWN_COUNT,
                    reader.readList(RankingEntry::read));
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(4).writeValue(summary);
            if (missingCount != CloseEvidence.UNKNOWN_COUNT) {
                writer.writeExtensionMarker().writeNumber(missingCount);
            }
            writer.writeList(entries);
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
        public static AnswerState of(ListedAnswer answer, CloseEvidence close) {
            PlayerResult result = answer.result();
            return new AnswerState(
                    result.toOutcome(),
                    result.eligible(),
                    result.passed(),
                    result.judged(),
                    answer.lateAnswer(),
                    close);
        }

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

    record RoomState(
            String primary,
            RoomSettings settings,
            int playerCount,
            int lastQuestion,
            boolean questionOpen,
            RoomMetadata metadata,
            boolean closed)
            implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(2)
                    .writeString(primary)
                    .writeValue(settings)
                    .writeNumber(playerCount)
                    .writeNumber(lastQuestion)
                    .writeBoolean(questionOpen)
                    .writeValue(metadata)
                    .writeBoolean(closed);
        }
    }

    /** {@code advanced} tells whether {@code cursor} is past that of the request, which it can be without events. */
    record FeedPage(List<ListedEvent> events, long cursor, boolean advanced) implements HostReply {
        public List<RulingSummary> rulings() {
            return events.stream()
                    .filter(event -> event.item().type() == FeedItem.Type.RULING)
                    .map(ListedEvent::ruling)
                    .filter(Objects::nonNull)
                    .map(RulingHeader::summary)
                    .toList();
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(7).writeList(events).writeNumber(cursor).writeBoolean(advanced);
        }
    }

    record Claimed(RoomClaim claim) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(10).writeValue(claim);
        }
    }

    record Replies(List<HostReply> replies) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(11).writeList(replies);
        }
    }

    /** The judgement is durable. {@code digest} is that of the ruling, or null while the question is open. */
    record Judged(
            boolean retry,
            StoredJudgement judgement,
            @Nullable String digest) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(12).writeBoolean(retry).writeValue(judgement).writeString(digest);
        }
    }

    record RoomList(List<ListedRoom> rooms, boolean hasMore) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(13).writeList(rooms).writeBoolean(hasMore);
        }
    }

    record PlayerList(List<ListedPlayer> players, boolean hasMore) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(14).writeList(players).writeBoolean(hasMore);
        }
    }

    record QuestionList(List<ListedQuestion> questions, boolean hasMore) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(15).writeList(questions).writeBoolean(hasMore);
        }
    }

    record AnswerList(List<ListedAnswer> answers, CloseEvidence close, boolean hasMore) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(16).writeList(answers).writeValue(close).writeBoolean(hasMore);
        }
    }

    record FencingTokenIssued(FencingToken token) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(40).writeValue(token);
        }
    }

    /** The command of a {@link HostRequest.Fenced} had no effect. */
    record FencingTokenStale() implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(41);
        }
    }

    record CheckpointCreated(long checkpointId) implements HostReply {
        /** Any JSON parser reads such a number exactly. */
        public static final long MAX_ID = 1L << 53;

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(50).writeNumber(checkpointId);
        }
    }

    record RestoreState(RestoreProgress progress, boolean hasRoomClaims) implements HostReply {
        static RestoreState load(RestoreStore restore) {
            return new RestoreState(restore.readProgress(), restore.hasRoomClaims());
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(51).writeValue(progress).writeBoolean(hasRoomClaims);
        }
    }

    record FoundClaim(@Nullable RoomClaim claim) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(52).writeOptional(claim);
        }
    }

    /** The feed cursor is newer than the restored backup or the recovered log. The events since then follow {@code resumeCursor}. */
    record CursorNotInBackup(long resumeCursor) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(53).writeNumber(resumeCursor);
        }
    }

    record Media(MediaAnnouncement announcement, MediaProgress progress) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(70)
                    .writeValue(announcement)
                    .writeNumber(progress.loadedCount())
                    .writeNumber(progress.pendingCount());
        }
    }

    /** When the primary's clock {@code clockId} showed {@code reading}, none of the rooms could reveal within {@code secretMicros}. */
    record OpeningsPrepared(long clockId, long reading, long secretMicros) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(150).writeNumber(clockId).writeNumber(reading).writeNumber(secretMicros);
        }
    }

    /** The questions that are ruled but not released. As the reply to a command, it says that the command had no effect because of them. */
    record WithheldRulings(List<QuestionId> questions) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(151).writeList(questions);
        }
    }

    record Awaited(AwaitedPlayers players) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(210).writeValue(players);
        }
    }

    static HostReply read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new Created(reader.readBoolean());

            case 3 -> new TokensReserved(reader.readLong());
            case 4 -> RulingPage.read(reader);
            case 5 -> new Pending();
            case 6 ->
                new AnswerState(
                        reader.readOptional(PlayerOutcome::read),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readOptional(JudgedAnswer::read),
                        reader.readOptional(JudgedAnswer::read),
                        reader.readOptional(CloseEvidence::read));

            case 8 -> new Failure(reader.readEnum(Reason.values()));
            case 9 -> new Values(reader.readList(StoredValue::read));
            case 2 ->
                new RoomState(
                        reader.readString(),
                        RoomSettings.read(reader),
                        reader.readInt(),
                        reader.readInt(),
                        reader.readBoolean(),
                        RoomMetadata.read(reader),
                        reader.readBoolean());
            case 7 -> new FeedPage(reader.readList(ListedEvent::read), reader.readLong(), reader.readBoolean());
            case 10 -> new Claimed(RoomClaim.read(reader));
            case 11 -> new Replies(reader.readList(HostReply::read));
            case 12 -> new Judged(reader.readBoolean(), StoredJudgement.read(reader), reader.readOptionalString());
            case 13 -> new RoomList(reader.readList(ListedRoom::read), reader.readBoolean());
            case 14 -> new PlayerList(reader.readList(ListedPlayer::read), reader.readBoolean());
            case 15 -> new QuestionList(reader.readList(ListedQuestion::read), reader.readBoolean());
            case 16 ->
                new AnswerList(reader.readList(ListedAnswer::read), CloseEvidence.read(reader), reader.readBoolean());
            case 40 -> new FencingTokenIssued(FencingToken.read(reader));
            case 41 -> new FencingTokenStale();
            case 50 -> new CheckpointCreated(reader.readLong());
            case 51 -> new RestoreState(RestoreProgress.read(reader), reader.readBoolean());
            case 52 -> new FoundClaim(reader.readOptional(RoomClaim::read));
            case 53 -> new CursorNotInBackup(reader.readLong());
            case 70 -> new Media(MediaAnnouncement.read(reader), new MediaProgress(reader.readInt(), reader.readInt()));
            case 150 -> new OpeningsPrepared(reader.readLong(), reader.readLong(), reader.readLong());
            case 151 -> new WithheldRulings(reader.readList(QuestionId::read));
            case 210 -> new Awaited(AwaitedPlayers.read(reader));
            default -> throw reader.createTagError(HostReply.class);
        };
    }
}
