package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.WithheldRulingStore;
import java.util.Collections;
import java.util.Map;

/**
 * The questions whose rulings only hosts may learn. A question is listed from its opening to its
 * {@link LogRecord.ReleaseRuling}, which may precede or follow its ruling. Meanwhile its room neither opens another
 * question nor closes, so a room has at most one. For the shard's thread.
 */
public final class WithheldRulings {
    private final WithheldRulingStore store;
    private final Map<String, Integer> questionsByRoom;
    private long releaseCount;

    WithheldRulings(WithheldRulingStore store) {
        this.store = store;
        this.questionsByRoom = store.listQuestions();
    }

    /** Returns the number of the room's listed question, or 0. */
    public int findQuestion(String roomId) {
        return questionsByRoom.getOrDefault(roomId, 0);
    }

    public Map<String, Integer> getQuestionsByRoom() {
        return Collections.unmodifiableMap(questionsByRoom);
    }

    /** Returns how many releases this instance has applied. */
    public long getReleaseCount() {
        return releaseCount;
    }

    void addQuestion(String roomId, int question) {
        questionsByRoom.put(roomId, question);
        store.putQuestion(roomId, question);
    }

    /** Returns false, and changes nothing, unless {@code question} is listed. */
    boolean releaseQuestion(String roomId, int question) {
        boolean listed = questionsByRoom.remove(roomId, question);
        if (listed) {
            store.deleteQuestion(roomId);
            releaseCount++;
        }
        return listed;
    }
}
