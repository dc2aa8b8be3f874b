package io.fairbuzz.core.host;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.ChangeJournal;
import io.fairbuzz.core.archive.ChangePosition;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.JoinCode;
import io.fairbuzz.core.archive.LateWinner;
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
import io.fairbuzz.core.model.HostMessage;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.MediaAnnouncement;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowLeader;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowRuling;
import io.fairbuzz.core.model.Standing;
import io.fairbuzz.core.model.StandingsSummary;
import io.fairbuzz.core.show.PartReply;
import io.fairbuzz.core.standings.Award;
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
                || (this instanceof ShowQuestion question && question.ruling() == null)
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
        DATA_MAY_BE_LOST,
        /** The question belongs to a show, which alone judges, closes and releases it. */
        SHOW_QUESTION,
        /** The request needs the host's release of the last ruling. */
        RULING_UNRELEASED,
        /** The room holds answers that a judgement in an open show may need. */
        SHOW_OPEN,
        JOIN_CODE_NOT_FOUND,
        ROOM_LOCKED,
        ROOM_FULL,
        NAME_TAKEN,
        PLAYER_BANNED,
        /** The regrade's number has another key, or is not the next one. */
        REGRADE_CONFLICT,
        /** A show's standings need the answers of a room that is deleted. */
        RANKING_INCOMPLETE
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

    /** {@code show} is null unless the question belongs to a show. */
    record RulingPage(
            RulingSummary summary,
            int missingCount,
            List<RankingEntry> entries,
            @Nullable ShowLink show) implements HostReply {
        public RulingPage(RulingSummary summary, List<RankingEntry> entries) {
            this(summary, CloseEvidence.UNKNOWN_COUNT, entries, null);
        }

        public static RulingPage load(Archive archive, RulingHeader header, HostRequest.GetRuling request) {
            return new RulingPage(
                    header.summary(),
                    header.evidence().missingCount(),
                    archive.readRanking(header, request.offset(), request.limit()),
                    header.show());
        }

        static RulingPage read(BinaryReader reader, @Nullable ShowLink show) {
            return new RulingPage(
                    RulingSummary.read(reader),
                    reader.skipExtensionMarker() ? reader.readInt() : CloseEvidence.UNKNOWN_COUNT,
                    reader.readList(RankingEntry::read),
                    show);
        }

        @Override
        public void write(BinaryWriter writer) {
            (show == null ? writer.writeByte(4) : writer.writeByte(179).writeValue(show)).writeValue(summary);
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

    /** Like {@link Values}, from a checkpoint of {@link HostRequest.OpenChanges}. It hides nothing of an open question. */
    record ChangedValues(List<StoredValue> values) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(194).writeList(values);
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
    record FeedPage(List<ListedEvent> events, long cursor, boolean advanced, long archivedPosition)
            implements HostReply {
        public FeedPage(List<ListedEvent> events, long cursor, boolean advanced) {
            this(events, cursor, advanced, ChangeJournal.NOT_ARCHIVED);
        }

        public List<RulingSummary> listRulings() {
            return events.stream()
                    .filter(event -> event.item().type() == FeedItem.Type.RULING)
                    .map(ListedEvent::ruling)
                    .filter(Objects::nonNull)
                    .map(RulingHeader::summary)
                    .toList();
        }

        @Override
        public void write(BinaryWriter writer) {
            boolean isArchived = archivedPosition != ChangeJournal.NOT_ARCHIVED;
            writer.writeByte(isArchived ? 192 : 7)
                    .writeList(events)
                    .writeNumber(cursor)
                    .writeBoolean(advanced);
            if (isArchived) {
                writer.writeNumber(archivedPosition);
            }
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

    /** {@code complete} is false if the replica's journal starts after the requested index. */
    record Changes(long checkpointId, boolean complete, ChangePosition position) implements HostReply {
        public static final long NO_CHECKPOINT = -1;

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(191)
                    .writeNumber(checkpointId)
                    .writeBoolean(complete)
                    .writeValue(position);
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

    /** A room's latest message. */
    record Message(HostMessage message) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(235).writeValue(message);
        }
    }

    /** {@code guestCount} includes the guests of earlier codes. */
    record JoinCodeState(JoinCode code, int guestCount) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(236).writeValue(code).writeNumber(guestCount);
        }
    }

    /** The device may join the room: as {@code playerId}, or with a new name if that is null. */
    record Admission(
            String roomId,
            @Nullable String roomName,
            String nameSuffix,
            int guestCount,
            @Nullable String playerId) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(237)
                    .writeString(roomId)
                    .writeString(roomName)
                    .writeString(nameSuffix)
                    .writeNumber(guestCount)
                    .writeString(playerId);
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

    /**
     * None of the rooms could reveal within {@code secretMicros} of the request's arrival. The primary's clock {@code clockId} then reached {@code reading}.
     *
     * @param readyLinks those of the request's linked questions, which need protocol version 6, that are opened or can open now
     */
    record OpeningsPrepared(long clockId, long reading, long secretMicros, List<QuestionId> readyLinks)
            implements HostReply {
        public OpeningsPrepared(long clockId, long reading, long secretMicros) {
            this(clockId, reading, secretMicros, List.of());
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(readyLinks.isEmpty() ? 150 : 152)
                    .writeNumber(clockId)
                    .writeNumber(reading)
                    .writeNumber(secretMicros);
            if (!readyLinks.isEmpty()) {
                writer.writeList(readyLinks);
            }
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

    /** The last question of {@code root} may be scheduled, and its player count is 0. */
    record ShowState(ShowDefinition show, ListedRoom root) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(160).writeValue(show).writeValue(root);
        }
    }

    /** In the order of the show IDs. */
    record ShowList(List<ListedShow> shows, boolean hasMore) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(161).writeList(shows).writeBoolean(hasMore);
        }
    }

    /** {@code ruling} is null, like that of {@code listed}, in the first two phases. */
    record ShowQuestion(
            Phase phase, ListedQuestion listed, @Nullable ShowRuling ruling) implements HostReply {
        /** The lowercase name is public. */
        public enum Phase {
            SCHEDULED,
            OPEN,
            WITHHELD,
            PUBLISHED
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(162).writeEnum(phase).writeValue(listed).writeOptional(ruling);
        }
    }

    /** In no particular order. A deleted room has no entries. */
    record ShowEntries(List<RankingEntry> entries) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(163).writeList(entries);
        }
    }

    /** The part's room whose {@link HostRequest.GetAnswer} describes the player, or null. {@code position} and {@code flagged} are as in
     * {@link io.fairbuzz.core.model.RoomRanks}, or 0 and false if there are none. */
    record ShowAnswer(@Nullable String roomId, int roomQuestion, boolean answered, int position, boolean flagged)
            implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(164)
                    .writeString(roomId)
                    .writeNumber(roomQuestion)
                    .writeBoolean(answered)
                    .writeNumber(position)
                    .writeBoolean(flagged);
        }
    }

    /** The part's first {@link ShowLeader#COUNT} leaders, in order. */
    record ShowLeaders(List<ShowLeader> leaders) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(165).writeList(leaders);
        }
    }

    /** {@code page} has the requested range, and {@code players} one entry for each requested player. */
    record StandingList(StandingsSummary summary, List<Standing> page, List<Standing> players) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(220).writeValue(summary).writeList(page).writeList(players);
        }
    }

    record AwardList(List<Award> awards) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(221).writeList(awards);
        }
    }

    record RoomIdList(List<String> roomIds) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(178).writeStrings(roomIds);
        }
    }

    /** The part's late answers that beat the show's winner, as far as the part knows of its judgements. */
    record ShowLateWinners(List<LateWinner> winners) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(166).writeList(winners);
        }
    }

    record PartResponse(PartReply reply) implements HostReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(190).writeValue(reply);
        }
    }

    static HostReply read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new Created(reader.readBoolean());

            case 3 -> new TokensReserved(reader.readLong());
            case 4 -> RulingPage.read(reader, null);
            case 179 -> RulingPage.read(reader, ShowLink.read(reader));
            case 5 -> new Pending();
            case 220 ->
                new StandingList(
                        StandingsSummary.read(reader),
                        reader.readList(Standing::read),
                        reader.readList(Standing::read));
            case 221 -> new AwardList(reader.readList(Award::read));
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
            case 235 -> new Message(HostMessage.read(reader));
            case 236 -> new JoinCodeState(JoinCode.read(reader), reader.readInt());
            case 237 ->
                new Admission(
                        reader.readString(),
                        reader.readOptionalString(),
                        reader.readString(),
                        reader.readInt(),
                        reader.readOptionalString());
            case 70 -> new Media(MediaAnnouncement.read(reader), new MediaProgress(reader.readInt(), reader.readInt()));
            case 150 -> new OpeningsPrepared(reader.readLong(), reader.readLong(), reader.readLong());
            case 152 ->
                new OpeningsPrepared(
                        reader.readLong(), reader.readLong(), reader.readLong(), reader.readList(QuestionId::read));
            case 151 -> new WithheldRulings(reader.readList(QuestionId::read));
            case 160 -> new ShowState(ShowDefinition.read(reader), ListedRoom.read(reader));
            case 161 -> new ShowList(reader.readList(ListedShow::read), reader.readBoolean());
            case 162 ->
                new ShowQuestion(
                        reader.readEnum(ShowQuestion.Phase.values()),
                        ListedQuestion.read(reader),
                        reader.readOptional(ShowRuling::read));
            case 163 -> new ShowEntries(reader.readList(RankingEntry::read));
            case 164 ->
                new ShowAnswer(
                        reader.readOptionalString(),
                        reader.readInt(),
                        reader.readBoolean(),
                        reader.readInt(),
                        reader.readBoolean());
            case 165 -> new ShowLeaders(reader.readList(ShowLeader::read));
            case 166 -> new ShowLateWinners(reader.readList(LateWinner::read));
            case 178 -> new RoomIdList(reader.readList(BinaryReader::readString));
            case 190 -> new PartResponse(PartReply.read(reader));
            case 191 -> new Changes(reader.readLong(), reader.readBoolean(), ChangePosition.read(reader));
            case 192 ->
                new FeedPage(
                        reader.readList(ListedEvent::read), reader.readLong(), reader.readBoolean(), reader.readLong());
            case 194 -> new ChangedValues(reader.readList(StoredValue::read));
            case 210 -> new Awaited(AwaitedPlayers.read(reader));
            default -> throw reader.createTagError(HostReply.class);
        };
    }
}
