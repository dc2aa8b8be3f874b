package io.fairbuzz.loadtest.faults;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a workload's {@code faults} list.
 *
 * @param offsetMs delay from the start of {@code round}, or from {@code trigger} if there is one. A negative offset
 *     from a trigger acts as 0.
 * @param durationMs time until the fault is undone or the node is restarted
 * @param share the share of the connections or players that a proxy's fault affects
 * @param singleDiskLoss if a node has not yet recovered from a lost disk, a disk loss hits that node in place of {@code
 *     target}, because durability assumes that only a minority of disks is lost. Set in random schedules.
 */
public record Fault(
        @JsonProperty("round") int round,
        @JsonProperty("offset_ms") long offsetMs,
        @JsonProperty("action") Action action,
        @JsonProperty("target") Target target,

        @JsonProperty("duration_ms") long durationMs,

        @JsonProperty("trigger") @Nullable Trigger trigger,
        @JsonProperty("share") double share,
        @JsonIgnore boolean singleDiskLoss) {

    public Fault(int round, long offsetMs, Action action, Target target, long durationMs, @Nullable Trigger trigger) {
        this(round, offsetMs, action, target, durationMs, trigger, 1, false);
    }

    Fault withAction(Action newAction) {
        return new Fault(round, offsetMs, newAction, target, durationMs, trigger, share, singleDiskLoss);
    }

    boolean isDiskLoss() {
        return action == Action.WIPE_DISK || action == Action.RESTORE_OLD_DISK;
    }

    /** An enum whose JSON form is the constant's name in lower case. */
    public interface JsonEnum {
        String name();

        @JsonValue
        default String getJsonName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public enum Action implements JsonEnum {
        /** SIGSTOP, then SIGCONT. */
        PAUSE,
        /** SIGKILL, then a restart. */
        KILL,
        /** SIGKILL of every node, whatever the target, then a restart. */
        KILL_ALL,
        /** No bytes pass between the target and the other nodes. Clients still reach it. */
        PARTITION,
        /** SIGKILL, then a restart with an empty data directory. */
        WIPE_DISK,
        /** SIGKILL, then a restart with the data directory of two rounds earlier. */
        RESTORE_OLD_DISK,
        /** SIGTERM, then a restart, at the earliest when the process has exited. */
        STOP,
        /** A drain through the host API, then its cancellation. A {@link #STOP} if the cluster refuses to drain. */
        DRAIN,
        /** A proxy holds the traffic of a share of the players' connections; with a share of 1, also of new ones. */
        STALL_CLIENTS,
        /** A proxy resets a share of the players' connections, once. */
        RESET_CLIENTS,
        /** A proxy holds every connection of a share of the players, including their new ones. */
        STALL_PLAYERS,
        /** SIGKILL of every node in the target's region, then a restart. */
        KILL_REGION;

        /** Returns whether the action is that of a proxy, which is in front of every node if the target is ANY. */
        public boolean isProxyFault() {
            return this == STALL_CLIENTS || this == RESET_CLIENTS || this == STALL_PLAYERS;
        }
    }

    public enum Target implements JsonEnum {
        /** The primary of the largest room. */
        PRIMARY,
        /** The node that holds most connections of the largest room. */
        GATEWAY,
        /** A node drawn from the seed. */
        ANY
    }

    public enum Trigger implements JsonEnum {
        /** The first ruling frame of the round that a player of the largest room reads. */
        FIRST_RANKING
    }
}
