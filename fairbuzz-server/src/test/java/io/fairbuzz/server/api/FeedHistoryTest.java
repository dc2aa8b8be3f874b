package io.fairbuzz.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.FeedGap;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedEvent;
import io.fairbuzz.protocol.host.FeedEventPage;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Problem;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One reader follows a partition whose history is replaced by restores. */
class FeedHistoryTest {
    private record History(List<Long> positions, List<FeedGap> gaps) {
        /** Keeps {@code keptCount} events, and appends {@code addedCount} after {@code resumePosition}. */
        History forkHistory(int keptCount, long resumePosition, int addedCount) {
            List<Long> newPositions = new ArrayList<>(positions.subList(0, keptCount));
            long lastPosition = keptCount == 0 ? 0 : newPositions.getLast();
            List<FeedGap> newGaps = new ArrayList<>(gaps);
            newGaps.removeIf(gap -> gap.lastPosition() >= lastPosition);
            newGaps.add(new FeedGap(lastPosition, resumePosition));
            for (int index = 1; index <= addedCount; index++) {
                newPositions.add(resumePosition + index);
            }
            return new History(newPositions, newGaps);
        }

        HostReply readPage(HostRequest.GetFeed read) {
            FeedGap gap = FeedGap.findGap(gaps, read.after(), positions.isEmpty() ? 0 : positions.getLast());
            if (gap != null) {
                return new HostReply.CursorNotInBackup(gap.lastPosition());
            }
            FeedItem item = new FeedItem(FeedItem.Type.ROOM_CLOSED, ApiServer.ROOM_ID, 0, 0);
            List<ListedEvent> events = positions.stream()
                    .filter(position -> position > read.after())
                    .limit(read.limit())
                    .map(position -> new ListedEvent(position, item, null, null, null, null, null))
                    .toList();
            return new HostReply.FeedPage(
                    events, events.isEmpty() ? read.after() : events.getLast().position(), !events.isEmpty());
        }
    }

    private static final History ORIGINAL = new History(List.of(1L, 2L, 3L, 4L, 5L, 6L), List.of());
    private static final long RESUME = FeedGap.MIN_RESUME_POSITION;

    private final ApiServer server = new ApiServer();
    private final List<Long> readPositions = new ArrayList<>();
    private String cursor = "0";

    @AfterEach
    void closeServer() {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void newerBackupAfterAnOlderOneContinuesAtTheFirstUnreadEvent(int interimEventCount) throws Exception {
        readPages(ORIGINAL, 2);
        readPages(ORIGINAL.forkHistory(2, RESUME, interimEventCount), 4);
        readPositions.clear();

        readPages(ORIGINAL.forkHistory(6, RESUME + 100, 1), 4);

        assertThat(readPositions).containsExactly(5L, 6L, RESUME + 101);
    }

    @Test
    void everyEventOfRandomlyForkedHistoriesIsReadOnce() throws Exception {
        Random random = new Random(1);
        for (int trial = 0; trial < 30; trial++) {
            cursor = "0";
            readPositions.clear();
            List<History> histories = new ArrayList<>(List.of(ORIGINAL));
            for (int restoreCount = 1; restoreCount <= 4; restoreCount++) {
                readPages(histories.getLast(), random.nextInt(6));
                History parent = histories.get(random.nextInt(histories.size()));
                histories.add(parent.forkHistory(
                        random.nextInt(parent.positions.size() + 1), RESUME * restoreCount, random.nextInt(4)));
            }
            readPages(histories.getLast(), 11);

            assertThat(readPositions).doesNotHaveDuplicates().containsAll(histories.getLast().positions);
        }
    }

    @Test
    void cursorStaysWithin255CharactersAfterManyRestores() throws Exception {
        History history = ORIGINAL;
        for (int restoreCount = 1; restoreCount <= 12; restoreCount++) {
            history = history.forkHistory(history.positions.size(), (1L << 52) + RESUME * restoreCount, 1);
            readPages(history, 4);
        }

        assertThat(readPositions).isEqualTo(history.positions);
        assertThat(cursor).hasSizeLessThanOrEqualTo(255);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-1", "4_1-4", "4_0-4_3-9", "4_0-4_9-8", "4_0-4_", "9007199254740993"})
    void malformedCursorIsRefused(String text) throws Exception {
        assertThat(server.call("GET", "/v1/feeds/0/events?after=" + text, "").statusCode())
                .isEqualTo(400);
    }

    private void readPages(History history, int requestCount) throws Exception {
        server.shard = request -> completedFuture(history.readPage((HostRequest.GetFeed) request));
        for (int index = 0; index < requestCount; index++) {
            HttpResponse<String> response = server.call("GET", "/v1/feeds/0/events?limit=2&after=" + cursor, "");
            byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
            if (response.statusCode() == 410) {
                cursor = HostJson.decode(body, Problem.class).resumeCursor();
            } else {
                FeedEventPage page = HostJson.decode(body, FeedEventPage.class);
                page.events().forEach(event -> readPositions.add(event.position()));
                cursor = page.cursor();
            }
        }
    }
}
