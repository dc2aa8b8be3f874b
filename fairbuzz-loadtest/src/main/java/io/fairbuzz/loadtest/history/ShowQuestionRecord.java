package io.fairbuzz.loadtest.history;

import io.fairbuzz.protocol.show.ShowRuling;
import java.util.ArrayList;
import java.util.List;

/** What the host sent and read for one question of a show. */
public final class ShowQuestionRecord {
    /** The fields that a room's question has too. The checker derives its {@code ruling} from {@link #pages}. */
    public QuestionRecord common = new QuestionRecord();

    /** Whether the host sent the question ahead, with {@code open_at} = {@code common.scheduledAt}. */
    public boolean scheduled;

    /** How many attempts of the opening got status 201. */
    public int createdCount;

    /** The value of {@code survivors_of}, or 0. */
    public int survivorsOf;

    public List<String> extraPlayers = List.of();

    /** Whether the question has {@code publish: "on_release"}. */
    public boolean needsRelease;

    /** When the host first sent the release. */
    public volatile long releaseSentAt;

    /** Whether the host closed or voided the question before its ruling. */
    public boolean stopped;

    /** Whether the host voided the question before it opened the next. */
    public boolean voided;

    /** The players whom the host disqualified before it opened the next question. */
    public List<String> disqualifiedPlayers = new ArrayList<>();

    /** The latest commit of a room's seal, on the wall clock of that room's primary. */
    public volatile long lastSealAt;

    /** The whole ruling, read after the last round and the last fault. */
    public List<ShowRuling> pages = new ArrayList<>();
}
