package io.fairbuzz.core.host;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.Withholding;

/** No room of a bulk opening reveals the correct choices before the primary's clock {@code clockId} shows {@code earliestAt}. */
public record RevealTime(long clockId, long earliestAt) implements Encodable {
    /** Returns the setting of an opening that is proposed when the clock {@code proposerClockId} shows {@code proposedAt}. */
    public Withholding toWithholding(long proposerClockId, long proposedAt) {
        return proposerClockId == clockId && earliestAt > proposedAt
                ? new Withholding(earliestAt - proposedAt)
                : Withholding.NO_SECRET_TIME;
    }

    /** Returns {@code settings} with the secret time of {@link #toWithholding}. They are withheld for the window unless they state another publication. */
    public QuestionSettings applyTo(QuestionSettings settings, long proposerClockId, long proposedAt) {
        long secretMicros = toWithholding(proposerClockId, proposedAt).secretMicros();
        return settings.unwithheldSecretMicros() != null
                ? settings.withUnwithheldSecret(secretMicros)
                : settings.withWithholding(new Withholding(secretMicros, settings.awaitsRelease(), null));
    }

    static RevealTime read(BinaryReader reader) {
        return new RevealTime(reader.readLong(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(clockId).writeNumber(earliestAt);
    }
}
