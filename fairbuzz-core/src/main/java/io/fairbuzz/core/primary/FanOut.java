package io.fairbuzz.core.primary;

import io.fairbuzz.core.link.PrimaryMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Groups the recipients of a prompt or ruling by gateway, so that the shared part is sent once for many players. */
final class FanOut<R> {
    private final Function<List<R>, PrimaryMessage> createMessage;
    private final Map<GatewayLink, List<R>> recipientsByLink = new LinkedHashMap<>();

    FanOut(Function<List<R>, PrimaryMessage> createMessage) {
        this.createMessage = createMessage;
    }

    void addRecipient(GatewayLink link, R recipient) {
        List<R> recipients = recipientsByLink.computeIfAbsent(link, _ -> new ArrayList<>());
        recipients.add(recipient);
        if (recipients.size() == GatewayLink.MAX_BATCH_FRAMES) {
            recipientsByLink.remove(link);
            link.sendMessage(createMessage.apply(recipients));
            link.flush();
        }
    }

    void sendRemaining() {
        recipientsByLink.forEach((link, recipients) -> link.sendMessage(createMessage.apply(recipients)));
    }
}
