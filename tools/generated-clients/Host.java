import org.openapitools.client.ApiClient;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.*;

void assertEqual(Object actual, Object expected) {
    if (!Objects.equals(actual, expected)) {
        throw new AssertionError("expected " + expected + ", got " + actual);
    }
}

void main(String[] arguments) throws Exception {
    var client = new ApiClient().setBasePath(arguments[0]).setReadTimeout(40_000);
    client.setBearerToken(arguments[1]);
    var api = new DefaultApi(client);
    String roomId = arguments[2];
    var question = new Question().prompt("?").answerWindowMs(1000).correctChoices(List.of("a"));
    var reason = new ReasonRequest().reason("test");

    var settings = new RoomSettings().name("java").retentionS(600).idempotencyKey("java");
    String otherRoomId = api.createRoom(settings).getRoomId();
    assertEqual(api.createRoom(settings).getRoomId(), otherRoomId);
    assertEqual(api.getRoom(otherRoomId).getName(), "java");
    var opening = new OpenedQuestion().roomId(otherRoomId).question(1);
    var bulk = new BulkOpenRequest().addRoomsItem(opening).body(question);
    assertEqual(api.openQuestions(bulk).getResults().getFirst().getStatus(), 201);
    assertEqual(api.createTokens(roomId, new TokenRequest().addPlayerIdsItem("ed"), null).getTokens().size(), 1);

    api.openQuestion(roomId, 1, question);
    assertEqual(api.getRuling(roomId, 1, 0, null, null, null).getStatus(), Ruling.StatusEnum.COLLECTING);
    assertEqual(api.getCertificate(roomId, 1).getCertificate(), null);
    assertEqual(api.getQuestion(roomId, 1).getOpen(), true);
    assertEqual(api.disqualifyPlayer(roomId, 1, "bo", reason).getDigest(), null);
    assertEqual(api.getAnswer(roomId, 1, "di").getStatus(), AnswerReport.StatusEnum.PENDING);
    assertEqual(api.getRuling(roomId, 1, 30_000, null, null, null).getWinner(), "ana");
    assertEqual(api.getAnswer(roomId, 1, "ana").getEvidence().getChoice(), "a");
    assertEqual(api.listAnswers(roomId, 1, null, null).getAnswers().size(), 4);
    assertEqual(api.getOutcome(roomId, 1).getWinnerEntry().getRank(), 2);
    assertEqual(api.listAwaitedPlayers(roomId, 1).getAwaitedCount(), 0);
    assertEqual(api.closeQuestion(roomId, 1).getMissingCount(), 1);
    assertEqual(api.voidQuestion(roomId, 1, reason).getSequence(), 2);
    assertEqual(api.listQuestions(roomId, null, null).getQuestions().getFirst().getOutcome().getVoided(), true);
    assertEqual(api.getCertificate(roomId, 1).getCertificate().isEmpty(), false);

    api.banPlayer(roomId, "ana", reason, null);
    assertEqual(api.listPlayers(roomId, null, null).getPlayers().getFirst().getBanReason(), "test");
    api.liftBan(roomId, "ana", null);
    api.removePlayer(roomId, "bo", null);
    api.closeRoom(roomId, null);
    api.deleteRoom(otherRoomId, null);
    assertEqual(api.listRooms(null, null).getNext(), null);
    for (String partition : api.listFeedPartitions().getPartitions()) {
        String cursor = api.readFeed(partition, null, null, null, null).getCursor();
        assertEqual(api.readFeedEvents(partition, null, null, null, null).getCursor(), cursor);
    }

    assertEqual(api.getClusterStatus().getNodes().size(), 1);
    assertEqual(api.getSigningKeys().getKeys().size(), 2);
    api.createQrCode(new QrCodeRequest().text("a"));
    api.exportBackupPage(0, api.createBackupCheckpoint(0).getCheckpointId(), null);
    api.getMetrics();
    api.checkHealth();
    api.checkReadiness();
    IO.println("The Java client parsed every reply.");
}
