package io.fairbuzz.core.host;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.JoinCode;
import io.fairbuzz.core.archive.WriteOutcomeStore;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.model.Regrade;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Gives all attempts of one host write the same outcome, also across failovers. A primary has applied every record of
 * earlier terms, so an attempt's predecessor is either pending here, or its outcome is stored, or it had no effect.
 */
public final class WriteDeduplicator {
    private static final int WRITE_ID_BYTES = 16;

    /** The refusals whose cause can end, after which a delayed attempt would take effect. */
    private static final Set<HostReply.Reason> TEMPORARY_REFUSALS = Set.of(
            HostReply.Reason.PREVIOUS_QUESTION_OPEN,
            HostReply.Reason.QUESTION_OUT_OF_ORDER,
            HostReply.Reason.QUESTION_NOT_FOUND,
            HostReply.Reason.QUESTION_OPEN,
            HostReply.Reason.RULING_UNRELEASED,
            HostReply.Reason.PLAYER_NOT_FOUND);

    @FunctionalInterface
    public interface Write {
        /** If {@code applied}, an earlier attempt has taken effect, and this one may only complete it. */
        void runWrite(boolean applied, Consumer<HostReply> reply);
    }

    private final WriteOutcomeStore outcomes;
    private final PrimaryControl primary;
    private final Map<String, List<Consumer<HostReply>>> pendingReplies = new HashMap<>();

    public WriteDeduplicator(WriteOutcomeStore outcomes, PrimaryControl primary) {
        this.outcomes = outcomes;
        this.primary = primary;
    }

    /** The ID covers {@code command}, so that one key can serve every room of a bulk request. A retry may use another API key. */
    public static String computeWriteId(String idempotencyKey, HostRequest command) {
        BinaryWriter writer = new BinaryWriter().writeString(idempotencyKey);
        if (command instanceof HostRequest.OpenQuestion open) {
            writer.writeString(open.roomId())
                    .writeNumber(open.question())
                    .writeString(open.settings().bodyHash());
        } else if (command instanceof HostRequest.SetJoinCode(String roomId, JoinCode code) && code != null) {
            // Each attempt draws its own code.
            writer.writeValue(new HostRequest.SetJoinCode(roomId, code.withCode("")));
        } else if (command instanceof HostRequest.DisqualifyInShow judge) {
            // A regrade's default grading is unknown before the question exists.
            Regrade regrade = judge.judgement().regrade();
            writer.writeValue(judge.toJudge().withRegrade(null)).writeNumber(regrade == null ? 0 : regrade.number());
        } else {
            writer.writeValue(command.withActor(null));
        }
        return HexFormat.of().formatHex(Sha256.createDigest().digest(writer.toByteArray()), 0, WRITE_ID_BYTES);
    }

    /** Returns whether an earlier attempt determines the outcome of {@code writeId}. */
    public boolean hasEarlierAttempt(String writeId) {
        return pendingReplies.containsKey(writeId) || outcomes.findOutcome(writeId) != null;
    }

    /** Runs {@code write}, unless an attempt with {@code writeId} is pending or was refused. */
    public void submitWrite(String writeId, Write write, Consumer<HostReply> reply) {
        List<Consumer<HostReply>> replies = pendingReplies.computeIfAbsent(writeId, _ -> new ArrayList<>());
        replies.add(reply);
        if (replies.size() > 1) {
            return;
        }
        String outcome = outcomes.findOutcome(writeId);
        if (outcome == null || outcome.equals(WriteOutcomeStore.APPLIED)) {
            write.runWrite(outcome != null, result -> finishWrite(writeId, result));
        } else {
            sendReplies(writeId, new HostReply.Failure(HostReply.Reason.valueOf(outcome)));
        }
    }

    private void finishWrite(String writeId, HostReply result) {
        if (result instanceof HostReply.Failure(HostReply.Reason reason) && TEMPORARY_REFUSALS.contains(reason)) {
            primary.commitRecord(new LogRecord.RefuseWrite(writeId, reason.name()), _ -> sendReplies(writeId, result));
        } else {
            sendReplies(writeId, result);
        }
    }

    private void sendReplies(String writeId, HostReply result) {
        requireNonNull(pendingReplies.remove(writeId)).forEach(reply -> reply.accept(result));
    }
}
