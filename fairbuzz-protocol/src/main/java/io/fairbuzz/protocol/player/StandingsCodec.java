package io.fairbuzz.protocol.player;

import io.fairbuzz.protocol.player.MessageFields.Field;
import io.fairbuzz.protocol.player.ServerMessage.Score;
import io.fairbuzz.protocol.player.ServerMessage.Standings;
import io.fairbuzz.protocol.player.ServerMessage.StandingsEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the {@code standings} message. It consists of a prefix, equal for all players of a room, and a suffix for one player. */
public final class StandingsCodec {
    private StandingsCodec() {}

    /** Appends all but the field {@code you}. */
    public static void appendPrefix(Standings standings, JsonBuffer output) {
        output.appendSyntax("{\"type\":\"standings\",\"question\":").appendNumber(standings.question());
        output.appendOptionalField(",\"show_id\":", standings.showId());
        output.appendSyntax(",\"judgement_count\":").appendNumber(standings.judgementCount());
        output.appendSyntax(",\"player_count\":").appendNumber(standings.playerCount());
        output.appendSyntax(",\"top\":[");
        String separator = "";
        for (StandingsEntry entry : standings.top()) {
            output.appendSyntax(separator).appendSyntax("{\"rank\":").appendNumber(entry.rank());
            output.appendSyntax(",\"player_id\":").appendString(entry.playerId());
            output.appendSyntax(",\"points\":").appendNumber(entry.points()).appendByte('}');
            separator = ",";
        }
        output.appendByte(']');
    }

    public static void appendSuffix(@Nullable Score you, JsonBuffer output) {
        if (you != null) {
            output.appendSyntax(",\"you\":{\"rank\":").appendNumber(you.rank());
            output.appendSyntax(",\"points\":").appendNumber(you.points()).appendByte('}');
        }
        output.appendByte('}');
    }

    static Standings decodeStandings(MessageFields fields) throws MalformedMessageException {
        List<StandingsEntry> top = new ArrayList<>();
        for (MessageFields entry : fields.getList(Field.TOP, MessageFields.class, "an array of objects")) {
            top.add(new StandingsEntry(entry.getInt(Field.RANK), entry.getString(Field.PLAYER_ID), getPoints(entry)));
        }
        MessageFields you =
                fields.hasValue(Field.YOU) ? fields.getValue(Field.YOU, MessageFields.class, "an object") : null;
        return new Standings(
                fields.getOptionalString(Field.SHOW_ID),
                fields.getInt(Field.QUESTION),
                fields.getInt(Field.JUDGEMENT_COUNT),
                fields.getInt(Field.PLAYER_COUNT),
                top,
                you == null ? null : new Score(you.getInt(Field.RANK), getPoints(you)));
    }

    private static long getPoints(MessageFields fields) throws MalformedMessageException {
        return fields.getLong(Field.POINTS, 0, Long.MAX_VALUE);
    }
}
