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

    /** The seats at the opening, until {@link #indexSeats} has made all of them participants. */
    private List<Seat> openingSeats;

    private Set<String> excludedPlayers = Set.of();
    private int indexedSeatCount;
    private int undecidedCount;
    private long cutoffMicros;

    private Question(
            int number,
            QuestionSettings settings,
            Collection<Participant> initialParticipants,
            List<Seat> openingSeats) {
        this.openingSeats = openingSeats;
        this.number = number;
        this.settings = settings;
        this.correctChoices = settings.correctChoices() == null ? null : new HashSet<>(settings.correctChoices());
        this.unanswered = LinkedHashMap.newLinkedHashMap(initialParticipants.size() + openingSeats.size());
        this.cutoffMicros = settings.answerWindowMicros();
        initialParticipants.forEach(this::putParticipant);
    }

    public static Question open(int number, QuestionSettings settings, Collection<Seat> seats) {
        return new Question(number, settings, List.of(), new ArrayList<>(seats));
    }

    public Question copy() {
        return indexedSeatCount == 0 && !openingSeats.isEmpty()
                ? new Question(number, settings, List.of(), openingSeats)
                : new Question(number, settings, listParticipants(), List.of());
    }

    /**
     * Makes up to {@code maxSeatCount} further seats participants, and returns whether none remains. A primary opens a
     * large room in such steps; any access to a participant runs the remaining ones.
     */
    public boolean indexSeats(int maxSeatCount) {
        if (openingSeats.isEmpty()) {
            return true;
        }
        if (indexedSeatCount == 0) {
            excludedPlayers = new HashSet<>(settings.excludedPlayers());
        }
        for (int count = 0; count < maxSeatCount && indexedSeatCount < openingSeats.size(); count++) {
            Seat seat = openingSeats.get(indexedSeatCount++);
            putParticipant(new Participant(
                    seat.playerId(),
                    true,
                    seat.sessionHash(),
                    !excludedPlayers.contains(seat.playerId()),
                    false,
                    false,
                    null));
        }
        if (indexedSeatCount == openingSeats.size()) {
            openingSeats = List.of();
            excludedPlayers = Set.of();
        }
        return openingSeats.isEmpty();
    }

    /** Returns false, and changes nothing, if an answer of the player is already bound. */
    public boolean bindAnswer(String playerId, JudgedAnswer judged) {
        Participant participant = findParticipant(playerId);
        if (participant != null && participant.judged() != null) {
            return false;
        }
        putParticipant(
                participant == null
                        ? new Participant(playerId, false, 0, false, false, false, judged)
                        : participant.withAnswer(judged));
        return true;
    }

    /** Returns false, and changes nothing, unless the player is undecided. */
    public boolean bindPass(String playerId) {
        Participant participant = getUnanswered().get(playerId);
        if (participant == null || !participant.isUndecided()) {
            return false;
        }
        putParticipant(participant.withPass());
        return true;
    }

    /** Returns whether the player is undecided and the value has changed. */
    public boolean setPromptWithheld(String playerId, boolean withheld) {
        Participant participant = getUnanswered().get(playerId);
        if (participant == null || !participant.isUndecided() || participant.promptWithheld() == withheld) {
            return false;
        }
        putParticipant(participant.withPromptWithheld(withheld));
        return true;
    }

    public boolean isUndecided(String playerId) {
        Participant participant = getUnanswered().get(playerId);
        return participant != null && participant.isUndecided();
    }

    /** Returns whether the choice is correct, or null if the question has no correct choices. */
    @Nullable
    Boolean checkChoice(Answer answer) {
        return correctChoices == null ? null : Boolean.valueOf(correctChoices.contains(answer.choice()));
    }

    public @Nullable Participant findParticipant(String playerId) {
        Participant participant = getUnanswered().get(playerId);
        int index = participant == null ? answered.findIndex(playerId) : -1;
        return index < 0 ? participant : answered.readParticipant(index);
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
        indexSeats(Integer.MAX_VALUE);
        return undecidedCount;
    }

    public long getCutoffMicros() {
        return cutoffMicros;
    }

    AnswerBuffer getAnswers() {
        return answered;
    }

    List<Participant> listUnanswered() {
        return List.copyOf(getUnanswered().values());
    }

    private Map<String, Participant> getUnanswered() {
        indexSeats(Integer.MAX_VALUE);
        return unanswered;
    }

    private List<Participant> listParticipants() {
        List<Participant> participants = new ArrayList<>();
        for (int index = 0; index < answered.getCount(); index++) {
            participants.add(answered.readParticipant(index));
        }
        participants.addAll(getUnanswered().values());
        return participants;
    }

    static Question read(BinaryReader reader) {
        return new Question(
                reader.readInt(), QuestionSettings.read(reader), reader.readList(Participant::read), List.of());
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
        Boolean correct = checkChoice(judged.answer());
        answered.addParticipant(participant, judged, correct);
        QuestionSettings.CloseAfter closeAfter = settings.closeAfter();
        if (closeAfter != null && judged.refusal() == null && !Boolean.FALSE.equals(correct)) {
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
