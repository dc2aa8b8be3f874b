package io.fairbuzz.loadtest.generator;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.QuestionRecord.RulingRead;
import io.fairbuzz.loadtest.history.ShowFiles;
import io.fairbuzz.loadtest.history.ShowHistory;
import io.fairbuzz.loadtest.history.ShowQuestionRecord;
import io.fairbuzz.loadtest.workload.PlayerPlan;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.show.ShowRuling;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The host of a show. It plays the questions on a thread of its own, through any node. */
final class ShowHost {
    private static final long RETRY_MILLIS = 50;

    /** Longer than a question's wall-time limit. */
    private static final long REQUEST_TIMEOUT_MICROS = 300_000_000;

    /** Keeps the scrapes out of the fan-out of the ruling. */
    private static final long SCRAPE_DELAY_MICROS = 2_000_000;

    private static final Pattern LAST_SEAL_PATTERN =
            Pattern.compile("^fairbuzz_ruling_timestamp_seconds\\S* (\\S+)$", Pattern.MULTILINE);

    private final HostClient client;
    private final int nodeCount;
    private final Workload workload;
    private final Workload.Show settings;
    private final String path;
    private final ShowHistory history = new ShowHistory();
    private final List<CompletableFuture<Void>> scrapes = new CopyOnWriteArrayList<>();
    private @Nullable Thread thread;

    /** Blocks until the show's state is read. */
    ShowHost(HostClient client, int nodeCount, Workload workload, Workload.Show settings, String showId) {
        this.client = client;
        this.nodeCount = nodeCount;
        this.workload = workload;
        this.settings = settings;
        this.path = TargetCluster.formatShowPath(showId);
        history.showId = showId;
        history.hidesRooms = settings.hidesRooms();
        history.primary = client.sendWithRetry("GET", path, null)
                .join()
                .decodeBody(RoomHost.Placement.class)
                .primary();
        IntStream.rangeClosed(1, workload.roundCount()).forEach(round -> history.questions.add(createQuestion(round)));
    }

    void startQuestions(long startAt) {
        history.questions.forEach(question ->
                question.common.scheduledAt = startAt + workload.getRoundStartMicros(question.common.round));
        thread = Thread.ofPlatform().daemon().name("show-host").start(this::playQuestions);
    }

    boolean isSettled() {
        return thread != null && !thread.isAlive();
    }

    /** Starts a read of a ruling that a player has just received. Any thread may call it. */
    void probeRuling(int round) {
        if (round <= history.questions.size()) {
            QuestionRecord question = history.questions.get(round - 1).common;
            client.sendWithRetry("GET", formatPath(question, "/ruling?limit=1"), null)
                    .thenAccept(response -> recordRead(question, "any node during the run", response));
        }
    }

