package io.fairbuzz.core.primary;

import io.fairbuzz.core.link.PrimaryMessage;
import io.fairbuzz.core.model.RefusalReason;
import org.jspecify.annotations.Nullable;

/** The primary's view of one connection. */
final class Attachment {
    final GatewayLink link;
    final int handle;
    final Player player;
    final long attachedAt;

    /** Whether the welcome has been sent, after which the connection gets every prompt and ruling. */
    boolean welcomed;

    boolean away;

    /** The question whose deadline has passed on this connection, or 0. */
    int expiredQuestion;

    /** The time before the join that was lost to an outage which the primary learned of only afterward. */
    long lateCreditMicros;

    Attachment(GatewayLink link, int handle, Player player, long attachedAt) {
        this.link = link;
        this.handle = handle;
        this.player = player;
        this.attachedAt = attachedAt;
    }

    void sendReply(int submissionId, @Nullable RefusalReason refusal) {
        link.sendMessage(new PrimaryMessage.Reply(handle, submissionId, refusal));
    }
}
