package io.fairbuzz.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.ShowFixture;
import io.fairbuzz.loadtest.workload.QuestionRules;
import io.fairbuzz.protocol.host.HostJson;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ShowCheckerTest {
    record Defect(String name, Violation expectedKind, Consumer<ShowFixture> mutation) {
        @Override
        public String toString() {
            return name;
        }
    }

    private final ShowFixture fixture = new ShowFixture();

    static List<Defect> listDefects() {
        return List.of(
                new Defect(
                        "rooms are concatenated",
                        Violation.WRONG_SHOW_RANK,
                        show -> show.publishRuling(1, "a", "c", "b", "d")),
                new Defect(
                        "the last answer is missing",
                        Violation.WRONG_SHOW_RANK,
                        show -> show.publishRuling(1, "a", "b", "c")),
                new Defect(
                        "a frame has the room's rank",
                        Violation.WRONG_SHOW_RANK,
                        show -> show.getRound("c", 1).rank = 2),
                new Defect(
                        "a frame has a wrong room_rank",
                        Violation.WRONG_SHOW_RANK,
                        show -> show.getRound("c", 1).roomRank = 3),
                new Defect(
                        "the slower seat of a player counts",
                        Violation.WRONG_SHOW_RANK,
                        show -> show.addSeat("b", 0, 250_000)),
                new Defect("a room is left out", Violation.OMITTED_ROOM, show -> show.publishRuling(1, "a", "c")),
                new Defect(
                        "a frame has other counts",
                        Violation.INCONSISTENT_SHOW_RULING,
                        show -> show.getRound("a", 1).showFingerprint++),
                new Defect(
                        "a page is missing",
                        Violation.INCONSISTENT_SHOW_RULING,
                        show -> show.getQuestion(1).pages =
                                List.of(show.getQuestion(1).pages.getFirst().withRanking(List.of()))),
                new Defect(
                        "a player saw another ruling",
                        Violation.CHANGED_RULING,
                        show -> show.getRound("d", 1).rulingFingerprint++),
                new Defect(
                        "the host saw another ruling",
                        Violation.CHANGED_RULING,
                        show -> show.getQuestion(1)
                                .common
                                .reads
                                .add(new QuestionRecord.RulingRead("n1", 200, "other", 0))),
                new Defect(
                        "a question has no ruling",
                        Violation.LOST_RULING,
                        show -> show.getQuestion(2).pages = List.of()),
                new Defect(
                        "a room never opened",
                        Violation.MISSING_DELIVERY,
                        show -> show.rooms.get(1).players.forEach(player -> player.rounds.removeLast())),
                new Defect(
                        "a retry created the question",
                        Violation.REPEATED_OPENING,
                        show -> show.getQuestion(1).createdCount++),
                new Defect(
                        "a room opened a question twice",
                        Violation.REPEATED_OPENING,
                        show -> show.getRound("a", 3).promptReadAt = 1),
                new Defect(
                        "a ruling precedes the release",
                        Violation.EARLY_REVEAL,
                        show -> show.getRound("a", 1).rulingReadAt -= 30_000),
                new Defect(
                        "the host never released",
                        Violation.EARLY_REVEAL,
                        show -> show.getQuestion(2).releaseSentAt = 0),
                new Defect(
                        "the next prompt precedes the release",
                        Violation.EARLY_REVEAL,
                        show -> show.getRound("d", 2).promptReadAt = show.getQuestion(1).releaseSentAt - 1),
                new Defect(
                        "a cutoff shows a correct answer",
                        Violation.EARLY_REVEAL,
                        show -> show.getRound("d", 1).recordCutoff(600_000)),
                new Defect("a prompt precedes open_at", Violation.EARLY_REVEAL, show -> {
                    show.getQuestion(1).scheduled = true;
                    show.getQuestion(1).common.scheduledAt += 100_000;
                }),
                new Defect(
                        "a wrong answer survives",
                        Violation.WRONG_ADMISSION,
                        show -> show.getQuestion(2).extraPlayers = List.of()),
                new Defect(
                        "an extra life is ignored",
                        Violation.WRONG_ADMISSION,
                        show -> show.getQuestion(2).extraPlayers = List.of("c", "d")),
                new Defect(
                        "a disqualified player survives",
                        Violation.WRONG_ADMISSION,
                        show -> show.getQuestion(1).disqualifiedPlayers.add("b")),
                new Defect(
                        "a voided question eliminates",
                        Violation.WRONG_ADMISSION,
                        show -> show.getQuestion(1).voided = true));
    }

    @Test
    void correctHistoryPasses() {
        Findings findings = checkHistory();

        assertThat(findings.examples).isEmpty();
        assertThat(findings.rulingCount).isEqualTo(2);
    }

    @Test
    void slowerSeatOfAPlayerIsUnranked() {
        fixture.addSeat("c", 1, 450_000);
        fixture.publishRuling(1, "a", "b", "c", "d");
        fixture.publishRuling(2, "a", "b", "c");

        assertThat(checkHistory().examples).isEmpty();
    }

    @Test
    void tieAcrossRoomsIsOrderedByTheHashOfTheShow() {
        fixture.getRound("c", 1).reportedUs = 300_000;
        fixture.getRound("c", 1).acceptedUs = 300_000;
        // The SHA-256 of show:1:b starts with 8e04, and that of show:1:c with b567.
        fixture.publishRuling(1, "a", "b", "c", "d");
        assertThat(checkHistory().examples).isEmpty();

        fixture.publishRuling(1, "a", "c", "b", "d");
        assertThat(checkHistory().violations).containsKey(Violation.WRONG_SHOW_RANK);
    }

    @ParameterizedTest
    @MethodSource("listDefects")
    void defectIsDetected(Defect defect) {
        defect.mutation().accept(fixture);

        assertThat(checkHistory().violations).containsKey(defect.expectedKind());
    }

    private Findings checkHistory() {
        var rules = new QuestionRules(
                HostJson.MAPPER.createObjectNode(), ShowFixture.WINDOW_MICROS, 100_000, List.of("x"), null, Set.of());
        Findings findings = new Findings();
        ShowChecker.checkShow(fixture.show, fixture.rooms, _ -> rules, findings);
        return findings;
    }
}
