package io.fairbuzz.loadtest.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The history of one room, or one worker's part of it. */
public final class RoomHistory {
    public static final long DEFAULT_MAX_LINK_DELAY_MICROS = 3_000_000;

    public long maxLinkDelayUs = DEFAULT_MAX_LINK_DELAY_MICROS;
    public int roomIndex;
    public String roomId = "";

    /** A node ID, as of the start of the run, like those in {@link #replicas} and {@link #gateways}. */
    public String primary = "";

    public List<String> replicas = List.of();
    public Set<String> gateways = new TreeSet<>();

    /** One for each round on the worker that hosts the room, and empty on the others. */
    public List<QuestionRecord> questions = new ArrayList<>();

    public List<PlayerRecord> players = new ArrayList<>();

    /** Null unless this worker judged the room's questions. */
    public @Nullable JudgementHistory judgements;

    /** Whether several workers recorded the players. */
    public boolean merged;

    /** Adds another worker's part of this room, and returns this history. */
    public RoomHistory addPart(RoomHistory part) {
        merged = true;
        gateways.addAll(part.gateways);
        judgements = judgements == null ? part.judgements : judgements;
        questions.addAll(part.questions);
        players.addAll(part.players);
        return this;
    }

    /** Returns the time at which a player first read the ruling of {@code round}, or 0 if none did. */
    public long findFirstRulingReadAt(int round) {
        return players.stream()
                .map(player -> player.findRound(round))
                .mapToLong(record -> record == null ? 0 : record.rulingReadAt)
                .filter(readAt -> readAt != 0)
                .min()
                .orElse(0);
    }
}
