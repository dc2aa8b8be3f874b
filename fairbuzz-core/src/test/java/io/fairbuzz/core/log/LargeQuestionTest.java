package io.fairbuzz.core.log;

import static io.fairbuzz.core.log.ShardStateTest.ROOM;
import static io.fairbuzz.core.log.ShardStateTest.createAnswer;
import static io.fairbuzz.core.log.ShardStateTest.openQuestion;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.codec.BinaryReader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeQuestionTest {
    private static final int PLAYER_COUNT = 2 * AnswerBuffer.MAX_OBJECT_COUNT + 100;

    @Test
    void encodedParticipantsEqualTheBoundOnes() {
        Question question = openQuestion(PLAYER_COUNT).findOpenQuestion(ROOM, 1);
        List<Participant> expected = new ArrayList<>();
        for (int index = PLAYER_COUNT; index >= 0; index--) {
            var answer = (LogRecord.BindAnswer) createAnswer(index, index % 90, index % 3 == 0 ? null : "é" + index);
            boolean seated = index < PLAYER_COUNT;
            question.bindAnswer(answer.playerId(), answer.judged());
            expected.add(new Participant(
                    answer.playerId(), seated, seated ? index : 0, seated, false, false, answer.judged()));
        }

        for (Question copy : List.of(
                question,
                question.fork(),
                Question.read(new BinaryReader(question.copy().encode())))) {
            assertThat(expected.stream().map(participant -> copy.findParticipant(participant.playerId())))
                    .isEqualTo(expected);
            assertThat(copy.getUndecidedCount()).isZero();
        }
    }

    @Test
    void playersWithEqualHashCodesGetTheirOwnSlots() {
        List<Seat> seats = IntStream.range(1024, 2048)
                .mapToObj(
                        bits -> Integer.toBinaryString(bits).replace("0", "Aa").replace("1", "BB"))
                .map(playerId -> new Seat(playerId, 1, 0, List.of(), false, false, false, false))
                .toList();
        var slots = new PlayerSlots(seats.subList(0, 1023));
        IntStream.range(0, 1023).forEach(slots::addSeat);

        assertThat(slots.findSlot(seats.getLast().playerId())).isEqualTo(-1);
        assertThat(slots.addPlayer(seats.getLast().playerId())).isEqualTo(1023);
        assertThat(seats.stream().map(seat -> slots.findSlot(seat.playerId())))
                .isEqualTo(IntStream.range(0, 1024).boxed().toList());
    }

    @Test
    void cappedSeatCountIgnoresMostSeatsOfALargeRoom() {
        ShardState state = openQuestion(PLAYER_COUNT);
        assertThat(state.getCappedSeatCount()).isEqualTo(500);

        IntStream.range(20, PLAYER_COUNT)
                .forEach(index -> state.applyRecord(new LogRecord.UnseatPlayer(ROOM, "p" + index)));
        assertThat(state.getCappedSeatCount()).isEqualTo(20);
    }
}
