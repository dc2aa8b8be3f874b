package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.QuestionSettings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An open question: who may answer, the bound answers and passes, and the cutoff that follows from them. */
public final class Question implements Encodable {
    private final int number;
    private final QuestionSettings settings;
    private final @Nullable Set<String> correctChoices;
    private final Map<String, Participant> unanswered;
    private final AnswerBuffer answered = new AnswerBuffer();

    /** In buzzer mode, the fastest qualifying reactions, slowest first. */
    private final PriorityQueue<Long> fastestReactions = new PriorityQueue<>(Comparator.reverseOrder());

    private int undecidedCount;
    private long cutoffMicros;

    private Question(int number, QuestionSettings settings, Collection<Participant> initialParticipants) {
        this.number = number;
        this.settings = settings;
        this.correctChoices = settings.correctChoices() == null ? null : new HashSet<>(settings.correctChoices());
        this.unanswered = LinkedHashMap.newLinkedHashMap(initialParticipants.size());
        this.cutoffMicros = settings.answerWindowMicros();
        initialParticipants.forEach(this::putParticipant);
    }

    public static Question open(int number, QuestionSettings settings, Collection<Seat> seats) {
        Set<String> excluded = new HashSet<>(settings.excludedPlayers());
        List<Participant> participants = new ArrayList<>(seats.size());
        for (Seat seat : seats) {
            participants.add(new Participant(
                    seat.playerId(), true, seat.sessionHash(), !excluded.contains(seat.playerId()), false, null));
        }
        return new Question(number, settings, participants);
    }

    public Question copy() {
        return new Question(number, settings, listParticipants());
    }

    /** Returns false, and changes nothing, if an answer of the player is already bound. */
    public boolean bindAnswer(String playerId, JudgedAnswer judged) {
        Participant participant = findParticipant(playerId);
        if (participant != null && participant.judged() != null) {
            return false;
        }
        putParticipant(
                participant == null
                        ? new Participant(playerId, false, 0, false, false, judged)
                        : participant.withAnswer(judged));
        return true;
    }

    /** Returns false, and changes nothing, unless the player is undecided. */
    public boolean bindPass(String playerId) {
        Participant participant = unanswered.get(playerId);
        if (participant == null || !participant.isUndecided()) {
            return false;
        }
        putParticipant(participant.withPass());
        return true;
    }

    public boolean isUndecided(String playerId) {
        Participant participant = unanswered.get(playerId);
        return participant != null && participant.isUndecided();
    }

    /** Returns whether an accepted {@code answer} may win and lower the cutoff. */
    public boolean isQualifying(Answer answer) {
        return correctChoices == null || correctChoices.contains(answer.choice());
    }

    public @Nullable Participant findParticipant(String playerId) {
        Participant participant = unanswered.get(playerId);
        return participant != null ? participant : answered.findParticipant(playerId);
    }

    public int getNumber() {
        return number;
    }

    public QuestionSettings getSettings() {
        return settings;
    }

    /** Returns the number of bound answers, refused ones included. */
    public int getAnswerCount() {
        return answered.getCount();
    }

    public int getUndecidedCount() {
        return undecidedCount;
    }

    public long getCutoffMicros() {
        return cutoffMicros;
    }

    /** Returns a new list that starts with the accepted answers, by reaction time. */
    List<Participant> listParticipants() {
        List<Participant> participants = answered.listByReactionTime();
        participants.addAll(unanswered.values());
        return participants;
    }

    static Question read(BinaryReader reader) {
        return new Question(reader.readInt(), QuestionSettings.read(reader), reader.readList(Participant::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(number).writeValue(settings).writeList(listParticipants());
    }

    /** Requires that the replaced participant, if any, has no answer. */
    private void putParticipant(Participant participant) {
        JudgedAnswer judged = participant.judged();
        Participant replaced = judged == null
                ? unanswered.put(participant.playerId(), participant)
                : unanswered.remove(participant.playerId());
        undecidedCount += (participant.isUndecided() ? 1 : 0) - (replaced != null && replaced.isUndecided() ? 1 : 0);
        if (judged == null) {
            return;
        }
        answered.addParticipant(participant, judged);
        QuestionSettings.CloseAfter closeAfter = settings.closeAfter();
        if (closeAfter != null && judged.refusal() == null && isQualifying(judged.answer())) {
            fastestReactions.add(judged.answer().reactionMicros());
            if (fastestReactions.size() > closeAfter.answerCount()) {
                fastestReactions.remove();
            }
            if (fastestReactions.size() == closeAfter.answerCount()) {
                cutoffMicros = Math.min(cutoffMicros, fastestReactions.element() + closeAfter.trailingMicros());
            }
        }
    }
}
