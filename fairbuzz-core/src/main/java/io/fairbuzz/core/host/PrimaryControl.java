package io.fairbuzz.core.host;

import io.fairbuzz.core.log.LogRecord;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** What {@link RoomCommands} needs of the primary. Callbacks run on the shard's thread, and not at all once the term has ended. */
public interface PrimaryControl {
    /** Proposes {@code record} without delay. Right after it is applied, {@code completion} learns whether it took effect. */
    void commitRecord(LogRecord record, Consumer<Boolean> completion);

    /** Runs {@code action} once every record proposed so far is committed. */
    void runAfterCommit(Runnable action);

    /** Returns whether a proposed record that is not applied yet matches {@code filter}. */
    boolean hasPendingRecord(Predicate<LogRecord> filter);

    /** Sends a command to the primary of {@code shard}. Any loss or timeout gives a failure as the reply. */
    void sendRequest(int shard, HostRequest request, Consumer<HostReply> onReply);

    /** Returns the protocol version that every member reads. */
    int getProtocolVersion();

    /** Returns the time on the clock of {@link RoomCommands#runTimers}. */
    long readClock();

    /** Rules the room's open question without a winner, unless it is being ruled already. */
    void voidOpenQuestion(String roomId, int question);

    /** Rules the room's open question on its accepted answers, unless it is being ruled already. */
    void closeOpenQuestion(String roomId, int question);

    AwaitedPlayers listAwaitedPlayers(String roomId, int question);

    /** Reports a committed disqualification from a question that has no ruling yet. */
    void recordDisqualification(String roomId, int question, String playerId);

    /** Ends the connections of a player or spectator, and proposes the release of the seat. */
    void removePlayer(String roomId, String playerId, boolean banned);

    /** Removes a bounded number of the players and spectators of a closed room, and returns whether any remain. */
    boolean removeSomeMembers(String roomId);

    /** Runs {@code action} once the room's connections have been sent their current standings, or after a timeout. */
    void runAfterStandings(String roomId, Runnable action);

    /** Sends the committed media list and message to the room's connections, if they have changed. */
    void sendAnnouncements(String roomId);

    MediaProgress getMediaProgress(String roomId);

    /** Sends the outcome of a ruled question that has judgements to the room's connections. */
    void announceOutcome(String roomId, int question);
}
