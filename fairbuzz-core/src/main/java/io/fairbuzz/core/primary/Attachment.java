package io.fairbuzz.core.primary;

import io.fairbuzz.core.link.PrimaryMessage;
import io.fairbuzz.core.model.RefusalReason;
import org.jspecify.annotations.Nullable;

/** The primary's view of one connection. */
final class Attachment {
    final GatewayLink link;
    final int handle;
    final Player player;

    /** Whether the welcome has been sent, after which the connection gets every prompt and ruling. */
    boolean welcomed;

    boolean away;

    /** The question whose deadline has passed on this connection, or 0. */
    int expiredQuestion;

    Attachment(GatewayLink link, int handle, Player player) {
        this.link = link;
        this.handle = handle;
        this.player = player;
    }

    void sendReply(int submissionId, @Nullable RefusalReason refusal) {
        link.sendMessage(new PrimaryMessage.Reply(handle, submissionId, refusal));
    }
}
