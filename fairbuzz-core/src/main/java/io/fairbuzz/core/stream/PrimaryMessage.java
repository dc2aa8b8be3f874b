package io.fairbuzz.core.stream;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.EarlierSessions;
import io.fairbuzz.core.model.HostMessage;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.MediaAnnouncement;
import io.fairbuzz.core.model.OutcomeNotice;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.QuestionRecap;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.core.model.Standing;
import io.fairbuzz.core.model.StandingsSummary;
import io.fairbuzz.core.model.WaitProgress;
import io.fairbuzz.core.timing.RemoteReading;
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

    /** {@code evictionCount} counts the room's removals and bans, and is 0 before protocol version 4. */
    record Welcome(int handle, RoomSettings settings, long evictionCount) implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(evictionCount == 0 ? 1 : 26).writeNumber(handle).writeValue(settings);
            if (evictionCount != 0) {
                writer.writeNumber(evictionCount);
            }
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
     *
     * @param cutoffMicros like {@code cutoffHoldMicros}, as in the last {@link Cutoff}
     * @param fanOutStartedAt a lower bound, on the gateway's clock, on when this primary first sent the question to any
     *     gateway. It is {@link RemoteReading#NONE} before protocol version 3, which encodes no {@code cutoffHoldMicros} either
     */
    record Prompt(
            String roomId,
            int question,
            String promptJson,
            long answerWindowMicros,
            long cutoffMicros,
            List<PromptRecipient> recipients,
            long cutoffHoldMicros,
            long fanOutStartedAt)
            implements PrimaryMessage {
        static Prompt read(BinaryReader reader, boolean hasReading) {
            return new Prompt(
                    reader.readString(),
                    reader.readInt(),
                    reader.readString()
                            .intern(), // Each gateway of a node receives a copy, which may wait in its queue.
                    reader.readLong(),
                    reader.readLong(),
                    reader.readList(PromptRecipient::read),
                    hasReading ? reader.readLong() : 0,
                    hasReading ? reader.readLong() : RemoteReading.NONE);
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(fanOutStartedAt == RemoteReading.NONE ? 3 : 30)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeString(promptJson)
                    .writeNumber(answerWindowMicros)
                    .writeNumber(cutoffMicros)
                    .writeList(recipients);
            if (fanOutStartedAt != RemoteReading.NONE) {
                writer.writeNumber(cutoffHoldMicros).writeNumber(fanOutStartedAt);
            }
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
            EarlierSessions earlierSessions,
            boolean passed,
            @Nullable JudgedAnswer judged)
            implements PrimaryMessage {
        static Resume read(BinaryReader reader, EarlierSessions earlierSessions) {
            return new Resume(
                    reader.readInt(),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.readLong(),
                    earlierSessions,
                    reader.readBoolean(),
                    reader.readOptional(JudgedAnswer::read));
        }

        @Override
        public void write(BinaryWriter writer) {
            if (earlierSessions.equals(EarlierSessions.UNKNOWN)) {
                writer.writeByte(4);
            } else {
                writer.writeByte(47).writeValue(earlierSessions);
            }
            writer.writeNumber(handle)
                    .writeBoolean(eligible)
                    .writeBoolean(newSession)
                    .writeNumber(elapsedMicros)
                    .writeBoolean(passed)
                    .writeOptional(judged);
        }
    }

    /**
     * Lowers the reaction time at which players pass.
     *
     * @param cutoffMicros the question's collection limit
     * @param holdMicros a connection is told no sooner than this long after its prompt; 0 before protocol version 3
     */
    record Cutoff(String roomId, int question, long cutoffMicros, long holdMicros) implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(holdMicros == 0 ? 5 : 31)
                    .writeString(roomId)
                    .writeNumber(question)
                    .writeNumber(cutoffMicros);
            if (holdMicros != 0) {
                writer.writeNumber(holdMicros);
            }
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

    record StandingRecipient(int handle, int rank, long points) implements Encodable {
        static StandingRecipient read(BinaryReader reader) {
            return new StandingRecipient(reader.readInt(), reader.readInt(), reader.readLong());
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeNumber(handle).writeNumber(rank).writeNumber(points);
        }
    }

    /** Follows a log record of protocol version 6, so every gateway reads it. */
    record Standings(StandingsSummary summary, List<Standing> top, List<StandingRecipient> recipients)
            implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(220).writeValue(summary).writeList(top).writeList(recipients);
        }
    }

    /** Follows a log record of protocol version 3, so every gateway reads it. */
    record Media(MediaAnnouncement announcement, List<Integer> handles) implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(70).writeValue(announcement).writeNumber(handles.size());
            handles.forEach(writer::writeNumber);
        }
    }

    /** Follows a log record of protocol version 6, so every gateway reads it. */
    record Message(HostMessage message, List<Integer> handles) implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(235).writeValue(message).writeNumber(handles.size());
            handles.forEach(writer::writeNumber);
        }
    }

    /** Has the gateway ping some connections, and send each {@link GatewayMessage.ReportActivity} at once. Needs protocol version 4. */
    record RequestPings() implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(57);
        }
    }

    /**
     * Has the gateway ping the connection, and report its next frame or its timeout. Needs protocol version 5.
     *
     * @param question the open question of a primary of release 0.5.0, which needs a timeout for each question; otherwise 0
     * @param superseded whether the client has joined anew, and may have abandoned this standby. Its timeouts then prove nothing
     *     until its next frame
     */
    record Probe(int handle, int question, boolean superseded) implements PrimaryMessage {
        public Probe(int handle, boolean superseded) {
            this(handle, 0, superseded);
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(130).writeNumber(handle).writeNumber(question).writeBoolean(superseded);
        }
    }

    /** For every main connection of the room that has the prompt. Needs protocol version 5. */
    record Progress(String roomId, WaitProgress progress) implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(131).writeString(roomId).writeValue(progress);
        }
    }

    /** Tells a main connection whether its player has a responsive standby. A join starts without one. Needs protocol version 6. */
    record StandbyState(int handle, boolean available) implements PrimaryMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(140).writeNumber(handle).writeBoolean(available);
        }
    }

    static PrimaryMessage read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> new Welcome(reader.readInt(), RoomSettings.read(reader), 0);
            case 2 -> new Disconnect(reader.readInt(), reader.readEnum(DisconnectReason.values()));
            case 3 -> Prompt.read(reader, false);
            case 4 -> Resume.read(reader, EarlierSessions.UNKNOWN);
            case 5 -> new Cutoff(reader.readString(), reader.readInt(), reader.readLong(), 0);
            case 6 -> new Reply(reader.readInt(), reader.readInt(), reader.readOptionalEnum(RefusalReason.values()));
            case 7 -> new Ruling(SharedRuling.read(reader), reader.readList(RulingRecipient::read));
            case 20 -> new Recap(reader.readInt(), QuestionRecap.read(reader));
            case 21 -> new Outcome(reader.readInt(), OutcomeNotice.read(reader));
            case 26 -> new Welcome(reader.readInt(), RoomSettings.read(reader), reader.readLong());
            case 30 -> Prompt.read(reader, true);
            case 31 -> new Cutoff(reader.readString(), reader.readInt(), reader.readLong(), reader.readLong());
            case 47 -> Resume.read(reader, EarlierSessions.read(reader));
            case 57 -> new RequestPings();
            case 70 -> new Media(MediaAnnouncement.read(reader), reader.readList(BinaryReader::readInt));
            case 235 -> new Message(HostMessage.read(reader), reader.readList(BinaryReader::readInt));
            case 130 -> new Probe(reader.readInt(), reader.readInt(), reader.readBoolean());
            case 131 -> new Progress(reader.readString(), WaitProgress.read(reader));
            case 140 -> new StandbyState(reader.readInt(), reader.readBoolean());
            case 220 ->
                new Standings(
                        StandingsSummary.read(reader),
                        reader.readList(Standing::read),
                        reader.readList(StandingRecipient::read));
            default -> throw reader.createTagError(PrimaryMessage.class);
        };
    }
}
