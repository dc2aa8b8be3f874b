package io.fairbuzz.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.fairbuzz.protocol.host.AnswerKey;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.RulingReader;
import io.fairbuzz.protocol.host.RulingVerifier;
import io.fairbuzz.protocol.show.ShowCertificate;
import io.fairbuzz.protocol.show.ShowRuling;
import io.fairbuzz.protocol.show.ShowVerifier;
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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "verify",
        description =
                "Checks the order, winner, digest and signature of exported rulings, offline. Exits 1 if any check fails. Reports a certificate as SUPERSEDED if another of its question has more judgements. final=true means that the room or show was closed, so that no judgement can follow: such a certificate fails if another has more.")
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
            description = "Print the content of each valid certificate that no other supersedes, as a line of JSON.")
    private boolean printCertificates;

    @Spec
    private CommandSpec spec;

    /** The pages of the ruling being read. Only one ruling is in memory at a time. */
    private final List<Ruling> pages = new ArrayList<>();

    /** Like {@link #pages}, of which at most one is not empty. */
    private final List<ShowRuling> showPages = new ArrayList<>();

    /** Reported after all input, because a certificate may follow its ruling. */
    private final List<CheckedRuling> checkedRulings = new ArrayList<>();

    /** Reported after all input, because a later certificate may supersede an earlier one. */
    private final List<CheckedCertificate> checkedCertificates = new ArrayList<>();

    /** By question, a certificate with the most judgements. */
    private final Map<String, CheckedCertificate> newestCertificates = new HashMap<>();

    private int failureCount;

    private record CheckedRuling(String question, Ruling header, Optional<String> defect) {}

    /** Omits the reason, which an erasure can change. */
    private record JudgementEffect(
            @Nullable String playerId, @Nullable AnswerKey answerKey) {}

    /** {@code json} is null without {@code --print-certificates}. */
    private record CheckedCertificate(
            String question,
            String digest,
            List<JudgementEffect> judgements,
            boolean isFinal,
            String outcome,
            @Nullable String json) {}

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
                RulingReader.readDocuments(
                        input, this::addPage, this::addShowPage, signed -> verifyCertificate(file, signed, keys));
            } catch (JsonProcessingException e) {
                throw new IllegalArgumentException(
                        file + " is not a ruling or certificate: " + e.getOriginalMessage(), e);
            }
        }
        verifyPages();
        checkedCertificates.forEach(this::reportCertificate);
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
            CheckedCertificate checked =
                    signed.hasShowType() ? checkContent(signed.verifyShow(keys)) : checkContent(signed.verify(keys));
            checkedCertificates.add(checked);
            newestCertificates.merge(
                    checked.question(),
                    checked,
                    BinaryOperator.maxBy(
                            Comparator.comparingInt(other -> other.judgements().size())));
        } catch (SignatureException e) {
            reportFailure("certificate in " + file + ": " + e.getMessage());
        }
    }

    private CheckedCertificate checkContent(Certificate content) {
        return new CheckedCertificate(
                describeQuestion("room_id", content.roomId(), content.question()),
                content.digest(),
                content.judgements().stream()
                        .map(judgement -> new JudgementEffect(judgement.playerId(), judgement.answerKey()))
                        .toList(),
                content.roomClosed(),
                describeOutcome(content.voided(), content.winner(), content.judgementsMayBeMissing()),
                formatContent(content));
    }

    private CheckedCertificate checkContent(ShowCertificate content) {
        return new CheckedCertificate(
                describeQuestion("show_id", content.showId(), content.question()),
                content.digest(),
                content.judgements().stream()
                        .map(judgement -> new JudgementEffect(judgement.playerId(), judgement.answerKey()))
                        .toList(),
                content.showClosed(),
                describeOutcome(content.voided(), content.winner(), content.judgementsMayBeMissing()),
                formatContent(content));
    }

    private @Nullable String formatContent(Object content) {
        return printCertificates ? new String(HostJson.encode(content), StandardCharsets.UTF_8) : null;
    }

    private static String describeOutcome(boolean voided, @Nullable String winner, boolean judgementsMayBeMissing) {
        return "voided=" + voided + " current_winner=" + winner
                + (judgementsMayBeMissing ? " judgements_may_be_missing=true" : "");
    }

    private void reportCertificate(CheckedCertificate checked) {
        CheckedCertificate newest = Objects.requireNonNull(newestCertificates.get(checked.question()));
        int judgementCount = checked.judgements().size();
        String subject = "certificate " + checked.question();
        String details = " digest=" + checked.digest() + " judgement_count=" + judgementCount;
        Optional<String> mismatch = findDigestMismatch(checked.digest());
        if (mismatch.isPresent()) {
            reportFailure(subject + ": " + mismatch.get());
        } else if (!checked.digest().equals(newest.digest())
                || !checked.judgements().equals(newest.judgements().subList(0, judgementCount))) {
            reportFailure(subject + details + ": another certificate has a different digest or different judgements");
        } else if (checked.isFinal() && judgementCount < newest.judgements().size()) {
            reportFailure(subject + details + ": final=true, but another certificate has judgement_count="
                    + newest.judgements().size() + "; a restore or a recovery has lost the close or a judgement");
        } else if (judgementCount < newest.judgements().size()) {
            printLine("SUPERSEDED " + subject + details + ": another certificate has judgement_count="
                    + newest.judgements().size());
        } else {
            printLine("OK " + subject + details + " " + checked.outcome() + " final=" + checked.isFinal());
            if (checked.json() != null) {
                spec.commandLine().getOut().println(checked.json());
            }
        }
    }

    private void addPage(Ruling page) {
        if (pages.isEmpty() || !describeRuling(page).equals(describeRuling(pages.getFirst()))) {
            verifyPages();
        }
        pages.add(page);
    }

    private void addShowPage(ShowRuling page) {
        if (showPages.isEmpty() || !describeRuling(page).equals(describeRuling(showPages.getFirst()))) {
            verifyPages();
        }
        showPages.add(page);
    }

    private void verifyPages() {
        if (!pages.isEmpty()) {
            Ruling header = pages.getFirst().withRanking(List.of());
            checkedRulings.add(new CheckedRuling(describeRuling(header), header, RulingVerifier.findDefect(pages)));
            pages.clear();
        }
        if (!showPages.isEmpty()) {
            ShowRuling header = showPages.getFirst().withRanking(List.of());
            checkedRulings.add(new CheckedRuling(
                    describeRuling(header), ShowVerifier.toRoomRuling(header), ShowVerifier.findDefect(showPages)));
            showPages.clear();
        }
    }

    private void reportRuling(CheckedRuling checked) {
        Ruling ruling = checked.header();
        findDigestMismatch(ruling.digest())
                .or(() -> findUnsignedDigest(checked))
                .or(checked::defect)
                .ifPresentOrElse(
                        defect -> reportFailure(checked.question() + ": " + defect),
                        () -> printLine("OK " + checked.question() + " ranked_count=" + ruling.rankedCount()
                                + " digest=" + ruling.digest() + " winner=" + ruling.winner() + " signature="
                                + (keysFile == null ? "unchecked" : "valid")));
    }

    private Optional<String> findDigestMismatch(String digest) {
        return expectedDigest == null || expectedDigest.equalsIgnoreCase(digest)
                ? Optional.empty()
                : Optional.of("digest=" + digest + ", but --digest=" + expectedDigest);
    }

    private Optional<String> findUnsignedDigest(CheckedRuling checked) {
        Ruling ruling = checked.header();
        CheckedCertificate newest = newestCertificates.get(checked.question());
        String signedDigest = newest == null ? null : newest.digest();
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
        return describeQuestion("room_id", ruling.roomId(), ruling.question());
    }

    private static String describeRuling(ShowRuling ruling) {
        return describeQuestion("show_id", ruling.showId(), ruling.question());
    }

    private static String describeQuestion(String idField, String id, int question) {
        return idField + "=" + id + " question=" + question;
    }
}
