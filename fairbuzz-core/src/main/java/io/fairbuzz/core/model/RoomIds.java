package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.NodeProtocol;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Room IDs have the form {@code r<shard>-<16 base-32 digits>}. The 80 random bits make an ID unique without a
 * counter, which a restored backup would rewind. A hidden partition has the prefix {@code p}, and a show, whose root
 * is stored like a room, has {@code s}. In a namespace, the form is {@code r<shard>-<namespace>-<digits>}, so that the ID
 * alone decides who may use it, also after its deletion or a restore.
 */
public final class RoomIds {
    private static final String ALPHABET = "0123456789abcdefghjkmnpqrstvwxyz";
    private static final int RANDOM_LENGTH = 16;
    private static final Pattern NAMESPACE = Pattern.compile("[a-z0-9][a-z0-9_-]{0,31}");
    private static final Pattern FORMAT =
            Pattern.compile("[rps](0|[1-9][0-9]{0,8})-(?:(" + NAMESPACE + ")-)??[0-9a-z]{" + RANDOM_LENGTH + "}");

    private RoomIds() {}

    public static String createRoomId(int shard, RandomGenerator random) {
        return createId("r", shard, random);
    }

    public static String createPartitionId(int shard, RandomGenerator random) {
        return createId("p", shard, random);
    }

    public static String createShowId(int shard, RandomGenerator random) {
        return createId("s", shard, random);
    }

    /** Returns false for the IDs of partitions and shows, and true for any other text. */
    public static boolean isVisible(String roomId) {
        return !isPartition(roomId) && !isShow(roomId);
    }

    public static boolean isPartition(String roomId) {
        return roomId.startsWith("p") && parseShard(roomId) >= 0;
    }

    public static boolean isShow(String roomId) {
        return roomId.startsWith("s") && parseShard(roomId) >= 0;
    }

    private static String createId(String prefix, int shard, RandomGenerator random) {
        StringBuilder roomId = new StringBuilder(prefix).append(shard).append('-');
        for (int index = 0; index < RANDOM_LENGTH; index++) {
            roomId.append(ALPHABET.charAt(random.nextInt(ALPHABET.length())));
        }
        return roomId.toString();
    }

    public static boolean isValidNamespace(String namespace) {
        return NAMESPACE.matcher(namespace).matches();
    }

    /** Returns null if {@code roomId} has no namespace, or is not a room ID. */
    public static @Nullable String parseNamespace(String roomId) {
        Matcher matcher = FORMAT.matcher(roomId);
        return matcher.matches() ? matcher.group(2) : null;
    }

    /** Replaces the namespace of the valid {@code roomId}, or removes it if {@code namespace} is null. */
    public static String replaceNamespace(String roomId, @Nullable String namespace) {
        return roomId.substring(0, roomId.indexOf('-') + 1)
                + (namespace == null ? "" : namespace + "-")
                + roomId.substring(roomId.length() - RANDOM_LENGTH);
    }

    /**
     * Returns the text that directly precedes, in the store's order, all IDs with the {@code prefix}, {@code shard} and {@code namespace}. They
     * are adjacent, because the store sorts by length and then by text.
     */
    public static String createLowerBound(char prefix, int shard, String namespace) {
        return prefix + (shard + "-" + namespace + "-".repeat(1 + RANDOM_LENGTH));
    }

    /** Returns the protocol version that a node needs to parse {@code roomId}. */
    public static int getProtocolVersion(String roomId) {
        return isVisible(roomId) && parseNamespace(roomId) == null ? NodeProtocol.VERSION_4 : NodeProtocol.VERSION_6;
    }

    /** Returns the shard of {@code roomId}, or -1 if it is not a room ID. */
    public static int parseShard(String roomId) {
        Matcher matcher = FORMAT.matcher(roomId);
        return matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
    }
}
