package io.fairbuzz.core.show;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.core.model.ShowVerdict;
import io.fairbuzz.core.partition.RankSlice;
import io.fairbuzz.core.partition.SortKeyRange;
import io.fairbuzz.core.timing.RemoteReading;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request from a show's coordinator or ranker to a shard's primary. Each may be lost, delayed or repeated. */
public sealed interface PartRequest extends Encodable {
    /** Answered with {@link PartReply.ClockReading}. */
    record ReadClock() implements PartRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(1);
        }
    }

    /**
     * Opens the question in the part's rooms, and continues like {@link AwaitSeal}.
     *
     * @param firstPromptEarliest no prompt of the show precedes this time of the clock {@code clockId}, or {@link RemoteReading#NONE}
     * @param stopReason null unless the host has closed or voided the question
     */
    record OpenPart(
            ShowPart part,
            QuestionSettings settings,
            long clockId,
            long firstPromptEarliest,
            CloseEvidence.@Nullable Reason stopReason)
            implements PartRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(2)
                    .writeValue(part)
                    .writeValue(settings)
                    .writeNumber(clockId)
                    .writeNumber(firstPromptEarliest)
                    .writeEnum(stopReason);
        }
    }

    /** A long poll, which is answered with {@link PartReply.Sealed} or {@link PartReply.Pending}. */
    record AwaitSeal(ShowQuestionId id) implements PartRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3).writeValue(id);
        }
    }

    /**
     * Makes the receiver the ranker of {@code range}. Answered with {@link PartReply.Ranked} once every part has its ranks.
     *
     * @param shards those of all parts, in the order that decides between equal keys
     * @param closingAnswerCount buzzer mode's {@code answer_count}, or 0
     * @param regraded whether the runs are those of {@link RegradeAnswers}
     */
    record RankRange(
            ShowQuestionId id,
            List<Integer> shards,
            SortKeyRange range,
            boolean dropsRepeats,
            int closingAnswerCount,
            boolean regraded)
            implements PartRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(4).writeValue(id).writeNumber(shards.size());
            shards.forEach(writer::writeNumber);
            writer.writeValue(range)
                    .writeBoolean(dropsRepeats)
                    .writeNumber(closingAnswerCount)
                    .writeBoolean(regraded);
        }
    }

    /** Answered with {@link PartReply.Slice}. */
    record GetSlice(ShowQuestionId id, SortKeyRange range, boolean regraded) implements PartRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(5).writeValue(id).writeValue(range).writeBoolean(regraded);
        }
    }

    /** Answered with {@link PartReply.Done} at once: the part only collects the ranks. */
    record AddRanks(ShowQuestionId id, RankSlice ranks, boolean regraded) implements PartRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(6).writeValue(id).writeValue(ranks).writeBoolean(regraded);
        }
    }

    /** Logs the collected ranks of all ranges. Answered with {@link PartReply.Report} after their commit. */
    record CommitRanks(ShowQuestionId id, long cutoffMicros, boolean regraded) implements PartRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(7).writeValue(id).writeNumber(cutoffMicros).writeBoolean(regraded);
        }
    }

    /** Needs the ranks, which tell the answers that count. Answered with {@link PartReply.NearestChoice}. */
    record FindNearestChoice(ShowQuestionId id) implements PartRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(220).writeValue(id);
        }
    }

    /** Makes a second run, in which only the show's {@code nearestChoice} is correct. Answered with {@link PartReply.Done}. */
    record RegradeAnswers(ShowQuestionId id, @Nullable String nearestChoice) implements PartRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(221).writeValue(id).writeString(nearestChoice);
        }
    }

    /** Needs the ranks. Answered with {@link PartReply.ChoiceCounts} for those of {@code choices} that the part's ranked answers have. */
    record CountChoices(ShowQuestionId id, long cutoffMicros, List<String> choices) implements PartRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(222).writeValue(id).writeNumber(cutoffMicros).writeStrings(choices);
        }
    }

    /** Answered with {@link PartReply.Done} once {@code verdict} is committed in the part. */
    record ApplyVerdict(ShowPart part, ShowVerdict verdict) implements PartRequest {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(8).writeValue(part).writeValue(verdict);
        }
    }

    static PartRequest read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new ReadClock();
            case 2 ->
                new OpenPart(
                        ShowPart.read(reader),
                        QuestionSettings.read(reader),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readOptionalEnum(CloseEvidence.Reason.values()));
            case 3 -> new AwaitSeal(ShowQuestionId.read(reader));
            case 4 ->
                new RankRange(
                        ShowQuestionId.read(reader),
                        reader.readList(BinaryReader::readInt),
                        SortKeyRange.read(reader),
                        reader.readBoolean(),
                        reader.readInt(),
                        reader.readBoolean());
            case 5 -> new GetSlice(ShowQuestionId.read(reader), SortKeyRange.read(reader), reader.readBoolean());
            case 6 -> new AddRanks(ShowQuestionId.read(reader), RankSlice.read(reader), reader.readBoolean());
            case 7 -> new CommitRanks(ShowQuestionId.read(reader), reader.readLong(), reader.readBoolean());
            case 220 -> new FindNearestChoice(ShowQuestionId.read(reader));
            case 221 -> new RegradeAnswers(ShowQuestionId.read(reader), reader.readOptionalString());
            case 222 ->
                new CountChoices(
                        ShowQuestionId.read(reader), reader.readLong(), reader.readList(BinaryReader::readString));
            case 8 -> new ApplyVerdict(ShowPart.read(reader), ShowVerdict.read(reader));
            default -> throw reader.createTagError(PartRequest.class);
        };
    }
}
