package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.Guest;
import io.fairbuzz.core.archive.JoinCode;
import io.fairbuzz.core.archive.RestorePage;
import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.archive.RoomExpiry;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.archive.RosterPage;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.Regrade;
import io.fairbuzz.core.model.RoomRanks;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowRuling;
import io.fairbuzz.core.model.ShowVerdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One decision in a shard's log. Tags and field order are part of the stored format.
 */
public sealed interface LogRecord extends Encodable {
    /** A tag that only precedes another record. */
    int VERSION_5_PREFIX = 212;

    /** Returns the protocol version that a replica needs for this record. A record of a later version must override it. */
    default int getProtocolVersion() {
        return NodeProtocol.VERSION_4;
    }

    /** Returns the record inside an {@link IdentifiedWrite}, and otherwise this one. */
    default LogRecord unwrapRecord() {
        return this instanceof IdentifiedWrite write ? write.record() : this;
    }

    /**
     * Creates the seat, or gives it to a new session.
     */
    record SeatPlayer(String roomId, String playerId, long sessionHash) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(2).writeString(roomId).writeString(playerId).writeNumber(sessionHash);
        }
    }

    /**
     * {@code hedged} is true while the player has several connections.
     */
    record MarkPresence(String roomId, String playerId, boolean away, boolean hedged) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3)
                    .writeString(roomId)
                    .writeString(playerId)
                    .writeBoolean(away)
                    .writeBoolean(hedged);
        }
    }

    /** Sets {@link Seat#sessionEnded}. */
    record MarkSessionEnd(String roomId, String playerId, boolean ended) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(86).writeString(roomId).writeString(playerId).writeBoolean(ended);
        }
    }

    /** Sets {@link Seat#lostToFault}. */
    record MarkFaultLoss(String roomId, String playerId, boolean lost) implements LogRecord {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_6;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(241).writeString(roomId).writeString(playerId).writeBoolean(lost);
        }
    }

    /** Sets {@link ShardState#haveClientsDeparted}. */
    record MarkDeparture(boolean departed) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(87).writeBoolean(departed);
        }
    }

    record UnseatPlayer(String roomId, String playerId) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(4).writeString(roomId).writeString(playerId);
        }
    }

    /** Like {@link UnseatPlayer}, and stores the seat's sessions, so that a later {@link MarkEviction} revokes them. */
    record ReleaseSeat(String roomId, String playerId) implements LogRecord {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_6;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(153).writeString(roomId).writeString(playerId);
        }
    }

    record OpenQuestion(String roomId, int question, QuestionSettings settings) implements LogRecord {
        @Override
        public int getProtocolVersion() {
            return settings.getProtocolVersion();
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(5).writeString(roomId).writeNumber(question).writeValue(settings);
        }
    }

    /**
     * After the ruling, the answer is stored only as evidence.
     */
    record BindAnswer(String roomId, int question, String playerId, JudgedAnswer judged) implements LogRecord {
        @Override
        public int getProtocolVersion() {
            return judged.getProtocolVersion();
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(6)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeString(playerId)
                    .writeValue(judged);
        }
    }

    record BindPass(String roomId, int question, String playerId) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(7).writeString(roomId).writeNumber(question).writeString(playerId);
        }
    }

    /** Sets {@link Participant#promptWithheld}. */
    record MarkPromptWithheld(String roomId, int question, String playerId, boolean withheld) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(11)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeString(playerId)
                    .writeBoolean(withheld);
        }
    }

    /**
     * Closes a question. Each replica builds the ranking from the log and compares it with {@code digest}.
     */
    record Ruling(
            String roomId,
            int question,
            int answerCount,
            long cutoffMicros,
            String digest,
            CloseEvidence evidence,
            int format)
            implements LogRecord {
        @Override
        public int getProtocolVersion() {
            return evidence.getProtocolVersion();
        }

        static Ruling read(BinaryReader reader, int format) {
            return new Ruling(
                    reader.readString(),
                    reader.readInt(),
                    reader.readInt(),
                    reader.readLong(),
                    reader.readString(),
                    CloseEvidence.read(reader),
                    format);
        }

        @Override
        public void write(BinaryWriter writer) {
            int tag = switch (format) {
                case 1 -> 8;
                case Ranking.INCOMPLETE_FORMAT -> 85;
                default -> 12;
            };
            writer.writeByte(tag)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeNumber(answerCount)
                    .writeNumber(cutoffMicros)
                    .writeString(digest)
                    .writeValue(evidence);
        }
    }

    /** Ends the withholding of {@code question}, whether or not it has a ruling; see {@link WithheldRulings}. */
    record ReleaseRuling(String roomId, int question) implements LogRecord {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_5;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(150).writeString(roomId).writeNumber(question);
        }
    }

    /** Records that a continuous backup holds the feed up to {@code position}, or with -1 that it has ended. */
    record MarkArchived(long position) implements LogRecord {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_6;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(191).writeNumber(position);
        }
    }

    /** Copies part of a backup into a restored shard. Only the logs of release 0.2.0 and earlier hold this record. */
    record ImportValues(List<StoredValue> values) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(9).writeList(values);
        }
    }

    /** Has no effect. Its commit proves that the primary's state was current, which a negative reply needs. */
    record ConfirmLeadership() implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(10);
        }
    }

    /** A {@code reading} of one replica's clock that precedes the proposal of every later record. Only that replica uses it. */
    record MarkClock(long clockId, long reading) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(13).writeNumber(clockId).writeNumber(reading);
        }
    }

    /** The open question has spent {@code servedMicros} under running primaries. No snapshot holds this lower bound. */
    record MarkServedTime(String roomId, int question, long servedMicros) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(14).writeString(roomId).writeNumber(question).writeNumber(servedMicros);
        }
    }

    /**
     * Within {@code delayMicros} of the open question's proposal, no prompt was sent to {@code playerId}, or to anybody if that
     * is null. That holds for every primary, because a later one starts after this record. No snapshot holds it.
     */
    record MarkFirstPrompt(
            String roomId, int question, @Nullable String playerId, long delayMicros) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(120)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeString(playerId)
                    .writeNumber(delayMicros);
        }
    }

    /** Sets {@link Participant#timeout}. */
    record MarkTimeout(String roomId, int question, String playerId, Participant.Timeout timeout) implements LogRecord {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_6;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(239)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeString(playerId)
                    .writeEnum(timeout);
        }
    }

    /** The player has joined during the open question, and may get its prompt ahead of a queued one. No snapshot holds this. */
    record MarkRejoin(String roomId, int question, String playerId) implements LogRecord {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_6;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(238).writeString(roomId).writeNumber(question).writeString(playerId);
        }
    }

    record CreateRoom(String roomId, RoomSettings settings, RoomMetadata metadata) implements LogRecord {
        public CreateRoom(String roomId, RoomSettings settings) {
            this(roomId, settings, RoomMetadata.NONE);
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(20).writeString(roomId).writeValue(settings).writeValue(metadata);
        }
    }

    /** Binds an idempotency key, unless it is bound. The room may belong to another shard. */
    record ClaimRoomId(String keyHash, RoomClaim claim) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(21).writeString(keyHash).writeValue(claim);
        }
    }

    record InvitePlayers(String roomId, List<String> playerIds) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(22).writeString(roomId).writeStrings(playerIds);
        }
    }

    /** A null {@code reason} lifts the ban. The primary releases the seat afterward. */
    record SetBan(String roomId, String playerId, @Nullable String reason) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(23).writeString(roomId).writeString(playerId).writeString(reason);
        }
    }

    /** Removes the roster entry. The primary releases the seat afterward. */
    record RemovePlayer(String roomId, String playerId) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(24).writeString(roomId).writeString(playerId);
        }
    }

    /** The primary has closed the member's connections. Lets a later primary close those that a gateway still replays. */
    record MarkEviction(String roomId, String playerId, boolean banned) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(64).writeString(roomId).writeString(playerId).writeBoolean(banned);
        }
    }

    /** A record of protocol version 4 that has a second tag, with which it starts with the ID of the API key that caused it. */
    sealed interface Attributed extends LogRecord {
        @Nullable
        String actor();

        @Override
        default int getProtocolVersion() {
            return actor() == null ? NodeProtocol.VERSION_4 : NodeProtocol.VERSION_6;
        }

        default BinaryWriter writeTag(BinaryWriter writer, int plainTag, int attributedTag) {
            return actor() == null
                    ? writer.writeByte(plainTag)
                    : writer.writeByte(attributedTag).writeString(actor());
        }
    }

    /** Disqualifies {@code playerId}, applies {@code regrade}, or voids the question if both are null. */
    record Judge(
            String roomId,
            int question,
            @Nullable String playerId,
            String reason,
            @Nullable String actor,
            @Nullable Regrade regrade)
            implements Attributed {
        public Judge(String roomId, int question, @Nullable String playerId, String reason) {
            this(roomId, question, playerId, reason, null, null);
        }

        public Judge withRegrade(@Nullable Regrade newRegrade) {
            return new Judge(roomId, question, playerId, reason, actor, newRegrade);
        }

        @Override
        public int getProtocolVersion() {
            return regrade == null ? Attributed.super.getProtocolVersion() : NodeProtocol.VERSION_6;
        }

        @Override
        public void write(BinaryWriter writer) {
            if (regrade != null) {
                writer.writeByte(222).writeValue(regrade);
            }
            writeTag(writer, 25, 245)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeString(playerId)
                    .writeString(reason);
        }
    }

    /** Requires that no question is open. The primary releases the seats afterward. {@code appendsToFeed} is false in a restored shard that has no feed gap yet. */
    record CloseRoom(
            String roomId, boolean appendsToFeed, @Nullable String actor) implements Attributed {
        public CloseRoom(String roomId, boolean appendsToFeed) {
            this(roomId, appendsToFeed, null);
        }

        @Override
        public void write(BinaryWriter writer) {
            writeTag(writer, 26, 246).writeString(roomId).writeBoolean(appendsToFeed);
        }
    }

    /** Requires a closed room. */
    record DeleteRoom(
            String roomId, boolean appendsToFeed, @Nullable String actor) implements Attributed {
        public DeleteRoom(String roomId, boolean appendsToFeed) {
            this(roomId, appendsToFeed, null);
        }

        @Override
        public void write(BinaryWriter writer) {
            writeTag(writer, 27, 247).writeString(roomId).writeBoolean(appendsToFeed);
        }
    }

    /** At least {@link #TICK_SECONDS} have passed since the previous record of this type. */
    record AdvanceRetentionClock() implements LogRecord {
        public static final int TICK_SECONDS = 10;

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(28);
        }
    }

    /**
     * If the room's retention period has ended, closes an open room, which restarts the period, and takes effect for a closed
     * one, which may then be deleted. Schedules the next check in any case.
     */
    record ExpireRoom(RoomExpiry expiry) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(30).writeValue(expiry);
        }
    }

    /** Like {@link ExpireRoom}, but also takes effect as it closes a room. Only the logs of release 0.3.0 and earlier hold this record. */
    record CheckExpiry(RoomExpiry expiry, boolean appendsToFeed) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(29).writeValue(expiry).writeBoolean(appendsToFeed);
        }
    }

    /** Has no effect unless {@code page} is the next one of an unfinished restore. */
    record ImportPage(RestorePage page) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(50).writeValue(page);
        }
    }

    /** A step of the {@link io.fairbuzz.core.archive.RosterMerge}. */
    record MergeRoster(RosterPage page) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(80).writeValue(page);
        }
    }

    /** A page of the {@link io.fairbuzz.core.archive.RosterMigration}. Only the logs of release 0.3.0 hold this record. */
    record MigrateRoster(List<StoredValue> page) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(51).writeList(page);
        }
    }

    /** Erases the roster entry and stores a {@link io.fairbuzz.core.archive.PlayerErasure}. The release of the seat precedes it. */
    record StartPlayerErasure(String roomId, String playerId) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(60).writeString(roomId).writeString(playerId);
        }
    }

    /** Moves an unfinished erasure back to the first question. */
    record RestartPlayerErasure(String roomId, String playerId) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(62).writeString(roomId).writeString(playerId);
        }
    }

    /**
     * Erases the player from a bounded number of questions. Takes effect if another step can follow at once. With
     * {@code keepsReactionTimes}, an incomplete ruling keeps the anonymous reaction time that a late answer must beat. With
     * {@code keepsLateReactions}, which implies that, so does a late answer that may yet beat a disqualified winner's successor. With
     * {@code reservesPlayerId}, which implies both, no later guest gets the ID of a result that keeps it.
     */
    record ContinuePlayerErasure(
            String roomId,
            String playerId,
            boolean keepsReactionTimes,
            boolean keepsLateReactions,
            boolean reservesPlayerId)
            implements LogRecord {
        public ContinuePlayerErasure(
                String roomId, String playerId, boolean keepsReactionTimes, boolean keepsLateReactions) {
            this(roomId, playerId, keepsReactionTimes, keepsLateReactions, false);
        }

        public ContinuePlayerErasure(String roomId, String playerId, boolean keepsReactionTimes) {
            this(roomId, playerId, keepsReactionTimes, false);
        }

        @Override
        public int getProtocolVersion() {
            return reservesPlayerId
                    ? NodeProtocol.VERSION_6
                    : keepsLateReactions ? NodeProtocol.VERSION_5 : NodeProtocol.VERSION_4;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(reservesPlayerId ? 152 : keepsLateReactions ? 151 : keepsReactionTimes ? 63 : 61)
                    .writeString(roomId)
                    .writeString(playerId);
        }
    }

    /** Replaces the room's announced media. Requires a room that is not closed. */
    record AnnounceMedia(String roomId, List<String> urls) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(70).writeString(roomId).writeStrings(urls);
        }
    }

    /** Replaces the room's message. Requires a playable room. */
    record SendMessage(String roomId, String json) implements LogRecord {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_6;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(235).writeString(roomId).writeString(json);
        }
    }

    /** A null {@code code} deletes the room's. Otherwise the text of a present code stays. Requires a playable room. */
    record SetJoinCode(String roomId, @Nullable JoinCode code) implements LogRecord {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_6;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(236).writeString(roomId).writeOptional(code);
        }
    }

    /** Invites {@code guest}, if the room's join code is {@code code} and admits them. */
    record AddGuest(String roomId, String code, Guest guest) implements LogRecord {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_6;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(237).writeString(roomId).writeString(code).writeValue(guest);
        }
    }

    /** Applies {@code record}, and stores that outcome under {@code writeId} if it takes effect. */
    record IdentifiedWrite(String writeId, LogRecord record) implements LogRecord {
        /** Returns {@code record} itself if {@code writeId} is null. */
        public static LogRecord wrapRecord(@Nullable String writeId, LogRecord record) {
            return writeId == null ? record : new IdentifiedWrite(writeId, record);
        }

        @Override
        public int getProtocolVersion() {
            return record.getProtocolVersion();
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(71).writeHex(writeId).writeValue(record);
        }
    }

    /** Stores {@code reason} as the outcome of {@code writeId}, unless that has one. */
    record RefuseWrite(String writeId, String reason) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(72).writeHex(writeId).writeString(reason);
        }
    }

    /**
     * The first record of a new {@link io.fairbuzz.core.model.ResetEpochs epoch}: records after the previous one may have been
     * committed and lost. Discards every open question and seat, and makes the open rooms read-only. {@code addsFeedGap} is
     * false in a restored shard that has no feed gap yet. {@code feedOffset} widens the gap.
     */
    record MarkHistoryLoss(long epoch, boolean addsFeedGap, long feedOffset) implements LogRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(feedOffset == 0 ? 110 : 111).writeNumber(epoch).writeBoolean(addsFeedGap);
            if (feedOffset != 0) {
                writer.writeNumber(feedOffset);
            }
        }
    }

    /** A record of a show's root or of one of its rooms. A question opens in either with {@link OpenQuestion}. */
    sealed interface ShowRecord extends LogRecord {
        @Override
        default int getProtocolVersion() {
            return NodeProtocol.VERSION_6;
        }
    }

    /** Creates the root, which is a room without players. */
    record CreateShow(ShowDefinition show, RoomMetadata metadata) implements ShowRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(160).writeValue(show).writeValue(metadata);
        }
    }

    /** Stores the body of the show's next question, which {@code settings} names. */
    record ScheduleShowQuestion(QuestionSettings settings) implements ShowRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(161).writeValue(settings);
        }
    }

    /** Requires that the question is the show's last one, and has not opened. */
    record CancelShowQuestion(String showId, int question) implements ShowRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(162).writeString(showId).writeNumber(question);
        }
    }

    /** Ends the open question's wait for players. */
    record CloseShowQuestion(String showId, int question) implements ShowRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(163).writeString(showId).writeNumber(question);
        }
    }

    /** Closes the open question of a root. Also releases it, unless that is left to the host. */
    record RuleShow(ShowRuling ruling) implements ShowRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(164).writeValue(ruling);
        }
    }

    /** Requires that {@code judgement} has an outcome and the next sequence number. */
    record DisqualifyInShow(String showId, int question, StoredJudgement judgement) implements ShowRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(165).writeString(showId).writeNumber(question).writeValue(judgement);
        }
    }

    /** Every room has the verdict of {@code revision}. */
    record MarkShowDelivered(String showId, int question, int revision) implements ShowRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(166).writeString(showId).writeNumber(question).writeNumber(revision);
        }
    }

    /** Makes a ruled question pending again, because a recovery has lost a room's verdict. */
    record RepeatShowDelivery(String showId, int question) implements ShowRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(170).writeString(showId).writeNumber(question);
        }
    }

    /** Seals a room without answers, unless it has had the question. */
    record SkipShowQuestion(String roomId, ShowLink link, CloseEvidence.Reason reason) implements ShowRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(167).writeString(roomId).writeValue(link).writeEnum(reason);
        }
    }

    /** Has no effect if the room's question has ranks. */
    record StoreShowRanks(int roomQuestion, RoomRanks ranks) implements ShowRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(168).writeNumber(roomQuestion).writeValue(ranks);
        }
    }

    /** Takes effect in each room that has no later verdict. */
    record ApplyShowVerdict(List<String> roomIds, ShowVerdict verdict) implements ShowRecord {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(169).writeStrings(roomIds).writeValue(verdict);
        }
    }

    static LogRecord read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new CreateRoom(reader.readString(), RoomSettings.read(reader));
            case 2 -> new SeatPlayer(reader.readString(), reader.readString(), reader.readLong());
            case 3 ->
                new MarkPresence(reader.readString(), reader.readString(), reader.readBoolean(), reader.readBoolean());
            case 4 -> new UnseatPlayer(reader.readString(), reader.readString());
            case 5 -> new OpenQuestion(reader.readString(), reader.readInt(), QuestionSettings.read(reader));
            case 6 ->
                new BindAnswer(reader.readString(), reader.readInt(), reader.readString(), JudgedAnswer.read(reader));
            case 7 -> new BindPass(reader.readString(), reader.readInt(), reader.readString());
            case 8 -> Ruling.read(reader, 1);

            case 9 -> new ImportValues(reader.readList(StoredValue::read));
            case 10 -> new ConfirmLeadership();
            case 11 ->
                new MarkPromptWithheld(
                        reader.readString(), reader.readInt(), reader.readString(), reader.readBoolean());
            case 12 -> Ruling.read(reader, 2);
            case 85 -> Ruling.read(reader, Ranking.INCOMPLETE_FORMAT);
            case 86 -> new MarkSessionEnd(reader.readString(), reader.readString(), reader.readBoolean());
            case 241 -> new MarkFaultLoss(reader.readString(), reader.readString(), reader.readBoolean());
            case 87 -> new MarkDeparture(reader.readBoolean());
            case 13 -> new MarkClock(reader.readLong(), reader.readLong());
            case 14 -> new MarkServedTime(reader.readString(), reader.readInt(), reader.readLong());
            case 120 ->
                new MarkFirstPrompt(
                        reader.readString(), reader.readInt(), reader.readOptionalString(), reader.readLong());
            case 239 ->
                new MarkTimeout(
                        reader.readString(),
                        reader.readInt(),
                        reader.readString(),
                        reader.readEnum(Participant.Timeout.values()));
            case 238 -> new MarkRejoin(reader.readString(), reader.readInt(), reader.readString());
            case 20 -> new CreateRoom(reader.readString(), RoomSettings.read(reader), RoomMetadata.read(reader));
            case 21 -> new ClaimRoomId(reader.readString(), RoomClaim.read(reader));
            case 22 -> new InvitePlayers(reader.readString(), reader.readList(BinaryReader::readString));
            case 23 -> new SetBan(reader.readString(), reader.readString(), reader.readOptionalString());
            case 24 -> new RemovePlayer(reader.readString(), reader.readString());
            case 25 ->
                new Judge(reader.readString(), reader.readInt(), reader.readOptionalString(), reader.readString());
            case 26 -> new CloseRoom(reader.readString(), reader.readBoolean());
            case 27 -> new DeleteRoom(reader.readString(), reader.readBoolean());
            case 28 -> new AdvanceRetentionClock();
            case 29 -> new CheckExpiry(RoomExpiry.read(reader), reader.readBoolean());
            case 30 -> new ExpireRoom(RoomExpiry.read(reader));
            case 50 -> new ImportPage(RestorePage.read(reader));
            case 51 -> new MigrateRoster(reader.readList(StoredValue::read));
            case 80 -> new MergeRoster(RosterPage.read(reader));
            case 60 -> new StartPlayerErasure(reader.readString(), reader.readString());
            case 61 -> new ContinuePlayerErasure(reader.readString(), reader.readString(), false);
            case 63 -> new ContinuePlayerErasure(reader.readString(), reader.readString(), true);
            case 62 -> new RestartPlayerErasure(reader.readString(), reader.readString());
            case 64 -> new MarkEviction(reader.readString(), reader.readString(), reader.readBoolean());
            case 70 -> new AnnounceMedia(reader.readString(), reader.readList(BinaryReader::readString));
            case 235 -> new SendMessage(reader.readString(), reader.readString());
            case 236 -> new SetJoinCode(reader.readString(), reader.readOptional(JoinCode::read));
            case 237 -> new AddGuest(reader.readString(), reader.readString(), Guest.read(reader));
            case 71 -> new IdentifiedWrite(reader.readHex(), read(reader));
            case 72 -> new RefuseWrite(reader.readHex(), reader.readString());
            case 110 -> new MarkHistoryLoss(reader.readLong(), reader.readBoolean(), 0);
            case 111 -> new MarkHistoryLoss(reader.readLong(), reader.readBoolean(), reader.readLong());
            case 150 -> new ReleaseRuling(reader.readString(), reader.readInt());
            case 151 -> new ContinuePlayerErasure(reader.readString(), reader.readString(), true, true);
            case 152 -> new ContinuePlayerErasure(reader.readString(), reader.readString(), true, true, true);
            case 153 -> new ReleaseSeat(reader.readString(), reader.readString());
            case 160 -> new CreateShow(ShowDefinition.read(reader), RoomMetadata.read(reader));
            case 161 -> new ScheduleShowQuestion(QuestionSettings.read(reader));
            case 162 -> new CancelShowQuestion(reader.readString(), reader.readInt());
            case 163 -> new CloseShowQuestion(reader.readString(), reader.readInt());
            case 164 -> new RuleShow(ShowRuling.read(reader));
            case 165 -> new DisqualifyInShow(reader.readString(), reader.readInt(), StoredJudgement.read(reader));
            case 166 -> new MarkShowDelivered(reader.readString(), reader.readInt(), reader.readInt());
            case 167 ->
                new SkipShowQuestion(
                        reader.readString(), ShowLink.read(reader), reader.readEnum(CloseEvidence.Reason.values()));
            case 168 -> new StoreShowRanks(reader.readInt(), RoomRanks.read(reader));
            case 169 -> new ApplyShowVerdict(reader.readList(BinaryReader::readString), ShowVerdict.read(reader));
            case 170 -> new RepeatShowDelivery(reader.readString(), reader.readInt());
            case 191 -> new MarkArchived(reader.readLong());
            case VERSION_5_PREFIX -> read(reader);
            case 222 -> {
                Regrade regrade = Regrade.read(reader);
                yield ((Judge) read(reader)).withRegrade(regrade);
            }
            case 245 -> {
                String actor = reader.readString();
                yield new Judge(
                        reader.readString(),
                        reader.readInt(),
                        reader.readOptionalString(),
                        reader.readString(),
                        actor,
                        null);
            }
            case 246 -> {
                String actor = reader.readString();
                yield new CloseRoom(reader.readString(), reader.readBoolean(), actor);
            }
            case 247 -> {
                String actor = reader.readString();
                yield new DeleteRoom(reader.readString(), reader.readBoolean(), actor);
            }
            default -> throw reader.createTagError(LogRecord.class);
        };
    }
}
