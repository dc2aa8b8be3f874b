package io.fairbuzz.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WriteFenceTest {
    private final WriteFence fence = new WriteFence(7);
    private final FencingToken earlyToken = fence.issueToken();

    @Test
    void refusesEveryEarlierWriteToThePlayerButNoneToAnother() {
        assertThat(admitCommand(fence.issueToken(), new HostRequest.SetBan("r", "ana", null)))
                .isTrue();

        assertThat(List.<HostRequest>of(
                        new HostRequest.SetBan("r", "ana", "reason"),
                        new HostRequest.SetBan("r", "ana", null),
                        new HostRequest.RemovePlayer("r", "ana"),
                        new HostRequest.ReserveTokens("r", 2, List.of("bo", "ana"))))
                .noneMatch(command -> admitCommand(earlyToken, command));
        assertThat(admitCommand(earlyToken, new HostRequest.RemovePlayer("r", "bo")))
                .isTrue();
    }

    @Test
    void invitationsFenceARemovalButNotEachOther() {
        for (int index = 0; index <= WriteFence.MAX_TARGET_COUNT; index++) {
            assertThat(admitCommand(earlyToken, new HostRequest.ReserveTokens("r", 2, List.of("p" + index, "ana"))))
                    .isTrue();
        }
        assertThat(admitCommand(earlyToken, new HostRequest.RemovePlayer("r", "ana")))
                .isFalse();
    }

    @Test
    void admitsOneAttemptToCloseOrDeleteForEachToken() {
        assertThat(admitCommand(earlyToken, new HostRequest.CloseRoom("r"))).isTrue();
        assertThat(admitCommand(earlyToken, new HostRequest.DeleteRoom("r"))).isFalse();
    }

    @Test
    void refusesATokenOfAnotherTermOrOneThatWasNotIssued() {
        assertThat(new WriteFence(8).admitWrite(earlyToken, "target")).isFalse();
        assertThat(fence.admitWrite(new FencingToken(7, 1), "target")).isFalse();
    }

    @Test
    void refusesAStaleTokenAfterItsTargetIsEvicted() {
        for (int index = 0; index <= WriteFence.MAX_TARGET_COUNT; index++) {
            fence.admitWrite(fence.issueToken(), "target" + index);
        }
        assertThat(fence.admitWrite(earlyToken, "target0")).isFalse();
        assertThat(fence.admitWrite(fence.issueToken(), "target0")).isTrue();
    }

    private boolean admitCommand(FencingToken token, HostRequest command) {
        return fence.admitCommands(token, List.of(command));
    }
}
