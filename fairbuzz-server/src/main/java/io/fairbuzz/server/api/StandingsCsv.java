package io.fairbuzz.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.core.model.Standing;
import java.io.ByteArrayOutputStream;
import java.util.regex.Pattern;

/**
 * Writes standings in the format of RFC 4180. The player ID is the first column, because a spreadsheet that expects semicolons honors
 * quotes only at the start of a line.
 */
final class StandingsCsv {
    /** Excel reads UTF-8 only after a byte order mark. */
    private static final String HEADER = "\uFEFFplayer_id,rank,points,win_count,correct_count\r\n";

    /** What a spreadsheet can read as a formula, a number, a boolean or a date. */
    private static final Pattern CONVERTIBLE = Pattern.compile(
            "\\P{L}.*|(?:true|false)\\s*|(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[ ./-]*[0-9][0-9 ,./:-]*",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private int rowCount;

    StandingsCsv() {
        output.writeBytes(HEADER.getBytes(UTF_8));
    }

    /** An apostrophe before the player ID keeps it text. An ID that starts with one gets another, so a reader can always remove it. */
    void appendRow(Standing standing) {
        String playerId = (CONVERTIBLE.matcher(standing.playerId()).matches() ? "'" : "") + standing.playerId();
        String row = "\"" + playerId.replace("\"", "\"\"") + "\"," + standing.rank() + "," + standing.points() + ","
                + standing.winCount() + "," + standing.correctCount() + "\r\n";
        output.writeBytes(row.getBytes(UTF_8));
        rowCount++;
    }

    int getRowCount() {
        return rowCount;
    }

    byte[] toByteArray() {
        return output.toByteArray();
    }
}
