package io.fairbuzz.core.primary.command;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.primary.age.QuestionAges;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.primary.room.PrimaryRoom;
import io.fairbuzz.core.primary.room.RoomTable;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Releases each withheld ruling once the answer window has passed since its room's opening, and tells a bulk opening
 * how soon that can be. See journal/decisions/withheld-rulings.md.
 */
final class RulingReleaser {
    private final ShardState state;
    private final RoomTable rooms;
    private final CommitPipeline pipeline;
    private final ServiceClock clock;
    private final TimerQueue timers;
    private final QuestionAges ages;
    private final ReplicaEnvironment environment;

    RulingReleaser(
            ShardState state,
            RoomTable rooms,
            CommitPipeline pipeline,
            ServiceClock clock,
            TimerQueue timers,
            QuestionAges ages,
            ReplicaEnvironment environment) {
        this.state = state;
        this.rooms = rooms;
        this.pipeline = pipeline;
        this.clock = clock;
        this.timers = timers;
        this.ages = ages;
        this.environment = environment;
    }

    /** Takes over from an earlier primary. A question of unknown age is withheld for a whole window from now. */
    void resumeReleases() {
        long now = clock.readClock();
        state.getWithheldRulings().getQuestionsByRoom().forEach((roomId, question) -> {
            QuestionSettings settings = state.getArchive().findStoredBody(roomId, question);
            if (settings != null && settings.awaitsRelease()) {
                return;
            }
            long windowMicros = settings == null ? 0 : settings.answerWindowMicros();
            scheduleRelease(roomId, question, ages.getUnreleasedAge(roomId, now).openedLatest() + windowMicros);
        });
    }

    void scheduleRelease(String roomId, int question, long releaseAt) {
        timers.createTimer(() -> proposeRelease(roomId, question)).scheduleNoLaterThan(releaseAt);
    }

    /**
     * Returns null unless {@code command} must wait for a release. The next prompt can reveal the correct choices through
     * its list of allowed players, and a close would end the connections before they have the ruling. A command does not wait
     * for the host's own release, but is refused.
     */
    HostReply.@Nullable WithheldRulings findBlockingRulings(HostRequest command) {
        if (state.getWithheldRulings().getQuestionsByRoom().isEmpty()) {
            return null;
        }
        List<QuestionId> targets = switch (command) {
            case HostRequest.OpenQuestion open -> List.of(new QuestionId(open.roomId(), open.question()));
            case HostRequest.OpenQuestions open -> open.questions();
            case HostRequest.PrepareOpenings prepare -> prepare.questions();
            case HostRequest.CloseRoom close -> List.of(createNextQuestionId(close.roomId()));
            case HostRequest.DeleteRoom delete -> List.of(createNextQuestionId(delete.roomId()));
            default -> List.of();
        };
        List<QuestionId> blocking = targets.stream()
                .filter(target -> target.question() > 1)
                .map(target -> new QuestionId(target.roomId(), target.question() - 1))
                .filter(previous -> state.findWithheldRuling(previous.roomId()) == previous.question())
                .filter(previous -> !state.awaitsHostRelease(previous.roomId()))
                .toList();
        return blocking.isEmpty() ? null : new HostReply.WithheldRulings(blocking);
    }

    /** Releases a ruling that awaits the host, and waits for one that its answer window releases. Requires that it exists. */
    void releaseOnRequest(String roomId, int question, Consumer<HostReply> reply) {
        if (state.getWithheldRulings().awaitsRelease(roomId, question)) {
            pipeline.proposeRecord(new LogRecord.ReleaseRuling(roomId, question), effective -> {
                PrimaryRoom room = rooms.findRoom(roomId);
                if (effective && room != null) {
                    room.releaseRuling(question);
                }
                reply.accept(new HostReply.Created(!effective));
            });
            pipeline.requestOpeningCommit();
        } else if (state.findWithheldRuling(roomId) == question) {
            reply.accept(new HostReply.WithheldRulings(List.of(new QuestionId(roomId, question))));
        } else {
            reply.accept(new HostReply.Created(true));
        }
    }

    /** Needs no commit: a room that this primary has not seen open has its whole window ahead. */
    HostReply prepareOpenings(HostRequest.PrepareOpenings request) {
        long now = clock.readClock();
        long revealAt = now + request.settings().answerWindowMicros();
        for (QuestionId id : request.questions()) {
            revealAt = Math.min(revealAt, findEarliestReveal(id, request.settings(), now));
        }
        return new HostReply.OpeningsPrepared(environment.getClockId(), now, revealAt - now);
    }

    /** Returns {@link Long#MAX_VALUE} unless {@code id} was opened with the prompt and the correct choices of {@code asked}. */
    private long findEarliestReveal(QuestionId id, QuestionSettings asked, long now) {
        Room room = state.findRoom(id.roomId());
        if (room == null) {
            // A deleted room has no prompts to compare, so each question up to its last withheld one counts as
            // revealed.
            return id.question() <= state.getArchive().getRooms().findLastRevealedQuestion(id.roomId())
                    ? now
                    : Long.MAX_VALUE;
        }
        QuestionSettings opened = findSettings(room, id);
        if (opened == null
                || !opened.promptJson().equals(asked.promptJson())
                || !Objects.equals(opened.correctChoices(), asked.correctChoices())) {
            return Long.MAX_VALUE;
        }
        Long proposedEarliest = ages.getUnreleasedAge(id.roomId(), now).openedEarliest();
        return opened.withholding() == null
                        || proposedEarliest == null
                        || state.getWithheldRulings().findQuestion(id.roomId()) != id.question()
                ? now
                : proposedEarliest + opened.withholding().secretMicros();
    }

    private @Nullable QuestionSettings findSettings(Room room, QuestionId id) {
        if (id.question() > room.getLastQuestion()) {
            return null;
        }
        Question open = room.findOpenQuestion(id.question());
        return open == null ? state.getArchive().findStoredBody(id.roomId(), id.question()) : open.getSettings();
    }

    private QuestionId createNextQuestionId(String roomId) {
        return new QuestionId(roomId, state.findWithheldRuling(roomId) + 1);
    }

    private void proposeRelease(String roomId, int question) {
        pipeline.proposeRecord(new LogRecord.ReleaseRuling(roomId, question), effective -> {
            if (effective && state.findOpenQuestion(roomId, question) == null) {
                publishRuling(roomId, question);
            }
        });
        pipeline.requestOpeningCommit();
    }

    private void publishRuling(String roomId, int question) {
        PrimaryRoom room = rooms.findRoom(roomId);
        if (room != null) {
            room.releaseRuling(question);
        }
        // An earlier count would have shown a read-only key that the late answer was correct.
        state.getArchive().getLateWinners().listWinners(roomId, question).forEach(_ -> environment.observeLateWinner());
    }
}
