package io.fairbuzz.core.host;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.ShowSlot;
import io.fairbuzz.core.log.LateWinners;
import io.fairbuzz.core.log.Participant;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.log.ShowResults;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.core.model.ShowVerdict;
import io.fairbuzz.core.show.ShowRulings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The reads of a show's root, and of its rooms on one shard. Each starts on the shard's thread. */
final class ShowQueries {
    private final ShardState state;
    private final Archive archive;
    private final ListQueries lists;

    /** Takes a room ID, and explains why a room or question is absent. For any thread. */
    private final Function<String, HostReply> explainAbsence;

    ShowQueries(ShardState state, ListQueries lists, Function<String, HostReply> explainAbsence) {
        this.state = state;
        this.archive = state.getArchive();
        this.lists = lists;
        this.explainAbsence = explainAbsence;
    }

    HostReply readShow(Room root) {
        return new HostReply.ShowState(requireNonNull(archive.getShows().findShow(root.getId())), describeRoot(root));
    }

    QueryStep listShows(HostRequest.ListShows request) {
        record Size(String showId, int roomCount, int expectedPlayerCount) {}
        return new QueryStep.ReadArchive(() -> {
            List<Size> sizes = new ArrayList<>();
            archive.getShows().scanShows(request.afterShowId(), show -> {
                if (!archive.getRooms().isDeleted(show.showId())) {
                    sizes.add(new Size(show.showId(), show.roomIds().size(), show.expectedPlayerCount()));
                }
                return sizes.size() <= request.limit();
            });
            return new QueryStep.ReadState(() -> {
                List<ListedShow> shows = new ArrayList<>();
                for (Size size : sizes.subList(0, Math.min(sizes.size(), request.limit()))) {
                    Room root = state.findRoom(size.showId());
                    if (root == null) {
                        return listShows(request);
                    }
                    shows.add(new ListedShow(describeRoot(root), size.roomCount(), size.expectedPlayerCount()));
                }
                return new QueryStep.Done(new HostReply.ShowList(shows, sizes.size() > request.limit()));
            });
        });
    }

    HostReply readQuestion(Room root, int question) {
        String showId = root.getId();
        if (question < 1 || question > state.getShowRoots().getLastQuestion(root)) {
            return explainAbsence.apply(showId);
        }
        if (question > root.getLastQuestion()) {
            return new HostReply.ShowQuestion(
                    HostReply.ShowQuestion.Phase.SCHEDULED,
                    new ListedQuestion(question, archive.findStoredBody(showId, question), null, null, false),
                    null);
        }
        if (question > root.getLastRuled()) {
            return new HostReply.ShowQuestion(
                    HostReply.ShowQuestion.Phase.OPEN, requireNonNull(lists.describeOpenQuestion(root)), null);
        }
        ListedQuestion ruled = lists.readRuledQuestion(showId, question);
        return new HostReply.ShowQuestion(
                state.findWithheldRuling(showId) == question
                        ? HostReply.ShowQuestion.Phase.WITHHELD
                        : HostReply.ShowQuestion.Phase.PUBLISHED,
                ruled,
                archive.getShows().readRuling(requireNonNull(ruled.ruling()).header()));
    }

    QueryStep readRanking(HostRequest.ReadShowRanking request) {
        return readRankedRooms(
                request.part(),
                rooms -> new HostReply.ShowEntries(rooms.stream()
                        .flatMap(room -> room.readEntries(request.offset(), request.limit()).stream())
                        .toList()));
    }

    QueryStep listLeaders(HostRequest.ListShowLeaders request) {
        Set<String> disqualified = Set.copyOf(request.disqualified());
        return readRankedRooms(
                request.part(),
                rooms -> new HostReply.ShowLeaders(ShowRulings.selectLeaders(
                        rooms.stream()
                                .flatMap(room -> room.listLeaders(disqualified, request.key()).stream())
                                .toList(),
                        request.key())));
    }

    QueryStep listAwards(HostRequest.ListShowAwards request) {
        return readRankedRooms(
                request.part(),
                rooms -> new HostReply.AwardList(rooms.stream()
                        .flatMap(room ->
                                request.question().listAwards(archive, room.getHeader(), room::getPosition).stream())
                        .toList()));
    }

    QueryStep listLateWinners(ShowPart part) {
        return new QueryStep.ReadArchive(() -> new QueryStep.Done(new HostReply.ShowLateWinners(listSeals(part).stream()
                .flatMap(header -> LateWinners.load(archive, header).listAllUnresolved().stream())
                .toList())));
    }

    /** The start of an erasure stores it before it removes the player from the roster, so one of the two reads finds an unfinished one. */
    QueryStep findPlayerRooms(HostRequest.FindPlayerRooms request) {
        String playerId = request.playerId();
        return new QueryStep.ReadArchive(() -> new QueryStep.Done(new HostReply.RoomIdList(request.roomIds().stream()
                .filter(roomId -> archive.getRoster().hasRecordOf(roomId, playerId)
                        || archive.getPlayerErasures().findErasure(roomId, playerId) != null)
                .toList())));
    }

