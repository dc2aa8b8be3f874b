package io.fairbuzz.core.model;

import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Room IDs have the form {@code r<shard>-<16 base-32 digits>}. The 80 random bits make an ID unique without a
 * counter, which a restored backup would rewind.
 */
public final class RoomIds {
    private static final String ALPHABET = "0123456789abcdefghjkmnpqrstvwxyz";
    private static final int RANDOM_LENGTH = 16;
    private static final Pattern FORMAT = Pattern.compile("r(0|[1-9][0-9]{0,8})-[0-9a-z]{" + RANDOM_LENGTH + "}");

    private RoomIds() {}

    public static String createRoomId(int shard, RandomGenerator random) {
        StringBuilder roomId = new StringBuilder("r").append(shard).append('-');
        for (int index = 0; index < RANDOM_LENGTH; index++) {
            roomId.append(ALPHABET.charAt(random.nextInt(ALPHABET.length())));
        }
        return roomId.toString();
    }

    /** Returns the shard of {@code roomId}, or -1 if it is not a room ID. */
    public static int parseShard(String roomId) {
        Matcher matcher = FORMAT.matcher(roomId);
        return matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
    }
}
