package io.fairbuzz.core.host;

import io.fairbuzz.core.archive.RestorePage;
import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.archive.RosterPage;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.model.Allowlist;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
            case GetFeed feed -> new GetFeed(feed.after(), feed.limit(), millis, feed.rulingsOnly());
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
    record GetFeed(long after, int limit, int waitMillis, boolean rulingsOnly) implements HostRequest {
        public GetFeed(long after, int limit, int waitMillis) {
            this(after, limit, waitMillis, true);
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(7)
                    .writeNumber(after)
                    .writeNumber(limit)
                    .writeNumber(waitMillis)
                    .writeBoolean(rulingsOnly);
        }
    }

    /** Answered with {@link HostReply.Claimed}, which holds the first claim of {@code keyHash}. */
    record ClaimRoomId(String keyHash, RoomClaim claim) implements HostRequest {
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
            if (reveal != null) {
                return NodeProtocol.VERSION_5;
            }
            return settings.getProtocolVersion();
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

    /** Precedes {@link OpenQuestions} with a reveal time. Answered with {@link HostReply.OpeningsPrepared}. */
    record PrepareOpenings(List<QuestionId> questions, QuestionSettings settings) implements HostRequest {
        @Override
        public int getProtocolVersion() {
            return NodeProtocol.VERSION_5;
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(150).writeList(questions).writeValue(settings);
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

    /** Disqualifies {@code playerId}, or voids the question if that is null. Answered with {@link HostReply.Judged}. */
    record Judge(String roomId, int question, @Nullable String playerId, String reason) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(12)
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
    record CloseRoom(String roomId) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(15).writeString(roomId);
        }
    }

    /** Closes the room first. Answered with {@link HostReply.Created}. */
    record DeleteRoom(String roomId) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(16).writeString(roomId);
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
    record ListPlayers(String roomId, String afterPlayerId, int limit) implements HostRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(19).writeString(roomId).writeString(afterPlayerId).writeNumber(limit);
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

    /** Reads the stored values after the hex key {@code afterKey}, on the replica that holds the checkpoint. Answered with {@link HostReply.Values}. */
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
    record AnnounceMedia(List<String> roomIds, List<String> urls) implements HostRequest {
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
            case 71 -> new GetMedia(reader.readString());
            case 150 -> new PrepareOpenings(reader.readList(QuestionId::read), QuestionSettings.read(reader));
            case 151 -> new GetWithheldRulings(reader.readOptional(QuestionId::read), reader.readInt());
            case 152 -> OpenQuestions.read(reader, true).withReveal(RevealTime.read(reader));
            case 210 -> new CloseQuestion(reader.readString(), reader.readInt());
            case 211 -> new ListAwaitedPlayers(reader.readString(), reader.readInt());
            default -> throw reader.createTagError(HostRequest.class);
        };
    }
}
