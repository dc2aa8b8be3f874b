package io.fairbuzz.core.host;

import static io.fairbuzz.core.log.LogRecord.IdentifiedWrite.wrapRecord;

import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A primary's part in join codes. Each reply is derived from the state after a commit. */
record JoinCommands(
        ShardState state,
        PrimaryControl primary,
        BiFunction<String, LogRecord, LogRecord> omitIfDeleted,
        Function<String, HostReply> explainRoomRejection) {
    void setCode(HostRequest.SetJoinCode request, @Nullable String writeId, Consumer<HostReply> reply) {
        String roomId = request.roomId();
        primary.commitRecord(
                omitIfDeleted.apply(roomId, wrapRecord(writeId, new LogRecord.SetJoinCode(roomId, request.code()))),
                effective -> reply.accept(effective ? describeCode(request) : explainRejection(roomId)));
    }

    /** Returns the reply to a {@code request} that has taken effect. */
    HostReply describeCode(HostRequest.SetJoinCode request) {
        if (state.findRoom(request.roomId()) == null) {
            return explainRoomRejection.apply(request.roomId());
        }
        return request.code() == null
                ? new HostReply.Created(false)
                : new JoinQueries(state).readCode(request.roomId());
    }

    void addGuest(HostRequest.AddGuest request, Consumer<HostReply> reply) {
        LogRecord record = new LogRecord.AddGuest(request.roomId(), request.code(), request.guest());
        primary.commitRecord(omitIfDeleted.apply(request.roomId(), record), _ -> {
            HostReply result = new JoinQueries(state)
                    .findAdmission(request.code(), request.guest().deviceHash());
            reply.accept(
                    result instanceof HostReply.Admission admission && admission.playerId() == null
                            ? new HostReply.Failure(HostReply.Reason.NAME_TAKEN)
                            : result);
        });
    }

    /** A playable room refuses only the code of another room. A retry draws a new one. */
    private HostReply explainRejection(String roomId) {
        Room room = state.findRoom(roomId);
        return room != null && state.isPlayable(room)
                ? new HostReply.Failure(HostReply.Reason.UNAVAILABLE)
                : explainRoomRejection.apply(roomId);
    }
}
