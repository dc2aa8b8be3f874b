package io.fairbuzz.loadtest.history;

import com.fasterxml.jackson.databind.MappingIterator;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.show.ShowRuling;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The files of a {@link ShowHistory}. The pages of its rulings have their own, because they exceed a worker's heap. */
public record ShowFiles(Path directory) {
    /** Returns the stream that takes the bodies of all pages, in order. */
    public OutputStream createPageStream() throws IOException {
        return new GZIPOutputStream(Files.newOutputStream(getPageFile()));
    }

    public void writeHistory(ShowHistory history) throws IOException {
        Files.write(getHistoryFile(), HostJson.encode(history));
    }

    public ShowHistory readHistory() throws IOException {
        ShowHistory history = HostJson.decode(Files.readAllBytes(getHistoryFile()), ShowHistory.class);
        try (InputStream input = new GZIPInputStream(Files.newInputStream(getPageFile()));
                MappingIterator<ShowRuling> pages =
                        HostJson.MAPPER.readerFor(ShowRuling.class).readValues(input)) {
            pages.forEachRemaining(
                    page -> history.questions.get(page.question() - 1).pages.add(page));
        }
        return history;
    }

    private Path getHistoryFile() {
        return directory.resolve("summary-0-show.json");
    }

    private Path getPageFile() {
        return directory.resolve("history-0-show.jsonl.gz");
    }
}
