// Plays one question with the Java clients of the release on the class path, and prints what they report.
// Arguments: NODE_URL API_KEY
import io.fairbuzz.client.host.*;
import io.fairbuzz.client.player.*;
import io.fairbuzz.protocol.host.*;
import io.fairbuzz.protocol.player.ServerMessage;

void main(String[] arguments) throws Exception {
    var welcome = new CompletableFuture<ServerMessage.Welcome>();
    var playerRuling = new CompletableFuture<ServerMessage.Ruling>();
    var feedEntries = new LinkedBlockingQueue<FeedEntry>();
    try (var host = new HostClient(HostClientOptions.of(List.of(URI.create(arguments[0])), arguments[1]));
            var feed = FeedConsumer.start(host, partition -> null, (partition, previousCursor, page) -> feedEntries.addAll(page.rulings()));
            var players = new PlayerClient()) {
        String roomId = host.createRoom(RoomSettings.DEFAULT).get();
        PlayerGrant grant = host.createTokens(roomId, List.of("ana")).get().getFirst();
        players.joinRoom(grant.token(), grant.endpoints(), new PlayerListener() {
            @Override
            public void onWelcome(PlayerSession session, ServerMessage.Welcome frame) {
                welcome.complete(frame);
            }

            @Override
            public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
                players.scheduleAfter(250_000, () -> session.submitAnswer(prompt.question(), "b"));
            }

            @Override
            public void onRuling(ServerMessage.Ruling ruling) {
                playerRuling.complete(ruling);
            }
        });
        welcome.get();
        host.openQuestion(roomId, 1, QuestionBody.of("Capital of Peru?").withCloseAfter(1, 0)).get();
        IO.println("host: " + host.awaitRuling(roomId, 1).get().winner());
        IO.println("player: " + playerRuling.get().winner());
        IO.println("answer: " + host.getAnswer(roomId, 1, "ana").get().status());
        FeedEntry entry;
        do {
            entry = feedEntries.take();
        } while (!entry.roomId().equals(roomId));
        IO.println("feed: " + entry.winner());
    }
}
