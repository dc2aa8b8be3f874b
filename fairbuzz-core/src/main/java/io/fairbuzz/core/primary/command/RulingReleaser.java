package io.fairbuzz.core.primary.command;

import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.codec.NodeProtocol;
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
import io.fairbuzz.core.timing.HeadStart;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Releases each withheld ruling once the answer window has passed since its room's opening, and tells a bulk opening
 * how soon that can be. See journal/decisions/withheld-rulings.md.
 */
final class RulingReleaser {
    private static final long MAP_POLL_INTERVAL_MICROS = 100_000;

    private final ShardState state;
    private final RoomTable rooms;
    private final CommitPipeline pipeline;
    private final ServiceClock clock;
    private final TimerQueue timers;
    private final QuestionAges ages;
    private final ReplicaEnvironment environment;
    private final long takeoverAt;

    /** The rooms of bulk openings whose release the host has requested before the end of the answer window. */
    private final Set<String> deferredRoomIds = new HashSet<>();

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
        this.takeoverAt = clock.readClock();
    }

    /** Takes over from an earlier primary. A question of unknown age is withheld for a whole window from now. */
    void resumeReleases() {
        state.getWithheldRulings().getQuestionsByRoom().forEach((roomId, question) -> {
            QuestionSettings settings = state.getArchive().findStoredBody(roomId, question);
            if (settings != null && settings.awaitsRelease()) {
                return;
            }
            scheduleRelease(roomId, question, findWindowEnd(roomId, settings));
        });
    }

    private long findWindowEnd(String roomId, @Nullable QuestionSettings settings) {
        return ages.getUnreleasedAge(roomId, takeoverAt).openedLatest()
                + (settings == null ? 0 : settings.answerWindowMicros());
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
        return findBlockingRulings(
                switch (command) {
                    case HostRequest.OpenQuestion open -> List.of(new QuestionId(open.roomId(), open.question()));
                    case HostRequest.OpenQuestions open -> open.questions();
                    case HostRequest.CloseRoom close -> List.of(createNextQuestionId(close.roomId()));
                    case HostRequest.DeleteRoom delete -> List.of(createNextQuestionId(delete.roomId()));
                    default -> List.of();
                });
    }

    private HostReply.@Nullable WithheldRulings findBlockingRulings(List<QuestionId> targets) {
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
        if (state.getWithheldRulings().awaitsRelease(roomId, question) && !deferRelease(roomId, question)) {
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

    /**
     * No room knows whether another room of its bulk opening is still open, and each relies on the answer window. So an earlier
     * release is scheduled for the window's end. Returns whether it is.
     */
    private boolean deferRelease(String roomId, int question) {
        QuestionSettings settings = state.getArchive().findStoredBody(roomId, question);
        long releaseAt = findWindowEnd(roomId, settings);
        if (settings == null || settings.findSecretMicros() == null || clock.readClock() >= releaseAt) {
            return false;
        }
        if (deferredRoomIds.add(roomId)) {
            timers.createTimer(() -> {
                        deferredRoomIds.remove(roomId);
                        proposeRelease(roomId, question);
                    })
                    .scheduleNoLaterThan(releaseAt);
        }
        return true;
    }

    /**
     * Returns null unless {@code command} is an opening whose reveal time is on an earlier primary's clock. The reply has a
     * reading of this clock, with which the API node repeats the opening. It vouches for no secret.
     */
    HostReply.@Nullable OpeningsPrepared refuseForeignClock(HostRequest command) {
        return command instanceof HostRequest.OpenQuestions open
                        && open.reveal() != null
                        && open.reveal().clockId() != environment.getClockId()
                        && environment.getProtocolVersion() >= NodeProtocol.VERSION_6
                ? new HostReply.OpeningsPrepared(environment.getClockId(), clock.readClock(), 0)
                : null;
    }

    /** The commit proves that no later primary had opened a room when {@code request} arrived. Either reply depends on that. */
    void prepareOpenings(HostRequest.PrepareOpenings request, Consumer<HostReply> reply) {
        long arrivedAt = clock.readClock();
        pipeline.proposeRecord(new LogRecord.ConfirmLeadership(), _ -> {
            HostReply blocking = findBlockingRulings(request.questions());
            reply.accept(blocking == null ? describeOpenings(request, arrivedAt) : blocking);
        });
        pipeline.expediteCommit();
    }

    private HostReply describeOpenings(HostRequest.PrepareOpenings request, long arrivedAt) {
        Set<QuestionId> linked = Set.copyOf(request.linkedQuestions());
        long revealAt = arrivedAt + request.settings().answerWindowMicros();
        for (QuestionId id : request.questions()) {
            revealAt = Math.min(revealAt, findEarliestReveal(id, request.settings(), linked.contains(id), arrivedAt));
        }
        return new HostReply.OpeningsPrepared(
                environment.getClockId(),
                clock.readClock(),
                revealAt - arrivedAt,
                request.linkedQuestions().stream()
                        .filter(id -> isReady(id, request.settings()))
                        .toList());
    }

    /** Returns whether {@code id} is opened as a part of the opening of {@code asked}, or can open now. */
    private boolean isReady(QuestionId id, QuestionSettings asked) {
        Room room = state.findRoom(id.roomId());
        if (room == null) {
            return false;
        }
        return id.question() <= room.getLastQuestion()
                ? belongsToOpening(findSettings(room, id), asked, true)
                : id.question() == room.getLastRuled() + 1
                        && state.isPlayable(room)
                        && state.getWithheldRulings().findQuestion(id.roomId()) == 0;
    }

    /**
     * Returns the first prompt of the bulk opening that opened {@code id}, plus the shorter of the two answer windows. Returns
     * {@code arrivedAt} if that is unknown, and {@link Long#MAX_VALUE} unless {@code id} was opened with the question {@code asked}.
     */
    private long findEarliestReveal(QuestionId id, QuestionSettings asked, boolean linked, long arrivedAt) {
        Room room = state.findRoom(id.roomId());
        if (room == null) {
            // A deleted room has no prompts to compare, so each question up to its last withheld one counts as
            // revealed.
            return id.question() <= state.getArchive().getRooms().findLastRevealedQuestion(id.roomId())
                    ? arrivedAt
                    : Long.MAX_VALUE;
        }
        if (id.question() > room.getLastQuestion()) {
            return Long.MAX_VALUE;
        }
        QuestionSettings opened = findSettings(room, id);
        if (!belongsToOpening(opened, asked, linked)) {
            return Long.MAX_VALUE;
        }
        Long proposedEarliest = ages.findLastOpeningTime(id.roomId(), room.getOpenQuestion() == null, arrivedAt);
        Long secretMicros = opened == null ? null : opened.findSecretMicros();
        // An opening that withholds nothing needs only the first prompt.
        int knownQuestion = asked.unwithheldSecretMicros() != null
                ? room.getLastQuestion()
                : state.getWithheldRulings().findQuestion(id.roomId());
        if (opened == null
                || secretMicros == null
                || secretMicros == 0
                || proposedEarliest == null
                || knownQuestion != id.question()) {
            return arrivedAt;
        }
        return proposedEarliest
                - HeadStart.computeMicros(opened.answerWindowMicros(), secretMicros)
                + Math.min(opened.answerWindowMicros(), asked.answerWindowMicros());
    }

    /** A link covers any body of a bulk opening, but not a question that the room has asked alone under the same number. */
    private static boolean belongsToOpening(@Nullable QuestionSettings opened, QuestionSettings asked, boolean linked) {
        return opened == null
                ? linked
                : (linked && opened.findSecretMicros() != null) || mayBeSameQuestion(opened, asked);
    }

    /** Includes every retry. Its prompt may be formatted differently, and the hash that shows this also covers a room's allowlist. */
    private static boolean mayBeSameQuestion(QuestionSettings opened, QuestionSettings asked) {
        return collectCorrectChoices(opened).equals(collectCorrectChoices(asked))
                && (opened.allowedPlayers() != null
                        || opened.bodyHash().equals(asked.bodyHash())
                        || opened.promptJson().equals(asked.promptJson()));
    }

    private static Set<String> collectCorrectChoices(QuestionSettings settings) {
        return Set.copyOf(Objects.requireNonNullElse(settings.correctChoices(), List.of()));
    }

    private @Nullable QuestionSettings findSettings(Room room, QuestionId id) {
        Question open = room.findOpenQuestion(id.question());
        return open == null ? state.getArchive().findStoredBody(id.roomId(), id.question()) : open.getSettings();
    }

    private QuestionId createNextQuestionId(String roomId) {
        return new QuestionId(roomId, state.findWithheldRuling(roomId) + 1);
    }

    private void proposeRelease(String roomId, int question) {
        if (environment.getProtocolVersion() < NodeProtocol.VERSION_5) {
            // This node's cluster map is older than the opening.
            scheduleRelease(roomId, question, clock.readClock() + MAP_POLL_INTERVAL_MICROS);
            return;
        }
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
        // An earlier count would have shown a read-only key that the late answer was correct. From protocol version 6,
        // the release appends the feed events, which are counted.
        RulingHeader header = state.getArchive().findRuling(roomId, question);
        if (header != null && !header.evidence().sinceVersion6()) {
            state.getArchive()
                    .getLateWinners()
                    .listWinners(roomId, question)
                    .forEach(_ -> environment.observeLateWinner());
        }
    }
}
