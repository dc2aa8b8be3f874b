package io.fairbuzz.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.RulingReader;
import io.fairbuzz.protocol.host.RulingVerifier;
import io.fairbuzz.protocol.signing.Certificate;
import io.fairbuzz.protocol.signing.SignedCertificate;
import io.fairbuzz.protocol.signing.SigningKeySet;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.SignatureException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        description =
                "Checks the order, winner, digest and signature of exported rulings, offline. Exits 1 if any check fails.")
final class VerifyCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description =
                    "Responses of GET .../ruling and GET .../certificate, or bare JWSs, one or more in each file, with a ruling's pages in order; - reads standard input.")
    private List<String> files;

    @Option(
            names = "--digest",
            paramLabel = "HEX",
            description = "Require this digest, as a player or the feed reported it.")
    private @Nullable String expectedDigest;

    @Option(
            names = "--keys",
            paramLabel = "FILE",
            description = "Require a certificate for each ruling, signed by a key of this saved response of GET "
                    + SigningKeySet.PATH + ".")
    private @Nullable File keysFile;

    @Option(
            names = "--digest-only",
            description = "Run without --keys and --digest. An edited ruling with a recomputed digest then passes.")
    private boolean digestOnly;

    @Option(
            names = "--print-certificates",
            description = "Print the content of each valid certificate as a line of JSON.")
    private boolean printCertificates;

    @Spec
    private CommandSpec spec;

    /** The pages of the ruling being read. Only one ruling is in memory at a time. */
    private final List<Ruling> pages = new ArrayList<>();

    /** Reported after all input, because a certificate may follow its ruling. */
    private final List<CheckedRuling> checkedRulings = new ArrayList<>();

    private final Map<String, String> signedDigestsByQuestion = new HashMap<>();
    private int failureCount;

    private record CheckedRuling(Ruling header, Optional<String> defect) {}

    @Override
    public Integer call() throws IOException {
        if (keysFile == null && expectedDigest == null && !digestOnly) {
            throw new IllegalArgumentException("a forged ruling cannot be detected without --keys FILE (the response"
                    + " of GET " + SigningKeySet.PATH + ") or a trusted --digest HEX; pass one of them, or"
                    + " --digest-only to check only that each ruling is consistent with itself");
        }
        SigningKeySet keys = keysFile == null ? null : readKeys(keysFile);
        for (String file : files) {
            try (InputStream input = file.equals("-") ? System.in : new FileInputStream(file)) {
                RulingReader.readDocuments(input, this::addPage, signed -> verifyCertificate(file, signed, keys));
            } catch (JsonProcessingException e) {
                throw new IllegalArgumentException(
                        file + " is not a ruling or certificate: " + e.getOriginalMessage(), e);
            }
        }
        verifyPages();
        checkedRulings.forEach(this::reportRuling);
        return failureCount == 0 ? 0 : 1;
    }

    private static SigningKeySet readKeys(File file) throws IOException {
        String message = "--keys=" + file + " is not a response of GET " + SigningKeySet.PATH;
        try {
            return Optional.ofNullable(HostJson.MAPPER.readValue(file, SigningKeySet.class))
                    .filter(keySet -> !keySet.keys().isEmpty())
                    .orElseThrow(
                            () -> new IllegalArgumentException(message + ": it holds no Ed25519 key for signatures"));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(message, e);
        }
    }

    private void verifyCertificate(String file, SignedCertificate signed, @Nullable SigningKeySet keys) {
        if (keys == null) {
            throw new IllegalArgumentException(file + " holds a certificate, which requires --keys");
        }
        try {
            Certificate content = signed.verify(keys);
            String question = describeQuestion(content.roomId(), content.question());
            signedDigestsByQuestion.put(question, content.digest());
            Optional<String> mismatch = findDigestMismatch(content.digest());
            if (mismatch.isPresent()) {
                reportFailure("certificate " + question + ": " + mismatch.get());
                return;
            }
            printLine("OK certificate " + question + " digest=" + content.digest() + " judgement_count="
                    + content.judgements().size() + " voided=" + content.voided() + " current_winner="
                    + content.winner() + (content.judgementsMayBeMissing() ? " judgements_may_be_missing=true" : ""));
            if (printCertificates) {
                spec.commandLine().getOut().println(new String(HostJson.encode(content), StandardCharsets.UTF_8));
            }
        } catch (SignatureException e) {
            reportFailure("certificate in " + file + ": " + e.getMessage());
        }
    }

    private void addPage(Ruling page) {
        if (!pages.isEmpty() && !describeRuling(page).equals(describeRuling(pages.getFirst()))) {
            verifyPages();
        }
        pages.add(page);
    }

    private void verifyPages() {
        if (!pages.isEmpty()) {
            checkedRulings.add(
                    new CheckedRuling(pages.getFirst().withRanking(List.of()), RulingVerifier.findDefect(pages)));
            pages.clear();
        }
    }

    private void reportRuling(CheckedRuling checked) {
        Ruling ruling = checked.header();
        findDigestMismatch(ruling.digest())
                .or(() -> findUnsignedDigest(ruling))
                .or(checked::defect)
                .ifPresentOrElse(
                        defect -> reportFailure(describeRuling(ruling) + ": " + defect),
                        () -> printLine("OK " + describeRuling(ruling) + " ranked_count=" + ruling.rankedCount()
                                + " digest=" + ruling.digest() + " winner=" + ruling.winner() + " signature="
                                + (keysFile == null ? "unchecked" : "valid")));
    }

    private Optional<String> findDigestMismatch(String digest) {
        return expectedDigest == null || expectedDigest.equalsIgnoreCase(digest)
                ? Optional.empty()
                : Optional.of("digest=" + digest + ", but --digest=" + expectedDigest);
    }

    private Optional<String> findUnsignedDigest(Ruling ruling) {
        String signedDigest = signedDigestsByQuestion.get(describeRuling(ruling));
        if (keysFile == null || ruling.digest().equalsIgnoreCase(signedDigest)) {
            return Optional.empty();
        }
        return Optional.of(
                signedDigest == null
                        ? "the input holds no valid certificate of this question"
                        : "digest=" + ruling.digest() + ", but the signed digest is " + signedDigest);
    }

    private void reportFailure(String description) {
        failureCount++;
        printLine("FAIL " + description);
    }

    /** Escaping keeps control characters of a forged file from forging output lines. */
    private void printLine(String line) {
        spec.commandLine().getOut().println(JsonStringEncoder.getInstance().quoteAsString(line));
    }

    private static String describeRuling(Ruling ruling) {
        return describeQuestion(ruling.roomId(), ruling.question());
    }

    private static String describeQuestion(String roomId, int question) {
        return "room_id=" + roomId + " question=" + question;
    }
}
