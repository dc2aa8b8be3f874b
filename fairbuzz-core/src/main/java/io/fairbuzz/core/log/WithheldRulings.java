package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RestoreProgress;
import io.fairbuzz.core.archive.WithheldRulingStore;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.Withholding;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The questions whose rulings only hosts may learn. A question is listed from its opening to its release. A release after
 * the answer window may precede or follow the ruling, and any other follows it. Meanwhile its room neither opens another
 * question nor closes, so a room has at most one. For the shard's thread.
 */
public final class WithheldRulings {
    private final WithheldRulingStore store;
    private final Archive archive;
    private final Map<String, Integer> questionsByRoom = new LinkedHashMap<>();

    /** Has the listed questions that the host or a show releases. */
    private final Map<String, Withholding> awaitedReleasesByRoom = new HashMap<>();

    private long changeCount;

    WithheldRulings(Archive archive) {
        this.store = archive.getWithheldRulings();
        this.archive = archive;
        loadQuestions();
    }

    /** Does nothing during an import, in which a listed question precedes the body that says who releases it. */
    void loadQuestions() {
        RestoreProgress restore = archive.getRestore().findProgress();
        if (restore != null && restore.phase() == RestoreProgress.Phase.IMPORTING) {
            return;
        }
        questionsByRoom.putAll(store.listQuestions());
        questionsByRoom.forEach((roomId, question) -> {
            QuestionSettings settings = archive.findStoredBody(roomId, question);
            if (settings != null && settings.awaitsRelease()) {
                awaitedReleasesByRoom.put(roomId, requireNonNull(settings.withholding()));
            }
        });
    }

    /** Returns the number of the room's listed question, or 0. */
    public int findQuestion(String roomId) {
        return questionsByRoom.getOrDefault(roomId, 0);
    }

    /** Returns whether {@code question} is listed, and the host or a show releases it. The feed then lacks its events. */
    public boolean awaitsRelease(String roomId, int question) {
        return awaitedReleasesByRoom.containsKey(roomId) && findQuestion(roomId) == question;
    }

    /** Returns whether the room has a listed question that the end of its answer window releases. */
    public boolean awaitsWindow(String roomId) {
        return findQuestion(roomId) > 0 && !awaitedReleasesByRoom.containsKey(roomId);
    }

    /** Returns whether the room has a listed question whose release needs a request of the host. */
    public boolean awaitsHost(String roomId) {
        Withholding withholding = awaitedReleasesByRoom.get(roomId);
        return withholding != null
                && (withholding.show() == null || withholding.show().onRelease());
    }

    public boolean belongsToShow(String roomId) {
        Withholding withholding = awaitedReleasesByRoom.get(roomId);
        return withholding != null && withholding.show() != null;
    }

    public Map<String, Integer> getQuestionsByRoom() {
        return Collections.unmodifiableMap(questionsByRoom);
    }

    /** Returns how many releases, and rulings without a feed event, this instance has applied. */
    public long getChangeCount() {
        return changeCount;
    }

    void addQuestion(String roomId, int question, Withholding withholding) {
        questionsByRoom.put(roomId, question);
        store.putQuestion(roomId, question, withholding.untilRelease());
        if (withholding.untilRelease()) {
            awaitedReleasesByRoom.put(roomId, withholding);
        }
    }

    void countDeferredEvent() {
        changeCount++;
    }

    /** Returns false, and changes nothing, unless {@code question} is listed. */
    boolean releaseQuestion(String roomId, int question) {
        boolean listed = questionsByRoom.remove(roomId, question);
        if (listed) {
            store.deleteQuestion(roomId, awaitedReleasesByRoom.remove(roomId) != null);
            changeCount++;
        }
        return listed;
    }
}
