package io.fairbuzz.core.host;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Guest;
import io.fairbuzz.core.archive.JoinCode;
import io.fairbuzz.core.archive.RestorePage;
import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.archive.RosterPage;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.model.Allowlist;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.Regrade;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.core.show.PartRequest;
import io.fairbuzz.core.standings.ScoredQuestion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A validated host API call to one shard. Each may also be answered with {@link HostReply.Failure}.
 */
public sealed interface HostRequest extends Encodable {
    /** Returns how long a long poll may wait for a ruling. */
    default int waitMillis() {
        return 0;
    }

    /** Returns the protocol version that every member must read before a primary may accept this request. */
    default int getProtocolVersion() {
        return NodeProtocol.VERSION_4;
    }

    /** Returns one request for each question that this request opens. */
    default List<OpenQuestion> listOpenings() {
        return this instanceof OpenQuestion opening ? List.of(opening) : List.of();
    }

    /** Returns this request with the ID of its API key, if its effect stores one. That needs protocol version 6. */
    default HostRequest withActor(@Nullable String actor) {
        return this;
    }

    /** Returns the command inside a {@link Fenced}, and otherwise this request. */
    default HostRequest unwrapCommand() {
        return this instanceof Fenced fenced ? fenced.command() : this;
    }

    /** Returns this request with another wait, if it is a long poll. */
    default HostRequest withWaitMillis(int millis) {
        return switch (this) {
            case GetRuling ruling ->
                new GetRuling(ruling.roomId(), ruling.question(), ruling.offset(), ruling.limit(), millis);
            case GetWithheldRulings withheld -> new GetWithheldRulings(withheld.question(), millis);
            case GetShowQuestion read -> new GetShowQuestion(read.showId(), read.question(), millis);
            case GetFeed feed ->
                new GetFeed(feed.after(), feed.limit(), millis, feed.rulingsOnly(), feed.archivedOnly());
            default -> this;
        };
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
     * Idempotent. Answered with {@link HostReply.Created}.
     */
    record OpenQuestion(String roomId, int question, QuestionSettings settings) implements HostRequest {
        @Override
        public int getProtocolVersion() {
            return settings.getProtocolVersion();
        }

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

    /** Idempotent. Answered with {@link HostReply.Created}. */
    record CreateRoom(String roomId, RoomSettings settings, RoomMetadata metadata) implements HostRequest {
        public CreateRoom(String roomId, RoomSettings settings) {
            this(roomId, settings, RoomMetadata.NONE);
        }

        @Override
        public int getProtocolVersion() {
            return RoomIds.getProtocolVersion(roomId);
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(1).writeString(roomId).writeValue(settings).writeValue(metadata);
        }
    }

    /** Stores invitations, and counts tokens so that a large room can spread over gateways. Answered with {@link HostReply.TokensReserved}. */
    record ReserveTokens(String roomId, int tokenCount, List<String> invitedPlayerIds) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3).writeString(roomId).writeNumber(tokenCount).writeStrings(invitedPlayerIds);
        }
    }

    /** {@code after} is the last position already read. Answered with {@link HostReply.FeedPage}. */
    record GetFeed(long after, int limit, int waitMillis, boolean rulingsOnly, boolean archivedOnly)
            implements HostRequest {
        public GetFeed(long after, int limit, int waitMillis, boolean rulingsOnly) {
            this(after, limit, waitMillis, rulingsOnly, false);
        }

        public GetFeed(long after, int limit, int waitMillis) {
            this(after, limit, waitMillis, true);
        }

        @Override
        public int getProtocolVersion() {
            return archivedOnly ? NodeProtocol.VERSION_6 : NodeProtocol.VERSION_4;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(archivedOnly ? 193 : 7)
                    .writeNumber(after)
                    .writeNumber(limit)
                    .writeNumber(waitMillis)
                    .writeBoolean(rulingsOnly);
        }
    }

    /** Answered with {@link HostReply.Claimed}, which holds the first claim of {@code keyHash}. */
    record ClaimRoomId(String keyHash, RoomClaim claim) implements HostRequest {
        @Override
        public int getProtocolVersion() {
            return RoomIds.getProtocolVersion(claim.roomId());
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(10).writeString(keyHash).writeValue(claim);
        }
    }

    /**
     * Answered with {@link HostReply.Replies}, as for one {@link OpenQuestion} each.
     *
     * @param allowlists by room ID, the allowlists that replace that of {@code settings}
     * @param reveal null if the rulings are not to be withheld
     */
    record OpenQuestions(
            List<QuestionId> questions,
            QuestionSettings settings,
            Map<String, Allowlist> allowlists,
            @Nullable RevealTime reveal)
            implements HostRequest {
        public OpenQuestions(List<QuestionId> questions, QuestionSettings settings, Map<String, Allowlist> allowlists) {
            this(questions, settings, allowlists, null);
        }

        public OpenQuestions withReveal(RevealTime time) {
            return new OpenQuestions(questions, settings, allowlists, time);
        }

        @Override
        public List<OpenQuestion> listOpenings() {
            return questions.stream()
                    .map(id -> {
                        Allowlist allowlist = allowlists.get(id.roomId());
                        return new OpenQuestion(
                                id.roomId(),
                                id.question(),
                                allowlist == null ? settings : settings.withAllowlist(allowlist));
                    })
                    .toList();
        }

        @Override
        public int getProtocolVersion() {
            return Math.max(
                    settings.getProtocolVersion(), reveal == null ? NodeProtocol.VERSION_4 : NodeProtocol.VERSION_5);
        }

        static OpenQuestions read(BinaryReader reader, boolean hasAllowlists) {
            List<QuestionId> questions = reader.readList(QuestionId::read);
            QuestionSettings settings = QuestionSettings.read(reader);
            Map<String, Allowlist> allowlists = new HashMap<>();
            for (QuestionId id : questions) {
                if (hasAllowlists && reader.readBoolean()) {
                    allowlists.put(id.roomId(), Allowlist.read(reader));
                }
            }
            return new OpenQuestions(questions, settings, allowlists);
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(reveal != null ? 152 : allowlists.isEmpty() ? 11 : 60)
                    .writeList(questions)
                    .writeValue(settings);
            if (reveal != null || !allowlists.isEmpty()) {
                questions.forEach(id -> writer.writeOptional(allowlists.get(id.roomId())));
            }
            if (reveal != null) {
                writer.writeValue(reveal);
            }
        }
    }

    /**
     * Precedes {@link OpenQuestions} with a reveal time. Answered with {@link HostReply.OpeningsPrepared}, or with the
     * {@link HostReply.WithheldRulings} that some of {@code questions} wait for.
     *
     * @param linkedQuestions those of {@code questions} that count as the same question whatever their body
     */
    record PrepareOpenings(List<QuestionId> questions, QuestionSettings settings, List<QuestionId> linkedQuestions)
            implements HostRequest {
        public PrepareOpenings(List<QuestionId> questions, QuestionSettings settings) {
            this(questions, settings, List.of());
        }

        public PrepareOpenings retainQuestions(Predicate<QuestionId> filter) {
            return new PrepareOpenings(
                    questions.stream().filter(filter).toList(),
                    settings,
                    linkedQuestions.stream().filter(filter).toList());
        }

        @Override
        public int getProtocolVersion() {
            return linkedQuestions.isEmpty()
                    ? Math.max(NodeProtocol.VERSION_5, settings.getProtocolVersion())
                    : NodeProtocol.VERSION_6;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(linkedQuestions.isEmpty() ? 150 : 153)
                    .writeList(questions)
                    .writeValue(settings);
            if (!linkedQuestions.isEmpty()) {
                writer.writeList(linkedQuestions);
            }
        }
    }

    /** Answered with {@link HostReply.WithheldRulings}: all of the shard's, or else at most {@code question}, whose release it awaits. */
    record GetWithheldRulings(@Nullable QuestionId question, int waitMillis) implements HostRequest {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_5;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(151).writeOptional(question).writeNumber(waitMillis);
        }
    }

    /** A request of protocol version 4 that has a second tag, with which it starts with the ID of the API key that caused it. */
    sealed interface Attributed extends HostRequest {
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

    /** Disqualifies {@code playerId}, applies {@code regrade}, or voids the question if both are null. Answered with {@link HostReply.Judged}. */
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
        public Judge withActor(@Nullable String newActor) {
            return new Judge(roomId, question, playerId, reason, newActor, regrade);
        }

        @Override
        public void write(BinaryWriter writer) {
            if (regrade != null) {
                writer.writeByte(222).writeValue(regrade);
            }
            writeTag(writer, 12, 245)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeString(playerId)
                    .writeString(reason);
        }
    }

    /** A null {@code reason} lifts the ban. Answered with {@link HostReply.Created}. */
    record SetBan(String roomId, String playerId, @Nullable String reason) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(13).writeString(roomId).writeString(playerId).writeString(reason);
        }
    }

    /** Answered with {@link HostReply.Created}. */
    record RemovePlayer(String roomId, String playerId) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(14).writeString(roomId).writeString(playerId);
        }
    }

    /** Answered with {@link HostReply.Created}. */
    record CloseRoom(String roomId, @Nullable String actor) implements Attributed {
        public CloseRoom(String roomId) {
            this(roomId, null);
        }

        @Override
        public CloseRoom withActor(@Nullable String newActor) {
            return new CloseRoom(roomId, newActor);
        }

        @Override
        public void write(BinaryWriter writer) {
            writeTag(writer, 15, 246).writeString(roomId);
        }
    }

    /** Closes the room first. Answered with {@link HostReply.Created}. */
    record DeleteRoom(String roomId, @Nullable String actor) implements Attributed {
        public DeleteRoom(String roomId) {
            this(roomId, null);
        }

        @Override
        public DeleteRoom withActor(@Nullable String newActor) {
            return new DeleteRoom(roomId, newActor);
        }

        @Override
        public void write(BinaryWriter writer) {
            writeTag(writer, 16, 247).writeString(roomId);
        }
    }

    /** Commits an entry without effect, after which a replica can take another snapshot. Answered with {@link HostReply.Created}. */
    record AppendEmptyEntry() implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(17);
        }
    }

    /** Answered with {@link HostReply.RoomList}. */
    record ListRooms(String afterRoomId, int limit) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(18).writeString(afterRoomId).writeNumber(limit);
        }
    }

    /** Answered with {@link HostReply.PlayerList}. */
    record ListPlayers(String roomId, String afterPlayerId, int limit, boolean reportsDisconnects)
            implements HostRequest {
        public ListPlayers(String roomId, String afterPlayerId, int limit) {
            this(roomId, afterPlayerId, limit, false);
        }

        @Override
        public int getProtocolVersion() {
            return reportsDisconnects ? NodeProtocol.VERSION_6 : NodeProtocol.VERSION_4;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(reportsDisconnects ? 23 : 19)
                    .writeString(roomId)
                    .writeString(afterPlayerId)
                    .writeNumber(limit);
        }
    }

    /** Answered with {@link HostReply.QuestionList}. */
    record ListQuestions(String roomId, int afterQuestion, int limit) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(20).writeString(roomId).writeNumber(afterQuestion).writeNumber(limit);
        }
    }

    /** Answered with a {@link HostReply.QuestionList} of one question. */
    record GetQuestion(String roomId, int question) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(21).writeString(roomId).writeNumber(question);
        }
    }

    /** Answered with {@link HostReply.AnswerList}. */
    record ListAnswers(String roomId, int question, int offset, int limit) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(22)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeNumber(offset)
                    .writeNumber(limit);
        }
    }

    /** Answered with {@link HostReply.FencingTokenIssued}. */
    record GetFencingToken() implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(40);
        }
    }

    /**
     * Answered like {@code command}, if the primary's {@link WriteFence} admits it.
     *
     * @param idempotencyKey is equal in all attempts of one call; see {@link WriteDeduplicator}
     */
    record Fenced(
            FencingToken token,
            HostRequest command,
            @Nullable String idempotencyKey) implements HostRequest {
        public Fenced(FencingToken token, HostRequest command) {
            this(token, command, null);
        }

        @Override
        public int getProtocolVersion() {
            return command.getProtocolVersion();
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(idempotencyKey == null ? 41 : 42).writeValue(token).writeValue(command);
            if (idempotencyKey != null) {
                writer.writeString(idempotencyKey);
            }
        }
    }

    /** Answered with {@link HostReply.CheckpointCreated}. */
    record CreateCheckpoint() implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(50);
        }
    }

    /**
     * Opens a checkpoint of the values that the log entries after {@code afterIndex} have changed, and closes the checkpoint
     * {@code replacedCheckpointId} if the primary holds it. Answered with {@link HostReply.Changes}.
     */
    record OpenChanges(long afterIndex, long replacedCheckpointId) implements HostRequest {
        /** The {@code afterIndex} of a whole copy. */
        public static final long ALL_VALUES = -1;

        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_6;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(191).writeNumber(afterIndex).writeNumber(replacedCheckpointId);
        }
    }

    /** Logs that a continuous backup holds the feed up to {@code position}, or with -1 that it has ended. */
    record MarkArchived(long position) implements HostRequest {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_6;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(192).writeNumber(position);
        }
    }

    /** Reads the stored values after the hex key {@code afterKey}, on the replica that holds the checkpoint. Answered with {@link HostReply.Values} or {@link HostReply.ChangedValues}. */
    record ExportCheckpoint(long checkpointId, String afterKey) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(51).writeNumber(checkpointId).writeHex(afterKey);
        }
    }

    /** Idempotent. Answered with {@link HostReply.RestoreState}. */
    record ImportPage(RestorePage page) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(52).writeValue(page);
        }
    }

    /** Answered with {@link HostReply.RestoreState}. */
    record GetRestoreState() implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(53);
        }
    }

    /** Answered with {@link HostReply.FoundClaim}. */
    record FindRoomClaim(String keyHash) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(54).writeHex(keyHash);
        }
    }

    /** Answered with {@link HostReply.Created}. */
    record MergeRoster(RosterPage page) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(80).writeValue(page);
        }
    }

    /** Answered with {@link HostReply.Created} once no read returns the erased data. */
    record ErasePlayer(String roomId, String playerId) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(61).writeString(roomId).writeString(playerId);
        }
    }

    /** Requires at least one room. Answered with {@link HostReply.Replies}, which has a {@link HostReply.Created} or a failure for each. */
    sealed interface Announce extends HostRequest {
        List<String> roomIds();

        Announce withRooms(List<String> newRoomIds);
    }

    record SendMessage(List<String> roomIds, String json) implements Announce, SinceVersion6 {
        @Override
        public Announce withRooms(List<String> newRoomIds) {
            return new SendMessage(newRoomIds, json);
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(235).writeStrings(roomIds).writeString(json);
        }
    }

    /** Answered with {@link HostReply.Message}. */
    record GetMessage(String roomId) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(238).writeString(roomId);
        }
    }

    /** Answered with {@link HostReply.JoinCodeState}, or with {@link HostReply.Created} if {@code code} is null, which deletes it. */
    record SetJoinCode(String roomId, @Nullable JoinCode code) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(236).writeString(roomId).writeOptional(code);
        }
    }

    /** Answered with {@link HostReply.JoinCodeState}. */
    record GetJoinCode(String roomId) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(239).writeString(roomId);
        }
    }

    /** Answered with {@link HostReply.Admission}. */
    record FindAdmission(String code, String deviceHash) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(240).writeString(code).writeHex(deviceHash);
        }
    }

    /** Idempotent for one device. Answered with a {@link HostReply.Admission} that has a player. */
    record AddGuest(String roomId, String code, Guest guest) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(237).writeString(roomId).writeString(code).writeValue(guest);
        }
    }

    record AnnounceMedia(List<String> roomIds, List<String> urls) implements Announce {
        @Override
        public Announce withRooms(List<String> newRoomIds) {
            return new AnnounceMedia(newRoomIds, urls);
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(70).writeStrings(roomIds).writeStrings(urls);
        }
    }

    /** Answered with {@link HostReply.Media}. */
    record GetMedia(String roomId) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(71).writeString(roomId);
        }
    }

    /** Rules an open question on its accepted answers. Answered with {@link HostReply.Created} once the question has a ruling. */
    record CloseQuestion(String roomId, int question) implements HostRequest {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_5;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(210).writeString(roomId).writeNumber(question);
        }
    }

    /** Answered with {@link HostReply.Awaited}. */
    record ListAwaitedPlayers(String roomId, int question) implements HostRequest {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_5;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(211).writeString(roomId).writeNumber(question);
        }
    }

    /** A request that protocol version 6 introduced. */
    sealed interface SinceVersion6 extends HostRequest {
        @Override
        default int getProtocolVersion() {
            return NodeProtocol.VERSION_6;
        }
    }

    /** Publishes the ruling of a room or show. Idempotent. Answered with {@link HostReply.Created}. */
    record ReleaseRuling(String roomId, int question) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(160).writeString(roomId).writeNumber(question);
        }
    }

    /** Creates the root, but no partition. Idempotent. Answered with {@link HostReply.Created}. */
    record CreateShow(ShowDefinition show, RoomMetadata metadata) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(161).writeValue(show).writeValue(metadata);
        }
    }

    /** Answered with {@link HostReply.ShowState}. */
    record GetShow(String showId) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(162).writeString(showId);
        }
    }

    /** Answered with {@link HostReply.ShowList}. */
    record ListShows(String afterShowId, int limit) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(163).writeString(afterShowId).writeNumber(limit);
        }
    }

    /** {@code settings} must have a {@link ShowLink}, which names the question. Idempotent. Answered with {@link HostReply.Created}. */
    record ScheduleShowQuestion(QuestionSettings settings) implements SinceVersion6 {
        public ShowLink getLink() {
            return requireNonNull(settings.getShowLink());
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(164).writeValue(settings);
        }
    }

    /** Removes the show's last question, unless it has opened. Answered with {@link HostReply.Created}. */
    record CancelShowQuestion(String showId, int question) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(165).writeString(showId).writeNumber(question);
        }
    }

    /** Answered with {@link HostReply.ShowQuestion}, once it has a ruling or after {@code waitMillis}. */
    record GetShowQuestion(String showId, int question, int waitMillis) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(166).writeString(showId).writeNumber(question).writeNumber(waitMillis);
        }
    }

    /** Answered with {@link HostReply.Judged}, or with {@link HostReply.FencingTokenStale} if another judgement has taken the sequence number. */
    record DisqualifyInShow(String showId, int question, StoredJudgement judgement) implements SinceVersion6 {
        /** Returns what the host has asked for, without the sequence number and the outcome that each attempt derives. */
        public Judge toJudge() {
            return new Judge(showId, question, judgement.playerId(), judgement.reason())
                    .withRegrade(judgement.regrade());
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(167).writeString(showId).writeNumber(question).writeValue(judgement);
        }
    }

    /** Answered with {@link HostReply.ShowEntries}: the part's entries with the positions from {@code offset + 1} to {@code offset + limit}. */
    record ReadShowRanking(ShowPart part, int offset, int limit, int partCount) implements SinceVersion6 {
        public ReadShowRanking(ShowPart part, int offset, int limit) {
            this(part, offset, limit, 1);
        }

        /** The replies of all {@code partCount} parts add up to one page, so each is charged an equal share of it. */
        int estimateEntryCount() {
            return Math.ceilDiv(limit, partCount);
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(168)
                    .writeValue(part)
                    .writeNumber(offset)
                    .writeNumber(limit)
                    .writeNumber(partCount);
        }
    }

    /**
     * A part's reminder that a room awaits the release of a verdict. {@code revision} is that of the room's verdict, or -1. Answered with
     * {@link HostReply.Created} if the root has the question.
     */
    record RequestShowVerdict(String showId, int question, int revision) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(172).writeString(showId).writeNumber(question).writeNumber(revision);
        }
    }

    /** Precedes the deletion of one of the show's rooms. Answered with {@link HostReply.Created} if the show is closed. */
    record RequireClosedShow(String showId) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(173).writeString(showId);
        }
    }

    /** Answered with {@link HostReply.ShowAnswer}. */
    record FindShowAnswer(ShowPart part, String playerId) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(169).writeValue(part).writeString(playerId);
        }
    }

    /** Answered with {@link HostReply.ShowLeaders}. Unless it is null, {@code key} decides which answers are correct. */
    record ListShowLeaders(
            ShowPart part,
            List<String> disqualified,
            @Nullable AnswerKey key) implements SinceVersion6 {
        public ListShowLeaders(ShowPart part, List<String> disqualified) {
            this(part, disqualified, null);
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(170).writeValue(part).writeStrings(disqualified).writeOptional(key);
        }
    }

    /**
     * Answered with {@link HostReply.RoomIdList}: those of {@code roomIds}, which share a shard, in which the player has had a seat, an
     * invitation or a ban since their last finished erasure.
     */
    record FindPlayerRooms(List<String> roomIds, String playerId) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(178).writeStrings(roomIds).writeString(playerId);
        }
    }

    /** Selects the unclosed rooms that a recovery has made read-only, or has lost. Answered with {@link HostReply.RoomIdList}. */
    record FindReadOnlyRooms(List<String> roomIds) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(194).writeStrings(roomIds);
        }
    }

    /** Answered with {@link HostReply.ShowLateWinners}. */
    record ListShowLateWinners(ShowPart part) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(171).writeValue(part);
        }
    }

    /** Answered with {@link HostReply.StandingList}: {@code limit} entries from {@code offset}, and those of {@code playerIds}. {@code roomId} may be a show's ID. */
    record GetStandings(String roomId, int offset, int limit, List<String> playerIds) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(220)
                    .writeString(roomId)
                    .writeNumber(offset)
                    .writeNumber(limit)
                    .writeStrings(playerIds);
        }
    }

    /** From a show's root. Answered with {@link HostReply.AwardList}. */
    record ListShowAwards(ShowPart part, ScoredQuestion question) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(221).writeValue(part).writeValue(question);
        }
    }

    /** From a show's coordinator or ranker. Answered with {@link HostReply.PartResponse}. */
    record CallPart(PartRequest request) implements SinceVersion6 {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(190).writeValue(request);
        }
    }

    static HostRequest read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 2 -> new GetRoom(reader.readString());

            case 4 -> new OpenQuestion(reader.readString(), reader.readInt(), QuestionSettings.read(reader));
            case 5 ->
                new GetRuling(
                        reader.readString(), reader.readInt(), reader.readInt(), reader.readInt(), reader.readInt());
            case 6 -> new GetAnswer(reader.readString(), reader.readInt(), reader.readString());

            case 1 -> new CreateRoom(reader.readString(), RoomSettings.read(reader), RoomMetadata.read(reader));
            case 3 ->
                new ReserveTokens(reader.readString(), reader.readInt(), reader.readList(BinaryReader::readString));
            case 7 -> new GetFeed(reader.readLong(), reader.readInt(), reader.readInt(), reader.readBoolean());
            case 10 -> new ClaimRoomId(reader.readString(), RoomClaim.read(reader));
            case 11 -> OpenQuestions.read(reader, false);
            case 12 ->
                new Judge(reader.readString(), reader.readInt(), reader.readOptionalString(), reader.readString());
            case 13 -> new SetBan(reader.readString(), reader.readString(), reader.readOptionalString());
            case 14 -> new RemovePlayer(reader.readString(), reader.readString());
            case 15 -> new CloseRoom(reader.readString());
            case 16 -> new DeleteRoom(reader.readString());
            case 17 -> new AppendEmptyEntry();
            case 18 -> new ListRooms(reader.readString(), reader.readInt());
            case 19 -> new ListPlayers(reader.readString(), reader.readString(), reader.readInt());
            case 23 -> new ListPlayers(reader.readString(), reader.readString(), reader.readInt(), true);
            case 20 -> new ListQuestions(reader.readString(), reader.readInt(), reader.readInt());
            case 21 -> new GetQuestion(reader.readString(), reader.readInt());
            case 22 -> new ListAnswers(reader.readString(), reader.readInt(), reader.readInt(), reader.readInt());
            case 40 -> new GetFencingToken();
            case 41 -> new Fenced(FencingToken.read(reader), HostRequest.read(reader));
            case 42 -> new Fenced(FencingToken.read(reader), HostRequest.read(reader), reader.readString());
            case 50 -> new CreateCheckpoint();
            case 51 -> new ExportCheckpoint(reader.readLong(), reader.readHex());
            case 52 -> new ImportPage(RestorePage.read(reader));
            case 53 -> new GetRestoreState();
            case 54 -> new FindRoomClaim(reader.readHex());
            case 80 -> new MergeRoster(RosterPage.read(reader));
            case 60 -> OpenQuestions.read(reader, true);
            case 61 -> new ErasePlayer(reader.readString(), reader.readString());
            case 70 ->
                new AnnounceMedia(reader.readList(BinaryReader::readString), reader.readList(BinaryReader::readString));
            case 235 -> new SendMessage(reader.readList(BinaryReader::readString), reader.readString());
            case 236 -> new SetJoinCode(reader.readString(), reader.readOptional(JoinCode::read));
            case 237 -> new AddGuest(reader.readString(), reader.readString(), Guest.read(reader));
            case 238 -> new GetMessage(reader.readString());
            case 239 -> new GetJoinCode(reader.readString());
            case 240 -> new FindAdmission(reader.readString(), reader.readHex());
            case 71 -> new GetMedia(reader.readString());
            case 150 -> new PrepareOpenings(reader.readList(QuestionId::read), QuestionSettings.read(reader));
            case 151 -> new GetWithheldRulings(reader.readOptional(QuestionId::read), reader.readInt());
            case 152 -> OpenQuestions.read(reader, true).withReveal(RevealTime.read(reader));
            case 153 ->
                new PrepareOpenings(
                        reader.readList(QuestionId::read),
                        QuestionSettings.read(reader),
                        reader.readList(QuestionId::read));
            case 160 -> new ReleaseRuling(reader.readString(), reader.readInt());
            case 161 -> new CreateShow(ShowDefinition.read(reader), RoomMetadata.read(reader));
            case 162 -> new GetShow(reader.readString());
            case 163 -> new ListShows(reader.readString(), reader.readInt());
            case 164 -> new ScheduleShowQuestion(QuestionSettings.read(reader));
            case 165 -> new CancelShowQuestion(reader.readString(), reader.readInt());
            case 166 -> new GetShowQuestion(reader.readString(), reader.readInt(), reader.readInt());
            case 167 -> new DisqualifyInShow(reader.readString(), reader.readInt(), StoredJudgement.read(reader));
            case 168 ->
                new ReadShowRanking(ShowPart.read(reader), reader.readInt(), reader.readInt(), reader.readInt());
            case 169 -> new FindShowAnswer(ShowPart.read(reader), reader.readString());
            case 170 ->
                new ListShowLeaders(
                        ShowPart.read(reader),
                        reader.readList(BinaryReader::readString),
                        reader.readOptional(AnswerKey::read));
            case 220 ->
                new GetStandings(
                        reader.readString(),
                        reader.readInt(),
                        reader.readInt(),
                        reader.readList(BinaryReader::readString));
            case 221 -> new ListShowAwards(ShowPart.read(reader), ScoredQuestion.read(reader));
            case 172 -> new RequestShowVerdict(reader.readString(), reader.readInt(), reader.readInt());
            case 173 -> new RequireClosedShow(reader.readString());
            case 171 -> new ListShowLateWinners(ShowPart.read(reader));
            case 178 -> new FindPlayerRooms(reader.readList(BinaryReader::readString), reader.readString());
            case 190 -> new CallPart(PartRequest.read(reader));
            case 191 -> new OpenChanges(reader.readLong(), reader.readLong());
            case 192 -> new MarkArchived(reader.readLong());
            case 193 -> new GetFeed(reader.readLong(), reader.readInt(), reader.readInt(), reader.readBoolean(), true);
            case 194 -> new FindReadOnlyRooms(reader.readList(BinaryReader::readString));
            case 210 -> new CloseQuestion(reader.readString(), reader.readInt());
            case 211 -> new ListAwaitedPlayers(reader.readString(), reader.readInt());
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
                yield new CloseRoom(reader.readString(), actor);
            }
            case 247 -> {
                String actor = reader.readString();
                yield new DeleteRoom(reader.readString(), actor);
            }
            default -> throw reader.createTagError(HostRequest.class);
        };
    }
}
