package io.fairbuzz.core.primary.command;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.RequestDescriptor;
import io.fairbuzz.core.host.RoomCommands;
import io.fairbuzz.core.host.ShowCommands;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.ShowVerdict;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes each host command about one room or show, except an opening, to the class that carries it out. */
record CommandRouter(
        ShardState state,
        RoomCommands roomCommands,
        ShowCommands showCommands,
        ShowRootDriver showRoot,
        RulingReleaser releaser) {
    /** {@code applied} is as in {@link io.fairbuzz.core.host.WriteDeduplicator.Write}. */
    void submitCommand(HostRequest request, @Nullable String writeId, boolean applied, Consumer<HostReply> reply) {
        if (isAboutPartOfShow(request)) {
            reply.accept(new HostReply.Failure(HostReply.Reason.SHOW_QUESTION));
        } else {
            runAfterDelivery(request, writeId, applied, reply);
        }
    }

    private boolean isAboutPartOfShow(HostRequest request) {
        return switch (request) {
            case HostRequest.Judge judge -> state.isPartOfShow(judge.roomId(), judge.question());
            case HostRequest.CloseQuestion close -> state.isPartOfShow(close.roomId(), close.question());
            case HostRequest.ReleaseRuling release ->
                state.isPartOfShow(release.roomId(), release.question()) && !isVoidedWithoutRanking(release);
            default -> false;
        };
    }

    /** The show's root may have lost such a question, and then cannot release it. */
    private boolean isVoidedWithoutRanking(HostRequest.ReleaseRuling release) {
        ShowVerdict verdict = state.getArchive().getShows().findVerdict(release.roomId(), release.question());
        return verdict != null && verdict.isVoidedWithoutRanking();
    }

    /** Lets a show's rooms get its verdicts before the reply, so that the host's next request finds them there, and before its deletion. */
    private void runAfterDelivery(
            HostRequest request, @Nullable String writeId, boolean applied, Consumer<HostReply> reply) {
        String roomId = RequestDescriptor.of(request).roomId();
        if (roomId == null || !RoomIds.isShow(roomId)) {
            runCommand(request, writeId, applied, reply);
        } else if (isTooEarly(request)) {
            // A delayed command would have passed its fence already, so the host repeats it.
            showRoot.awaitDelivery(roomId, () -> reply.accept(new HostReply.Failure(HostReply.Reason.UNAVAILABLE)));
        } else {
            runCommand(request, writeId, applied, result -> showRoot.awaitDelivery(roomId, () -> reply.accept(result)));
        }
    }

    private boolean isTooEarly(HostRequest request) {
        return switch (request) {
            case HostRequest.DeleteRoom delete -> showRoot.hasUndeliveredVerdict(delete.roomId());
            case HostRequest.Judge judge -> showRoot.isAboutToOpen(judge.roomId(), judge.question());
            case HostRequest.CloseQuestion close -> showRoot.isAboutToOpen(close.roomId(), close.question());
            default -> false;
        };
    }

    private void runCommand(HostRequest request, @Nullable String writeId, boolean applied, Consumer<HostReply> reply) {
        if (showCommands.submitRequest(request, writeId, applied, reply)) {
            return;
        }
        if (request instanceof HostRequest.ReleaseRuling release) {
            releaseRuling(release, reply);
        } else if (applied) {
            roomCommands.completeRequest(request, reply);
        } else {
            roomCommands.submitRequest(request, writeId, reply);
        }
    }

    private void releaseRuling(HostRequest.ReleaseRuling request, Consumer<HostReply> reply) {
        Room committed = state.findRoom(request.roomId());
        if (committed != null && request.question() <= committed.getLastRuled()) {
            releaser.releaseOnRequest(request.roomId(), request.question(), reply);
            return;
        }
        roomCommands.withQuestion(request.roomId(), request.question(), reply, room -> {
            if (isAboutPartOfShow(request)) {
                reply.accept(new HostReply.Failure(HostReply.Reason.SHOW_QUESTION));
            } else if (request.question() > room.getLastRuled()) {
                reply.accept(new HostReply.Failure(HostReply.Reason.QUESTION_OPEN));
            } else {
                releaser.releaseOnRequest(request.roomId(), request.question(), reply);
            }
        });
    }
}
