package io.fairbuzz.core.scenario;

import io.fairbuzz.core.gateway.PlayerConnection;
import io.fairbuzz.core.gateway.PlayerSession;
import io.fairbuzz.core.gateway.SharedPrompt;
import io.fairbuzz.core.gateway.StandbyPermit;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.EarlierSessions;
import io.fairbuzz.core.model.HostMessage;
import io.fairbuzz.core.model.MediaAnnouncement;
import io.fairbuzz.core.model.OutcomeNotice;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.core.model.StandingsSummary;
import io.fairbuzz.core.model.WaitProgress;
import io.fairbuzz.core.stream.PrimaryMessage;
import java.util.ArrayList;
import java.util.List;

/** Records the frames other than pings as text, and answers pings unless it is silent. */
final class TestConnection implements PlayerConnection {
    final List<String> frames = new ArrayList<>();
    final List<WaitProgress> progress = new ArrayList<>();
    final List<Long> permitTimes = new ArrayList<>();
    StandbyPermit lastPermit;
    PlayerSession session;
    SharedPrompt prompt;
    long elapsedMicros;
    EarlierSessions earlierSessions = EarlierSessions.UNKNOWN;
    boolean passed;
    int pingCount;
    int timeoutsFrameCount;
    int promisedGapMillis;
    int controlPingId;
    long promptWriteMicros;
    long pongDelayMillis;
    /** Delays the text pong only, as a page script can. */
    long scriptDelayMillis;

    boolean answersControlPings = true;
    boolean silent;
    boolean longReplyTimeout;
    SharedRuling ruling;
    Long rulingDeadlineMicros;
    PlayerOutcome outcome;
    OutcomeNotice notice;
    StandingsSummary standings;
    /** The last rank and points, such as "2/100". */
    String score;

    boolean eligible;

    private final ShardFixture fixture;
    private final long openedAt;

    TestConnection(ShardFixture fixture) {
        this.fixture = fixture;
        this.openedAt = fixture.now;
    }

    void sendAnswer(long reactionMillis) {
        sendAnswer(prompt, reactionMillis);
    }

    void sendAnswer(SharedPrompt firstPrompt, long reactionMillis) {
        session.onAnswer(
                firstPrompt.question(), firstPrompt.stamp(), reactionMillis * 1000, null, fixture.now, fixture.now);
    }

    @Override
    public long getAgeMicros() {
        return fixture.now - openedAt;
    }

    @Override
    public void sendWelcome() {
        frames.add("welcome");
    }

    @Override
    public void sendPing(int id, int nextMillis, boolean withControlPing, StandbyPermit permit) {
        lastPermit = permit;
        if (permit == StandbyPermit.GRANTED) {
            permitTimes.add(fixture.now);
        }
        sendPing(id, nextMillis, withControlPing);
    }

    @Override
    public void sendPing(int id, int nextMillis, boolean withControlPing) {
        pingCount++;
        promisedGapMillis = nextMillis;
        controlPingId = withControlPing ? id : controlPingId;
        if (!silent) {
            fixture.runAfter(pongDelayMillis, () -> {
                if (withControlPing && answersControlPings) {
                    session.onControlPong(id, fixture.now, fixture.now);
                }
                fixture.runAfter(scriptDelayMillis, () -> session.onPong(id, fixture.now, fixture.now));
            });
        }
    }

    @Override
    public void sendTimeouts(long replyMicros, long promotionMicros) {
        timeoutsFrameCount++;
    }

    @Override
    public boolean hasLongReplyTimeout() {
        return longReplyTimeout;
    }

    @Override
    public void sendPrompt(SharedPrompt prompt, boolean eligible, long elapsedMicros) {
        fixture.now += promptWriteMicros;
        this.prompt = prompt;
        this.eligible = eligible;
        if (!silent) {
            fixture.runAfter(
                    pongDelayMillis + scriptDelayMillis,
                    () -> session.onDisplayed(prompt.question(), fixture.now, fixture.now));
        }
        this.elapsedMicros = elapsedMicros;
        frames.add("prompt " + prompt.question());
    }

    @Override
    public void sendResumedPrompt(
            SharedPrompt prompt,
            boolean eligible,
            long elapsedMicros,
            EarlierSessions earlierSessions,
            boolean passed) {
        this.earlierSessions = earlierSessions;
        this.passed = passed;
        sendPrompt(prompt, eligible, elapsedMicros);
    }

    @Override
    public void sendCutoff(int question, long cutoffMicros) {
        frames.add("cutoff " + cutoffMicros / 1000);
    }

    @Override
    public void sendReceipt(int question, long reactionMicros) {
        frames.add("receipt " + reactionMicros / 1000);
    }

    @Override
    public void sendRefusal(int question, RefusalReason reason) {
        frames.add("refusal " + reason);
    }

    @Override
    public void sendRuling(SharedRuling ruling, PlayerOutcome outcome) {
        this.ruling = ruling;
        this.outcome = outcome;
        frames.add("ruling " + ruling.summary().question() + " winner="
                + ruling.summary().winner() + " " + outcome.getStatus());
    }

    @Override
    public void deferRuling(SharedRuling ruling, PlayerOutcome outcome, long deadlineMicros) {
        rulingDeadlineMicros = deadlineMicros;
        sendRuling(ruling, outcome);
    }

    @Override
    public void sendHostMessage(HostMessage message) {
        frames.add("message " + message.revision() + " " + message.json());
    }

    @Override
    public void sendMedia(MediaAnnouncement announcement) {
        frames.add("media " + announcement.revision() + " " + announcement.urls());
    }

    @Override
    public void sendOutcome(OutcomeNotice notice) {
        this.notice = notice;
        frames.add("outcome " + notice.question() + " count=" + notice.judgementCount());
    }

    @Override
    public void sendStandings(PrimaryMessage.Standings message, int rank, long points) {
        standings = message.summary();
        score = rank + "/" + points;
        frames.add("standings " + score);
    }

    @Override
    public void sendProgress(WaitProgress update) {
        progress.add(update);
    }

    @Override
    public void close(DisconnectReason reason) {
        frames.add("close " + reason);
    }
}
