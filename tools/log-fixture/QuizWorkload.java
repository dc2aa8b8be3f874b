package io.fairbuzz.core.scenario;

import io.fairbuzz.core.archive.Guest;
import io.fairbuzz.core.archive.JoinCode;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.Grading;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.Scoring;
import java.util.List;
import java.util.SplittableRandom;

/** A seeded quiz with the features of release 0.6.0, in a room, a show of rooms or a huge game. */
final class QuizWorkload {
    private static final int QUESTION_COUNT = 8;
    private static final List<String> PLAYER_IDS = List.of("ana", "ben", "cy", "di", "ed");
    private static final List<String> CHOICES = List.of("1969", "1,969", "1968", "1970", "São Paulo", "sao  PAULO");

    private final SplittableRandom random;
    private final QuizFixture quiz;
    private final boolean isShow;

    QuizWorkload(int seed) {
        random = new SplittableRandom(seed);
        quiz = new QuizFixture(QuizFixture.Kind.values()[seed % 3], PLAYER_IDS.toArray(String[]::new));
        isShow = RoomIds.isShow(quiz.id);
    }

    void runSteps() {
        submitRequest(new HostRequest.MarkArchived(0));
        for (int question = 1; question <= QUESTION_COUNT; question++) {
            playQuestion(question);
            judgeQuestion(random.nextInt(question) + 1);
            changeRoom(selectItem(quiz.show.roomIds), question);
        }
        if (isShow) {
            // A room that lacks a verdict makes the root repeat it.
            submitRequest(new HostRequest.RequestShowVerdict(quiz.id, QUESTION_COUNT, -1));
            skipClosedRoom();
        }
        submitRequest(new HostRequest.ErasePlayer(quiz.show.roomIds.getFirst(), "ana"));
        submitRequest(new HostRequest.ErasePlayer(quiz.id, "ana"));
        submitRequest(new HostRequest.CloseRoom(quiz.id).withActor("host-key"));
        submitRequest(new HostRequest.DeleteRoom(quiz.show.roomIds.getLast()).withActor("host-key"));
        quiz.shard.advanceMillis(2_000);
    }

    private void playQuestion(int question) {
        Grading grading = selectItem(List.of(Grading.values()));
        QuestionSettings settings = quiz.createSettings(grading, selectKey(grading).toArray(String[]::new))
                .withScoring(new Scoring(grading, QuizFixture.POINTS, random.nextBoolean()));
        boolean onRelease = random.nextBoolean();
        quiz.openQuestion(settings, onRelease, 0);
        int answerCount = PLAYER_IDS.size() - random.nextInt(2);
        quiz.sendAnswers(
                PLAYER_IDS.stream().limit(answerCount).map(_ -> selectItem(CHOICES)).toArray(String[]::new));
        if (random.nextInt(4) == 0) {
            quiz.shard.failOver();
        }
        if (random.nextBoolean()) {
            submitRequest(new HostRequest.CloseQuestion(quiz.id, question));
        }
        quiz.shard.advanceMillis(9_000);
        if (onRelease) {
            submitRequest(new HostRequest.ReleaseRuling(quiz.id, question));
        }
    }

    private void judgeQuestion(int question) {
        switch (random.nextInt(6)) {
            case 0 -> submitRequest(new HostRequest.Judge(quiz.id, question, null, "reason").withActor("judge-key"));
            case 1, 2 -> quiz.disqualifyPlayer(question, selectItem(PLAYER_IDS));
            case 3 ->
                quiz.regradeQuestion(
                        question, 1, new AnswerKey(Grading.TEXT, selectKey(Grading.TEXT), List.of("cy"), List.of("ana")));
            default -> {
                Grading grading = selectItem(List.of(Grading.EXACT, Grading.TEXT, Grading.NEAREST));
                quiz.regradeQuestion(question, 1, new AnswerKey(grading, selectKey(grading)));
            }
        }
    }

    private void changeRoom(String roomId, int question) {
        String code = "0AAAAAAAA";
        submitRequest(new HostRequest.SendMessage(quiz.show.roomIds, Integer.toString(random.nextInt(3))));
        submitRequest(new HostRequest.MarkArchived(question));
        if (RoomIds.isVisible(roomId)) {
            submitRequest(new HostRequest.SetJoinCode(
                    roomId, random.nextInt(4) == 0 ? null : new JoinCode(code, random.nextInt(4) == 0, 3, "")));
            String name = "guest" + random.nextInt(5);
            submitRequest(new HostRequest.AddGuest(roomId, code, new Guest(name, List.of(name), "0" + question)));
            if (random.nextInt(4) == 0) {
                submitRequest(new HostRequest.ErasePlayer(roomId, name));
            }
        }
    }

    /** Also cancels a scheduled question, and admits only the survivors of the previous one. */
    private void skipClosedRoom() {
        int question = QUESTION_COUNT + 1;
        quiz.show.scheduleQuestion(ShowFixture.createSettings(question, false, Long.MAX_VALUE / 2_000, 0));
        submitRequest(new HostRequest.CancelShowQuestion(quiz.id, question));
        submitRequest(new HostRequest.CloseRoom(quiz.show.roomIds.getLast()));
        quiz.show.scheduleQuestion(ShowFixture.createSettings(question, false, 0, QUESTION_COUNT));
        quiz.shard.advanceMillis(9_000);
    }

    private List<String> selectKey(Grading grading) {
        return switch (grading) {
            case HOST -> List.of();
            case NEAREST -> List.of(selectItem(CHOICES.subList(0, 4)));
            case EXACT, TEXT -> List.of(selectItem(CHOICES));
        };
    }

    private void submitRequest(HostRequest request) {
        quiz.show.submitRequest(request);
        quiz.shard.advanceMillis(200);
    }

    private <T> T selectItem(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
