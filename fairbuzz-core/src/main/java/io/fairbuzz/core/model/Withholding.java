package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * Marks a question whose ruling only hosts get before its release.
 *
 * @param secretMicros for how long after the proposal of this opening no room reveals the correct choices
 * @param untilRelease false if the release follows the answer window, and true if the host or the show causes it
 * @param show null unless the question belongs to a show
 */
public record Withholding(
        long secretMicros, boolean untilRelease, @Nullable ShowLink show) implements Encodable {
    /** For an opening that may follow another room's reveal. */
    public static final Withholding NO_SECRET_TIME = new Withholding(0);

    /** Exceeds every duration, and can be added to a clock reading. */
    private static final long UNLIMITED_MICROS = Long.MAX_VALUE / 4;

    /** For an ordinary room's question that the host releases. */
    public static final Withholding UNTIL_RELEASE = new Withholding(UNLIMITED_MICROS, true, null);

    /** Withholds until the answer window has passed. */
    public Withholding(long secretMicros) {
        this(secretMicros, false, null);
    }

    public static Withholding createForShow(ShowLink link) {
        return new Withholding(UNLIMITED_MICROS, true, link);
    }

    static Withholding read(BinaryReader reader) {
        return reader.skipExtensionMarker()
                ? new Withholding(UNLIMITED_MICROS, true, reader.readOptional(ShowLink::read))
                : new Withholding(reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        if (untilRelease) {
            writer.writeExtensionMarker().writeOptional(show);
        } else {
            writer.writeNumber(secretMicros);
        }
    }
}
