package io.fairbuzz.core.show;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.ChoiceCount;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.partition.RangePlanner;
import io.fairbuzz.core.partition.RunSlice;
import io.fairbuzz.core.partition.SortedRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reply to a {@link PartRequest}. */
public sealed interface PartReply extends Encodable {
    /** No primary answered, or it lacks what an earlier request gave to its predecessor. The request may have taken effect. */
    record Failed() implements PartReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(1);
        }
    }

    record Done() implements PartReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(2);
        }
    }

    record ClockReading(long clockId, long reading) implements PartReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3).writeNumber(clockId).writeNumber(reading);
        }
    }

    /** Some room of the part has no seal yet. */
    record Pending() implements PartReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(4);
        }
    }

    /** Every room of the part has a committed seal. {@code sample} is from {@link RangePlanner#createSample}. */
    record Sealed(CloseEvidence evidence, SortedRun sample) implements PartReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(5).writeValue(evidence).writeValue(sample);
        }
    }

    record Slice(RunSlice slice) implements PartReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(6).writeValue(slice);
        }
    }

    /** {@code closingMicros} is the reaction time of buzzer mode's closing answer, or {@link SortedRun#NO_CORRECT_ANSWER}. */
    record Ranked(int closingMicros) implements PartReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(7).writeNumber(closingMicros);
        }
    }

    /** {@code choice} is null if no answer of the part is a number. */
    record NearestChoice(@Nullable String choice) implements PartReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(220).writeString(choice);
        }
    }

    record ChoiceCounts(List<ChoiceCount> counts) implements PartReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(222).writeList(counts);
        }
    }

    record Report(PartReport report) implements PartReply {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(8).writeValue(report);
        }
    }

    static PartReply read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new Failed();
            case 2 -> new Done();
            case 3 -> new ClockReading(reader.readLong(), reader.readLong());
            case 4 -> new Pending();
            case 5 -> new Sealed(CloseEvidence.read(reader), SortedRun.read(reader));
            case 6 -> new Slice(RunSlice.read(reader));
            case 7 -> new Ranked(reader.readInt());
            case 8 -> new Report(PartReport.read(reader));
            case 220 -> new NearestChoice(reader.readOptionalString());
            case 222 -> new ChoiceCounts(reader.readList(ChoiceCount::read));
            default -> throw reader.createTagError(PartReply.class);
        };
    }
}
