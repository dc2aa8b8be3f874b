// Plays pairs of rooms with the Java clients of the release on the class path, until standard input ends. Fails on a wrong result.
// Arguments: API_KEY NODE_URL...
import io.fairbuzz.client.host.*;
import io.fairbuzz.client.player.*;
import io.fairbuzz.protocol.host.*;
import io.fairbuzz.protocol.player.ServerMessage;

/** Answers question 1 only. */
class Player implements PlayerListener {
    final CompletableFuture<Boolean> welcomed = new CompletableFuture<>();
    final BlockingQueue<ServerMessage.Ruling> rulings = new LinkedBlockingQueue<>();
    final PlayerClient client;

    Player(PlayerClient client) {
        this.client = client;
    }

    @Override
    public void onWelcome(PlayerSession session, ServerMessage.Welcome frame) {
        welcomed.complete(true);
    }

    @Override
    public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
        if (prompt.question() == 1) {
            client.scheduleAfter(250_000, () -> session.submitAnswer(1, 250_000, "b"));
        }
    }

    @Override
    public void onRuling(ServerMessage.Ruling ruling) {
        rulings.add(ruling);
    }
}

void assertEqual(Object actual, Object expected) {
    if (!Objects.equals(actual, expected)) {
        throw new AssertionError("expected " + expected + ", but got " + actual);
    }
}

void playRooms(HostClient host, PlayerClient client) throws Exception {
    Map<String, Player> playersByRoom = new HashMap<>();
    for (int index = 0; index < 2; index++) {
        String roomId = host.createRoom(new RoomSettings(5000, 5000)).get();
        PlayerGrant grant = host.createTokens(roomId, List.of("ana")).get().getFirst();
        Player player = new Player(client);
        client.joinRoom(grant.token(), grant.endpoints(), player);
        player.welcomed.get();
        playersByRoom.put(roomId, player);
    }
    QuestionBody withheld = QuestionBody.of("?").withCorrectChoices(List.of("b")).withAnswerWindowMs(2000);
    host.openQuestions(playersByRoom.keySet().stream().map(roomId -> new OpenedQuestion(roomId, 1)).toList(), withheld)
            .get()
            .forEach(result -> assertEqual(result.code(), null));
    for (String roomId : playersByRoom.keySet()) {
        Player player = playersByRoom.get(roomId);
        assertEqual(host.awaitRuling(roomId, 1).get().winner(), "ana");
        assertEqual(player.rulings.take().winner(), "ana");
        assertEqual(host.getAnswer(roomId, 1, "ana").get().status(), "ranked");
        host.openQuestion(roomId, 2, QuestionBody.of("?").withAnswerWindowMs(120_000)).get();
        host.listAwaitedPlayers(roomId, 2).get();
        host.closeQuestion(roomId, 2).get();
        assertEqual(player.rulings.take().question(), 2);
        host.erasePlayer(roomId, "ana").get();
        host.deleteRoom(roomId).get();
    }
}

void main(String[] arguments) throws Exception {
    var input = new FutureTask<>(System.in::readAllBytes);
    Thread.ofPlatform().daemon().start(input);
    List<URI> urls = Stream.of(arguments).skip(1).map(URI::create).toList();
    try (var host = new HostClient(HostClientOptions.of(urls, arguments[0]));
            var client = new PlayerClient()) {
        while (!input.isDone()) {
            playRooms(host, client);
            IO.println("Played");
        }
    }
}
