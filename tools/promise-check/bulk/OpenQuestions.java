// Calls openQuestions of the Java host client on the class path, once for each line of standard input, and prints a line of results.
// Arguments: API_KEY NODE_URL...
import io.fairbuzz.client.host.*;
import io.fairbuzz.protocol.host.*;

public record Opening(List<OpenedQuestion> rooms, String prompt, String correctChoice, int answerWindowMs) {}

void main(String[] arguments) throws Exception {
    List<URI> urls = Stream.of(arguments).skip(1).map(URI::create).toList();
    try (var host = new HostClient(HostClientOptions.of(urls, arguments[0]))) {
        for (String line = IO.readln(); line != null; line = IO.readln()) {
            Opening opening = HostJson.decode(line.getBytes(StandardCharsets.UTF_8), Opening.class);
            QuestionBody body = QuestionBody.of(opening.prompt())
                    .withCorrectChoices(List.of(opening.correctChoice()))
                    .withAnswerWindowMs(opening.answerWindowMs());
            host.openQuestions(opening.rooms(), body).whenComplete((results, failure) -> {
                var reply = failure == null
                        ? Map.of("prompt", opening.prompt(), "results", results)
                        : Map.of("prompt", opening.prompt(), "error", failure.toString());
                IO.println(new String(HostJson.encode(reply), StandardCharsets.UTF_8));
            });
        }
    }
}
