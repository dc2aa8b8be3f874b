package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.MediaProgress;
import io.fairbuzz.core.model.MediaAnnouncement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MediaAnnouncementTest {
    private final ShardFixture shard = new ShardFixture();
    private final TestConnection ana = shard.joinPlayer(shard.gatewayA, "ana");

    @Test
    void reachesEveryConnectionInStepsAfterTheCommit() {
        var spectators = shard.joinSpectators(shard.gatewayB, 300);
        shard.stepPlayerCount = 200;
        shard.commitsHeld = true;
        var reply = announceMedia("a", "b");
        assertThat(reply).isNotDone();
        assertThat(ana.frames).containsExactly("welcome");

        shard.commitsHeld = false;
        shard.advanceMillis(50);
        assertThat(reply).isCompletedWithValue(new HostReply.Replies(List.of(new HostReply.Created(false))));
        spectators.add(ana);
        assertThat(spectators)
                .allSatisfy(connection -> assertThat(connection.frames).containsExactly("welcome", "media 1 [a, b]"));
    }

    @Test
    void survivesARestartAndReachesALateJoinerWithoutRepetition() {
        announceMedia("a");
        announceMedia("a");
        shard.restartFromSnapshot();
        shard.advanceMillis(3000);
        var bo = shard.joinPlayer(shard.gatewayB, "bo");
        shard.advanceMillis(100);
        assertThat(ana.frames).containsExactly("welcome", "media 1 [a]").isEqualTo(bo.frames);
    }

    @Test
    void newStreamDeliversTheChangeThatTheOldOneLost() {
        announceMedia("a");
        shard.gatewayA.partitioned = true;
        announceMedia();
        shard.failOver();
        shard.gatewayA.partitioned = false;
        shard.advanceMillis(3000);
        assertThat(ana.frames).containsExactly("welcome", "media 1 [a]", "media 2 []");
    }

    @Test
    void delayedAnnouncementDoesNotUndoALaterOne() {
        var issued = (HostReply.FencingTokenIssued)
                shard.submitRequest(new HostRequest.GetFencingToken()).join();
        announceMedia("new");
        assertThat(shard.submitRequest(new HostRequest.Fenced(
                        issued.token(), new HostRequest.AnnounceMedia(List.of(ROOM), List.of("old")))))
                .isCompletedWithValue(new HostReply.FencingTokenStale());
        assertThat(getMedia())
                .isEqualTo(new HostReply.Media(new MediaAnnouncement(1, List.of("new")), new MediaProgress(0, 1)));
    }

    @Test
    void isRefusedForAClosedOrUnknownRoom() {
        shard.submitRequest(new HostRequest.CloseRoom(ROOM));
        var reply = shard.submitRequest(new HostRequest.AnnounceMedia(List.of(ROOM, "r0-unknown"), List.of("a")));
        shard.advanceMillis(50);
        assertThat(reply)
                .isCompletedWithValue(new HostReply.Replies(List.of(
                        new HostReply.Failure(HostReply.Reason.ROOM_CLOSED),
                        new HostReply.Failure(HostReply.Reason.ROOM_NOT_FOUND))));
        assertThat(getMedia()).isEqualTo(new HostReply.Media(MediaAnnouncement.NONE, MediaProgress.NO_PLAYERS));
    }

    @Test
    void countsReportsOfTheCurrentListAcrossAFailover() {
        var bo = shard.joinPlayer(shard.gatewayB, "bo");
        shard.joinSpectators(shard.gatewayB, 1);
        announceMedia("a");
        ana.session.onMediaLoaded(1);
        bo.session.onMediaLoaded(2);
        assertThat(getMedia().progress()).isEqualTo(new MediaProgress(1, 1));

        shard.failOver();
        bo.session.onMediaLoaded(1);
        shard.advanceMillis(3000);
        assertThat(getMedia().progress()).isEqualTo(new MediaProgress(2, 0));

        shard.joinPlayer(shard.gatewayA, "bo", "reloaded");
        assertThat(getMedia().progress()).isEqualTo(new MediaProgress(1, 1));
        announceMedia("b");
        assertThat(getMedia().progress()).isEqualTo(new MediaProgress(0, 2));
    }

    private HostReply.Media getMedia() {
        shard.advanceMillis(200);
        var reply = shard.submitRequest(new HostRequest.GetMedia(ROOM));
        shard.advanceMillis(50);
        return (HostReply.Media) reply.resultNow();
    }

    private CompletableFuture<HostReply> announceMedia(String... urls) {
        var reply = shard.submitRequest(new HostRequest.AnnounceMedia(List.of(ROOM), List.of(urls)));
        shard.advanceMillis(50);
        return reply;
    }
}
