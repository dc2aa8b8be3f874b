package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * Marks a question whose ruling only hosts get before its release.
 *
 * @param secretMicros in a bulk opening, a lower bound on the time from the proposal of this opening until one answer window
 *     after the first prompt in any room, or 0 if that is unknown. No room releases its ruling sooner
 * @param untilRelease false if the release follows the answer window, and true if the host or the show causes it. In
 *     a bulk opening, the host's release waits for the window too
 * @param show null unless the question belongs to a show
 */
public record Withholding(
        long secretMicros, boolean untilRelease, @Nullable ShowLink show) implements Encodable {
    /** For an opening that may follow another room's reveal. */
    public static final Withholding NO_SECRET_TIME = new Withholding(0);

    /** Exceeds every duration, and can be added to a clock reading. */
    private static final long UNLIMITED_MICROS = Long.MAX_VALUE / 4;

    /** For a question of one ordinary room that the host releases. */
    public static final Withholding UNTIL_RELEASE = new Withholding(UNLIMITED_MICROS, true, null);

    /** Withholds until the answer window has passed. */
    public Withholding(long secretMicros) {
        this(secretMicros, false, null);
    }

    public static Withholding createForShow(ShowLink link) {
        return new Withholding(UNLIMITED_MICROS, true, link);
    }

    public boolean isBulkOpening() {
        return secretMicros != UNLIMITED_MICROS;
    }

    static Withholding read(BinaryReader reader) {
        if (!reader.skipExtensionMarker()) {
            return new Withholding(reader.readLong());
        }
        return switch (reader.readByte()) {
            case 0 -> UNTIL_RELEASE;
            case 1 -> createForShow(ShowLink.read(reader));
            case 2 -> new Withholding(reader.readLong(), true, null);
            default -> throw reader.createTagError(Withholding.class);
        };
    }

    @Override
    public void write(BinaryWriter writer) {
        if (!untilRelease) {
            writer.writeNumber(secretMicros);
        } else if (show != null) {
            writer.writeExtensionMarker().writeByte(1).writeValue(show);
        } else if (isBulkOpening()) {
            writer.writeExtensionMarker().writeByte(2).writeNumber(secretMicros);
        } else {
            writer.writeExtensionMarker().writeByte(0);
        }
    }
}