    /** Blocks until every ruling is read: all of it through any node, and its first page through each node. */
    void writeHistory(ShowFiles files) throws IOException, InterruptedException {
        try (OutputStream pages = files.createPageStream()) {
            for (ShowQuestionRecord question : history.questions) {
                copyPages(question.common, pages);
                for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
                    recordRead(
                            question.common,
                            "node index " + nodeIndex,
                            RulingReader.awaitResponse(
                                    client.sendOnce(nodeIndex, "GET", formatPath(question.common, "/ruling"), null)));
                }
            }
        }
        scrapes.forEach(CompletableFuture::join);
        files.writeHistory(history);
    }

    private ShowQuestionRecord createQuestion(int round) {
        ShowQuestionRecord question = new ShowQuestionRecord();
        question.common.round = round;
        question.common.polled = true;
        question.scheduled = settings.scheduled();
        question.needsRelease = settings.releaseDelayMicros() != null;
        if (settings.extraPlayerCount() != null && round > 1) {
            question.survivorsOf = round - 1;
            question.extraPlayers = IntStream.range(0, settings.extraPlayerCount())
                    .mapToObj(slot -> PlayerPlan.formatPlayerId(slot, 0))
                    .toList();
        }
        return question;
    }

    private void playQuestions() {
        try {
            for (ShowQuestionRecord question : history.questions) {
                if (question.scheduled && !openQuestion(question)) {
                    return;
                }
            }
            for (ShowQuestionRecord question : history.questions) {
                if (!playQuestion(question)) {
                    return;
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns false if a request has failed for good. */
    private boolean playQuestion(ShowQuestionRecord question) throws InterruptedException {
        QuestionRecord common = question.common;
        RunClock.sleepUntil(common.scheduledAt);
        if (!question.scheduled && !openQuestion(question)) {
            return false;
        }
        HostResponse response;
        do {
            response = sendRequest(common, "GET", "/ruling?limit=10&wait_ms=2000", null);
        } while (response.status() == 202 && RunClock.getTimeMicros() < common.sentAt + REQUEST_TIMEOUT_MICROS);
        recordRead(common, "a long poll", response);
        if (response.status() != 200) {
            return false;
        }
        common.ruledAt = RunClock.getTimeMicros();
        if (settings.releaseDelayMicros() != null) {
            RunClock.sleepUntil(common.ruledAt + settings.releaseDelayMicros());
            question.releaseSentAt = RunClock.getTimeMicros();
            if (sendRequest(common, "POST", "/release", null).status() != 200) {
                return false;
            }
        }
        RunClock.sleepUntil(Math.min(
                common.ruledAt + SCRAPE_DELAY_MICROS,
                common.scheduledAt + workload.roundIntervalMicros() - SCRAPE_DELAY_MICROS / 4));
        scrapeLastSeal(question);
        return true;
    }

    /** Sends the opening twice, as a host does that has lost the first response. */
    private boolean openQuestion(ShowQuestionRecord question) throws InterruptedException {
        QuestionRecord common = question.common;
        byte[] body = HostJson.encode(buildBody(question));
        common.sentAt = question.scheduled ? common.scheduledAt : RunClock.getTimeMicros();
        for (int attempt = 0; attempt < 2; attempt++) {
            int status = sendRequest(common, "PUT", "", body).status();
            if (status / 100 != 2) {
                return false;
            }
            question.createdCount += status == 201 ? 1 : 0;
            if (attempt == 0) {
                common.openedAt = Math.max(common.sentAt + 1, RunClock.getTimeMicros());
            }
        }
        return true;
    }

    private ObjectNode buildBody(ShowQuestionRecord question) {
        ObjectNode body = workload.question().buildBody(question.common.round);
        if (question.scheduled) {
            body.put(
                    "open_at",
                    Instant.EPOCH
                            .plus(question.common.scheduledAt, ChronoUnit.MICROS)
                            .truncatedTo(ChronoUnit.MILLIS)
                            .toString());
        }
        if (question.needsRelease) {
            body.put("publish", "on_release");
        }
        if (question.survivorsOf > 0) {
            body.put("survivors_of", question.survivorsOf).putPOJO("extra_players", question.extraPlayers);
        }
        return body;
    }

    /** A node that does not reply leaves an earlier time, which only lengthens the measured latency. */
    private void scrapeLastSeal(ShowQuestionRecord question) {
        long maxSealAt = RunClock.getTimeMicros() + workload.question().minReactionMicros();
        for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
            scrapes.add(client.sendOnce(nodeIndex, "GET", "/metrics", null)
                    .thenAccept(response -> {
                        Matcher matcher =
                                LAST_SEAL_PATTERN.matcher(new String(response.body(), StandardCharsets.UTF_8));
                        long sealAt = matcher.find() ? Math.round(Double.parseDouble(matcher.group(1)) * 1e6) : 0;
                        synchronized (history) {
                            if (sealAt > question.common.sentAt && sealAt < maxSealAt) {
                                question.lastSealAt = Math.max(question.lastSealAt, sealAt);
                            }
                        }
                    })
                    .exceptionally(_ -> null));
        }
    }

    private void copyPages(QuestionRecord question, OutputStream pages) throws IOException, InterruptedException {
        int entryCount = 0;
        while (true) {
            HostResponse response = sendRequest(
                    question, "GET", "/ruling?limit=" + HostLimits.MAX_PAGE_SIZE + "&offset=" + entryCount, null);
            if (response.status() != 200) {
                recordRead(question, "any node", response);
                return;
            }
            pages.write(response.body());
            ShowRuling page = response.decodeBody(ShowRuling.class);
            entryCount += page.ranking().size();
            if (entryCount >= page.rankedCount() || page.ranking().isEmpty()) {
                return;
            }
        }
    }

    /** The checksum covers only a page of the default size, so that all checksums of a question are comparable. */
    private static void recordRead(QuestionRecord question, String source, HostResponse response) {
        if (response.status() != 200) {
            question.reads.add(new RulingRead(source, response.status(), null, 0));
            return;
        }
        ShowRuling page = response.decodeBody(ShowRuling.class);
        CRC32C checksum = new CRC32C();
        if (page.ranking().size() > 10) {
            checksum.update(response.body());
        }
        question.reads.add(new RulingRead(source, 200, page.digest(), checksum.getValue()));
    }

    /** Retries until a node gives a definite response, or the timeout passes. */
    private HostResponse sendRequest(QuestionRecord question, String method, String subpath, byte @Nullable [] body)
            throws InterruptedException {
        long deadlineAt = RunClock.getTimeMicros() + REQUEST_TIMEOUT_MICROS;
        while (true) {
            HostResponse response =
                    RulingReader.awaitResponse(client.sendWithRetry(method, formatPath(question, subpath), body));
            if (response.status() / 100 != 2) {
                question.failure = method + " " + subpath + ": status " + response.status() + " "
                        + new String(response.body(), StandardCharsets.UTF_8);
            }
            if (!RulingReader.isUnavailable(response) || RunClock.getTimeMicros() > deadlineAt) {
                return response;
            }
            Thread.sleep(RETRY_MILLIS);
        }
    }

    private String formatPath(QuestionRecord question, String subpath) {
        return path + "/questions/" + question.round + subpath;
    }
}
