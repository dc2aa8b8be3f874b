package io.fairbuzz.core.primary.delivery;

import io.fairbuzz.core.primary.roster.GatewayStream;
import io.fairbuzz.core.primary.roster.Player;
import io.fairbuzz.core.stream.PrimaryMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/**
 * Sends a prompt or ruling to a room, in steps so that other rooms do not wait for a large one. It groups the recipients
 * by gateway, so that the shared part is sent once for many players.
 */
public final class FanOut<R> {
    /** Marks the players that were visited. Storing a reference in each would make the garbage collector scan them all. */
    private final int mark;

    private final List<Player> players;
    private final BiConsumer<Player, FanOut<R>> addRecipients;
    private final BiFunction<GatewayStream, List<R>, PrimaryMessage> createMessage;
    private final Map<GatewayStream, List<R>> recipientsByStream = new LinkedHashMap<>();
    private int nextIndex;

    /**
     * @param mark the question's number for its prompt, and the negation for its ruling
     * @param addRecipients runs once for each of {@code players}, and calls {@link #addRecipient} for their connections
     */
    public FanOut(
            int mark,
            List<Player> players,
            BiConsumer<Player, FanOut<R>> addRecipients,
            BiFunction<GatewayStream, List<R>, PrimaryMessage> createMessage) {
        this.mark = mark;
        this.players = players;
        this.addRecipients = addRecipients;
        this.createMessage = createMessage;
    }

    /** Visits up to {@code maxPlayerCount} further players, and returns whether everything has been sent. */
    public boolean runStep(int maxPlayerCount) {
        int endIndex = nextIndex + Math.min(maxPlayerCount, players.size() - nextIndex);
        while (nextIndex < endIndex) {
            visitPlayer(players.get(nextIndex++));
        }
        if (nextIndex < players.size()) {
            return false;
        }
        sendRemaining();
        return true;
    }

    /** Puts the message for {@code player}, if it is still due, ahead of whatever is sent to that player next. */
    public void sendNow(Player player) {
        visitPlayer(player);
        sendRemaining();
    }

    public void addRecipient(GatewayStream stream, R recipient) {
        List<R> recipients = recipientsByStream.computeIfAbsent(stream, _ -> new ArrayList<>());
        recipients.add(recipient);
        if (recipients.size() == GatewayStream.MAX_BATCH_FRAMES) {
            recipientsByStream.remove(stream);
            stream.sendMessage(createMessage.apply(stream, recipients));
            stream.flush();
        }
    }

    private void visitPlayer(Player player) {
        if (player.fanOutMark != mark) {
            player.fanOutMark = mark;
            addRecipients.accept(player, this);
        }
    }

    private void sendRemaining() {
        recipientsByStream.forEach((stream, recipients) -> stream.sendMessage(createMessage.apply(stream, recipients)));
        recipientsByStream.clear();
    }
}
