package io.fairbuzz.loadtest.history;

import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the host of a room judged and deleted, and what it read afterward. */
public final class JudgementHistory {
    /** A read of an outcome that began after {@code judgement} was acknowledged. */
    public record OutcomeRead(Judgement judgement, Outcome outcome) {}

    /** An answer past the cutoff that the host has read as accepted. */
    public record UnrankedAnswer(int question, String playerId) {}

    /**
     * A room with one ruling whose deletion was acknowledged.
     *
     * @param readStatuses the statuses of later reads of the ruling through the cluster
     * @param localStatuses those of reads from each node's own store after the run
     */
    public record Deletion(String roomId, List<Integer> readStatuses, List<Integer> localStatuses) {}

    /** In the order of their acknowledgement. */
    public List<Judgement> acknowledged = new ArrayList<>();

    public List<OutcomeRead> reads = new ArrayList<>();
    public List<Deletion> deletions = new ArrayList<>();

    /** Only the winners that a judgement names are read. */
    public List<UnrankedAnswer> unrankedAnswers = new ArrayList<>();

    /** The feed's events of this room and the deleted ones, read after the run. */
    public List<FeedEvent> events = new ArrayList<>();

    /** The error that ended the host's requests early. */
    public @Nullable String failure;
}
