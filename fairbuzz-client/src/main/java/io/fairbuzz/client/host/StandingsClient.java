package io.fairbuzz.client.host;

import static io.fairbuzz.client.host.HostRequests.encodeSegment;

import io.fairbuzz.protocol.host.StandingsPage;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the standings of rooms, from {@link HostClient#standings()}, or of shows, from {@link ShowClient#standings()}. */
public final class StandingsClient {
    private final HostRequests requests;
    private final String pathPrefix;

    StandingsClient(HostRequests requests, String pathPrefix) {
        this.requests = requests;
        this.pathPrefix = pathPrefix;
    }

    /** Fails with {@code standings_changed} if a ruling or a judgement has followed the page that returned {@code after}. */
    public CompletableFuture<StandingsPage> getPage(String id, @Nullable String after, int limit) {
        return requests.readPage(getPath(id), after, limit, StandingsPage.class);
    }

    /** The page has one entry, with 0 points if the player is not listed. */
    public CompletableFuture<StandingsPage> getPlayer(String id, String playerId) {
        return requests.readDocument(getPath(id) + "/" + encodeSegment(playerId), StandingsPage.class);
    }

    /** Returns all entries as a file for spreadsheets. */
    public CompletableFuture<byte[]> getCsv(String id) {
        return requests.sendRead(getPath(id) + ".csv", 0)
                .thenApply(response -> response.requireSuccess().body());
    }

    private String getPath(String id) {
        return pathPrefix + encodeSegment(id) + "/standings";
    }
}
