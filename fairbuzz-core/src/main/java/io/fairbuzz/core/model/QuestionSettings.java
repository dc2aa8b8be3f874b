package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.NodeProtocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A validated question body.
 *
 * @param correctChoices empty if the host grades the answers
 * @param allowedPlayers the only players who may answer, unless they are in {@code excludedPlayers}. Null allows every player, and
 *     an empty list none
 * @param bodyHash lowercase hex hash of the canonical request body; equal hashes identify a retry
 * @param withholding null if the ruling is published at its commit
 * @param unwithheldSecretMicros the {@link Withholding#secretMicros} of a bulk opening that withholds no ruling, and otherwise null
 */
public record QuestionSettings(
        String promptJson,
        long answerWindowMicros,
        long minReactionMicros,
        @Nullable List<String> correctChoices,
        @Nullable CloseAfter closeAfter,
        List<String> excludedPlayers,
        @Nullable List<String> allowedPlayers,
        String bodyHash,
        @Nullable Withholding withholding,
        Scoring scoring,
        @Nullable Long unwithheldSecretMicros)
        implements Encodable {
    /** Creates settings without {@link #unwithheldSecretMicros}. */
    public QuestionSettings(
            String promptJson,
            long answerWindowMicros,
            long minReactionMicros,
            @Nullable List<String> correctChoices,
            @Nullable CloseAfter closeAfter,
            List<String> excludedPlayers,
            @Nullable List<String> allowedPlayers,
            String bodyHash,
            @Nullable Withholding withholding,
            Scoring scoring) {
        this(
                promptJson,
                answerWindowMicros,
                minReactionMicros,
                correctChoices,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                bodyHash,
                withholding,
                scoring,
                null);
    }

    /** Creates settings with exact grading and without points. */
    public QuestionSettings(
            String promptJson,
            long answerWindowMicros,
            long minReactionMicros,
            @Nullable List<String> correctChoices,
            @Nullable CloseAfter closeAfter,
            List<String> excludedPlayers,
            @Nullable List<String> allowedPlayers,
            String bodyHash,
            @Nullable Withholding withholding) {
        this(
                promptJson,
                answerWindowMicros,
                minReactionMicros,
                correctChoices,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                bodyHash,
                withholding,
                Scoring.DEFAULT);
    }

    /** Creates settings whose ruling is published at once. */
    public QuestionSettings(
            String promptJson,
            long answerWindowMicros,
            long minReactionMicros,
            @Nullable List<String> correctChoices,
            @Nullable CloseAfter closeAfter,
            List<String> excludedPlayers,
            @Nullable List<String> allowedPlayers,
            String bodyHash) {
        this(
                promptJson,
                answerWindowMicros,
                minReactionMicros,
                correctChoices,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                bodyHash,
                null,
                Scoring.DEFAULT);
    }

    /** Creates settings without an allowlist. */
    public QuestionSettings(
            String promptJson,
            long answerWindowMicros,
            long minReactionMicros,
            @Nullable List<String> correctChoices,
            @Nullable CloseAfter closeAfter,
            List<String> excludedPlayers,
            String bodyHash) {
        this(
                promptJson,
                answerWindowMicros,
                minReactionMicros,
                correctChoices,
                closeAfter,
                excludedPlayers,
                null,
                bodyHash);
    }

    /** Buzzer mode: the cutoff falls to the {@code answerCount}-th fastest qualifying reaction plus {@code trailingMicros}. */
    public record CloseAfter(int answerCount, long trailingMicros) implements Encodable {
        static CloseAfter read(BinaryReader reader) {
            return new CloseAfter(reader.readInt(), reader.readLong());
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeNumber(answerCount).writeNumber(trailingMicros);
        }
    }

    public QuestionSettings withPlayerLists(List<String> excluded, @Nullable List<String> allowed, String newBodyHash) {
        return new QuestionSettings(
                promptJson,
                answerWindowMicros,
                minReactionMicros,
                correctChoices,
                closeAfter,
                excluded,
                allowed,
                newBodyHash,
                withholding,
                scoring,
                unwithheldSecretMicros);
    }

    public QuestionSettings withWithholding(Withholding added) {
        return new QuestionSettings(
                promptJson,
                answerWindowMicros,
                minReactionMicros,
                correctChoices,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                bodyHash,
                added,
                scoring);
    }

    public QuestionSettings withScoring(Scoring newScoring) {
        return new QuestionSettings(
                promptJson,
                answerWindowMicros,
                minReactionMicros,
                correctChoices,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                bodyHash,
                withholding,
                newScoring,
                unwithheldSecretMicros);
    }

    public QuestionSettings withUnwithheldSecret(long secretMicros) {
        return new QuestionSettings(
                promptJson,
                answerWindowMicros,
                minReactionMicros,
                correctChoices,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                bodyHash,
                null,
                scoring,
                secretMicros);
    }

    /** Returns the {@link Withholding#secretMicros} of any bulk opening that has logged one, and otherwise null. */
    public @Nullable Long findSecretMicros() {
        if (withholding != null && withholding.isBulkOpening()) {
            return withholding.secretMicros();
        }
        return unwithheldSecretMicros;
    }

    public boolean isGradedByHost() {
        return scoring.grading() == Grading.HOST;
    }

    /** Returns null if the question has no correct choices. */
    public @Nullable AnswerKey findAnswerKey() {
        return correctChoices == null ? null : new AnswerKey(scoring.grading(), correctChoices);
    }

    /** Returns null unless the question belongs to a show. */
    public @Nullable ShowLink getShowLink() {
        return withholding == null ? null : withholding.show();
    }

    /** Returns the ID of the room or show whose standings count this question of {@code roomId}, or null if it has no points. */
    public @Nullable String findStandingsId(String roomId) {
        ShowLink link = getShowLink();
        return scoring.points() == null ? null : link == null ? roomId : link.showId();
    }

    /** Returns whether the ruling is withheld until the host or a show releases it. */
    public boolean awaitsRelease() {
        return withholding != null && withholding.untilRelease();
    }

    /** Also omits the hash, against which each possible choice could be tested. */
    public QuestionSettings withoutCorrectChoices() {
        return new QuestionSettings(
                promptJson,
                answerWindowMicros,
                minReactionMicros,
                null,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                "",
                null,
                scoring);
    }

    public QuestionSettings withAllowlist(Allowlist allowlist) {
        return withPlayerLists(excludedPlayers, allowlist.playerIds(), allowlist.bodyHash());
    }

    /** Returns whether either list has {@code playerId}, in linear time. */
    public boolean listsPlayer(String playerId) {
        return excludedPlayers.contains(playerId) || (allowedPlayers != null && allowedPlayers.contains(playerId));
    }

    public int countListedPlayers() {
        return excludedPlayers.size() + (allowedPlayers == null ? 0 : allowedPlayers.size());
    }

    /** Returns the protocol version that a reader of these settings needs. */
    public int getProtocolVersion() {
        if (awaitsRelease() || unwithheldSecretMicros != null || !scoring.equals(Scoring.DEFAULT)) {
            return NodeProtocol.VERSION_6;
        }
        return withholding == null ? NodeProtocol.VERSION_4 : NodeProtocol.VERSION_5;
    }

    /** Returns about the most heap that a replica needs for these settings, as if each list element had its maximum size. */
    public long estimateHeapBytes() {
        return 2L * promptJson.length()
                + 250L * (correctChoices == null ? 0 : correctChoices.size())
                + 120L * countListedPlayers();
    }

    public static QuestionSettings read(BinaryReader reader) {
        Withholding withholding = reader.skipExtensionMarker() ? Withholding.read(reader) : null;
        String promptJson = reader.readString();
        Scoring scoring = reader.skipExtensionMarker() ? Scoring.read(reader) : Scoring.DEFAULT;
        long answerWindowMicros = reader.readLong();
        Long unwithheldSecretMicros = reader.skipExtensionMarker() ? reader.readLong() : null;
        return new QuestionSettings(
                promptJson,
                answerWindowMicros,
                reader.readLong(),
                reader.readOptional(source -> source.readList(BinaryReader::readString)),
                reader.readOptional(CloseAfter::read),
                reader.readList(BinaryReader::readString),
                reader.skipExtensionMarker() ? reader.readList(BinaryReader::readString) : null,
                reader.readHex(),
                withholding,
                scoring,
                unwithheldSecretMicros);
    }

    @Override
    public void write(BinaryWriter writer) {
        if (withholding != null) {
            writer.writeExtensionMarker().writeValue(withholding);
        }
        List<String> choices = correctChoices;
        writer.writeString(promptJson);
        if (!scoring.equals(Scoring.DEFAULT)) {
            writer.writeExtensionMarker().writeValue(scoring);
        }
        writer.writeNumber(answerWindowMicros);
        if (unwithheldSecretMicros != null) {
            writer.writeExtensionMarker().writeNumber(unwithheldSecretMicros);
        }
        writer.writeNumber(minReactionMicros)
                .writeOptional(choices == null ? null : target -> target.writeStrings(choices))
                .writeOptional(closeAfter)
                .writeStrings(excludedPlayers);
        if (allowedPlayers != null) {
            writer.writeExtensionMarker().writeStrings(allowedPlayers);
        }
        writer.writeHex(bodyHash);
    }
}
