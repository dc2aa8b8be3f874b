package io.fairbuzz.core.stream;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.OutcomeNotice;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.QuestionRecap;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.SharedRuling;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a primary tells a gateway. Every message states committed facts only.
 */
public sealed interface PrimaryMessage extends Encodable {
    /**
     * {@code hedged} is true if the player has other connections, which may get the prompt first.
     */
    record PromptRecipient(int handle, boolean eligible, boolean hedged) implements Encodable {
        static PromptRecipient read(BinaryReader reader) {
            return new PromptRecipient(reader.readInt(), reader.readBoolean(), reader.readBoolean());
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeNumber(handle).writeBoolean(eligible).writeBoolean(hedged);
        }
    }

    record RulingRecipient(int handle, PlayerOutcome outcome) implements Encodable {
        static RulingRecipient read(BinaryReader reader) {
            return new RulingRecipient(reader.readInt(), PlayerOutcome.read(reader));
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeNumber(handle).writeValue(outcome);
        }
    }

    record Welcome(int handle, RoomSettings settings) implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(1).writeNumber(handle).writeValue(settings);
        }
    }

    record Disconnect(int handle, DisconnectReason reason) implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(2).writeNumber(handle).writeEnum(reason);
        }
    }

    /**
     * Announces the open question. Without recipients it only precedes a {@link Resume} in the same batch.
     */
    record Prompt(
            String roomId,
            int question,
            String promptJson,
            long answerWindowMicros,
            long cutoffMicros,
            List<PromptRecipient> recipients)
            implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeString(promptJson)
                    .writeNumber(answerWindowMicros)
                    .writeNumber(cutoffMicros)
                    .writeList(recipients);
        }
    }

    /**
     * Adds a connection to the open question.
     *
     * @param newSession whether the session differs from the one seated when the question opened
     * @param elapsedMicros an underestimate of the question's age
     */
    record Resume(
            int handle,
            boolean eligible,
            boolean newSession,
            long elapsedMicros,

            boolean passed,
            @Nullable JudgedAnswer judged)
            implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(4)
                    .writeNumber(handle)
                    .writeBoolean(eligible)
                    .writeBoolean(newSession)
                    .writeNumber(elapsedMicros)
                    .writeBoolean(passed)
                    .writeOptional(judged);
        }
    }

    record Cutoff(String roomId, int question, long cutoffMicros) implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(5).writeString(roomId).writeNumber(question).writeNumber(cutoffMicros);
        }
    }

    /**
     * The verdict on an answer, or the acknowledgement of a pass.
     */
    record Reply(int handle, int submissionId, @Nullable RefusalReason refusal) implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(6).writeNumber(handle).writeNumber(submissionId).writeEnum(refusal);
        }
    }

    record Ruling(SharedRuling ruling, List<RulingRecipient> recipients) implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(7).writeValue(ruling).writeList(recipients);
        }
    }

    record Recap(int handle, QuestionRecap recap) implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(20).writeNumber(handle).writeValue(recap);
        }
    }

    record Outcome(int handle, OutcomeNotice notice) implements PrimaryMessage {
        /** As {@code handle}, addresses every connection of the room. */
        public static final int ALL_CONNECTIONS = 0;

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(21).writeNumber(handle).writeValue(notice);
        }
    }

    static PrimaryMessage read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new Welcome(reader.readInt(), RoomSettings.read(reader));
            case 2 -> new Disconnect(reader.readInt(), reader.readEnum(DisconnectReason.values()));
            case 3 ->
                new Prompt(
                        reader.readString(),
                        reader.readInt(),
                        reader.readString(),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readList(PromptRecipient::read));
            case 4 ->
                new Resume(
                        reader.readInt(),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readLong(),
                        reader.readBoolean(),
                        reader.readOptional(JudgedAnswer::read));
            case 5 -> new Cutoff(reader.readString(), reader.readInt(), reader.readLong());
            case 6 -> new Reply(reader.readInt(), reader.readInt(), reader.readOptionalEnum(RefusalReason.values()));
            case 7 -> new Ruling(SharedRuling.read(reader), reader.readList(RulingRecipient::read));
            case 20 -> new Recap(reader.readInt(), QuestionRecap.read(reader));
            case 21 -> new Outcome(reader.readInt(), OutcomeNotice.read(reader));
            default -> throw reader.createTagError(PrimaryMessage.class);
        };
    }
}
