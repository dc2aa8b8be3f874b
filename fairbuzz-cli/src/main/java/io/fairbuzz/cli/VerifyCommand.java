package io.fairbuzz.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.RulingReader;
import io.fairbuzz.protocol.host.RulingVerifier;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "verify",
        description = "Checks the order, winner and digest of exported rulings, offline. Exits 1 if any check fails.")
final class VerifyCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description =
                    "Responses of GET .../ruling, one or more in each file, with a ruling's pages in order; - reads standard input.")
    private List<String> files;

    @Option(
            names = "--digest",
            paramLabel = "HEX",
            description = "Also require this digest, as a player or the feed reported it.")
    private @Nullable String expectedDigest;

    @Spec
    private CommandSpec spec;

    /** The pages of the ruling being read. Only one ruling is in memory at a time. */
    private final List<Ruling> pages = new ArrayList<>();

    private int failureCount;

    @Override
    public Integer call() throws IOException {
        for (String file : files) {
            try (InputStream input = file.equals("-") ? System.in : new FileInputStream(file)) {
                RulingReader.readPages(input, this::addPage);
            } catch (JsonProcessingException e) {
                throw new IllegalArgumentException(file + " is not a ruling: " + e.getOriginalMessage(), e);
            }
        }
        verifyPages();
        return failureCount == 0 ? 0 : 1;
    }

    private void addPage(Ruling page) {
        if (!pages.isEmpty() && !describeRuling(page).equals(describeRuling(pages.getFirst()))) {
            verifyPages();
        }
        pages.add(page);
    }

    private void verifyPages() {
        Ruling ruling = pages.getFirst();
        Optional<String> defect = expectedDigest == null || expectedDigest.equalsIgnoreCase(ruling.digest())
                ? RulingVerifier.findDefect(pages)
                : Optional.of("digest=" + ruling.digest() + ", but --digest=" + expectedDigest);
        String line = defect.map(text -> "FAIL " + describeRuling(ruling) + ": " + text)
                .orElse("OK " + describeRuling(ruling) + " ranked_count=" + ruling.rankedCount() + " digest="
                        + ruling.digest() + " winner=" + ruling.winner());
        // Escaping keeps control characters of a forged file from forging output lines.
        spec.commandLine().getOut().println(JsonStringEncoder.getInstance().quoteAsString(line));
        failureCount += defect.isPresent() ? 1 : 0;
        pages.clear();
    }

    private static String describeRuling(Ruling ruling) {
        return "room_id=" + ruling.roomId() + " question=" + ruling.question();
    }
}