    HostReply findReadOnlyRooms(HostRequest.FindReadOnlyRooms request) {
        return new HostReply.RoomIdList(request.roomIds().stream()
                .filter(state::mayLackRecords)
                .filter(roomId -> {
                    Room room = state.findRoom(roomId);
                    return room == null ? !archive.getRooms().isDeleted(roomId) : !room.isClosed();
                })
                .toList());
    }

    /** Prefers the room whose answer counts, then one with an answer, then one where the player had a seat. */
    QueryStep findAnswer(HostRequest.FindShowAnswer request) {
        ShowPart part = request.part();
        List<HostReply.ShowAnswer> answers = new ArrayList<>();
        for (String roomId : part.roomIds()) {
            Room room = state.findLiveRoom(roomId);
            Question open = room == null ? null : room.getOpenQuestion();
            ShowLink link = open == null ? null : open.getSettings().getShowLink();
            if (open != null
                    && link != null
                    && link.showId().equals(part.showId())
                    && link.question() == part.question()) {
                Participant participant = open.findParticipant(request.playerId());
                if (participant != null) {
                    answers.add(
                            new HostReply.ShowAnswer(roomId, open.getNumber(), participant.judged() != null, 0, false));
                }
            }
        }
        return new QueryStep.ReadArchive(() -> {
            for (RulingHeader header : listSeals(part)) {
                PlayerResult result = archive.findResult(header, request.playerId());
                if (result != null) {
                    ShowResults results = ShowResults.load(archive, header);
                    answers.add(new HostReply.ShowAnswer(
                            header.summary().roomId(),
                            header.summary().question(),
                            result.judged() != null,
                            results.getPosition(result.rank()),
                            results.isFlagged(result.rank())));
                }
            }
            HostReply loss = findLoss(part);
            if (loss != null && answers.stream().noneMatch(answer -> answer.position() > 0)) {
                return new QueryStep.Done(loss);
            }
            return new QueryStep.Done(answers.stream()
                    .max(Comparator.comparingInt(HostReply.ShowAnswer::position)
                            .thenComparing(HostReply.ShowAnswer::answered))
                    .orElse(new HostReply.ShowAnswer(null, 0, false, 0, false)));
        });
    }

    /** Returns the failure for a room whose part of the question a restore or a recovery may have lost, or null. */
    private @Nullable HostReply findLoss(ShowPart part) {
        for (String roomId : part.roomIds()) {
            ShowSlot slot = archive.getShows().findSlot(roomId, part.showId(), part.question());
            if ((slot == null || (slot.skipReason() == null && lacksResults(roomId, slot.roomQuestion())))
                    && explainAbsence.apply(roomId) instanceof HostReply.Failure failure
                    && (failure.reason() == HostReply.Reason.NOT_IN_BACKUP
                            || failure.reason() == HostReply.Reason.DATA_MAY_BE_LOST)) {
                return failure;
            }
        }
        return null;
    }

    /** A question without a ranking has a verdict, but no ranks. */
    private boolean lacksResults(String roomId, int question) {
        RulingHeader header = archive.findRuling(roomId, question);
        if (header == null) {
            return true;
        }
        ShowVerdict verdict = archive.getShows().findVerdict(roomId, question);
        return ShowResults.load(archive, header).lacksRanks()
                && (verdict == null || verdict.ruling().hasRanking());
    }

    /** Requires that the show's question has a ranking. Fails if a room lacks its part of it, as after a restore. */
    private QueryStep readRankedRooms(ShowPart part, Function<List<ShowResults>, HostReply> read) {
        return new QueryStep.ReadArchive(() -> {
            List<ShowResults> rooms = new ArrayList<>();
            for (String roomId : part.roomIds()) {
                ShowSlot slot = archive.getShows().findSlot(roomId, part.showId(), part.question());
                RulingHeader header = slot == null ? null : archive.findRuling(roomId, slot.roomQuestion());
                ShowResults results = header == null ? null : ShowResults.load(archive, header);
                if (archive.getRooms().isDeleted(roomId) || (slot != null && slot.skipReason() != null)) {
                    continue;
                }
                if (results == null || results.lacksRanks()) {
                    return new QueryStep.Done(explainAbsence.apply(roomId));
                }
                rooms.add(results);
            }
            return new QueryStep.Done(read.apply(rooms));
        });
    }

    private List<RulingHeader> listSeals(ShowPart part) {
        List<RulingHeader> headers = new ArrayList<>();
        for (String roomId : part.roomIds()) {
            ShowSlot slot = archive.getShows().findSlot(roomId, part.showId(), part.question());
            RulingHeader header = slot == null ? null : archive.findRuling(roomId, slot.roomQuestion());
            if (header != null && !archive.getRooms().isDeleted(roomId)) {
                headers.add(header);
            }
        }
        return headers;
    }

    private ListedRoom describeRoot(Room root) {
        return new ListedRoom(
                root.getId(),
                root.getMetadata().name(),
                root.isClosed(),
                root.getMetadata().createdAtEpochMillis(),
                0,
                state.getShowRoots().getLastQuestion(root),
                root.getOpenQuestion() != null);
    }
}
