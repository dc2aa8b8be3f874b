package io.fairbuzz.core.stream;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.Liveness;
import io.fairbuzz.core.timing.AnswerTiming;
import io.fairbuzz.core.timing.RemoteReading;

/** What a gateway tells a primary about one connection. */
public sealed interface GatewayMessage extends Encodable {
    /** Returns the gateway's number for the connection. */
    int handle();

    /**
     * Attaches a connection to its seat.
     *
     * @param welcomed whether this repeats a completed join, which must not displace another session
     * @param lastRuling the last question whose ruling the connection has received, or 0
     * @param connectionAgeMicros the time since the WebSocket handshake, or {@link Durations#UNKNOWN}
     * @param openedEarliest a lower bound on the primary's clock at that handshake, or {@link RemoteReading#NONE}
     * @param evictionCount that of the connection's last {@link PrimaryMessage.Welcome}, or 0
     */
    record Join(
            int handle,
            SessionIdentity identity,
            boolean welcomed,
            boolean away,
            int lastRuling,
            long tokenLifetimeMicros,
            long connectionAgeMicros,
            long openedEarliest,
            long evictionCount)
            implements GatewayMessage {
        /** The two times are unknown before protocol version 3. */
        static Join read(BinaryReader reader, long connectionAgeMicros, long openedEarliest, long evictionCount) {
            return new Join(
                    reader.readInt(),
                    SessionIdentity.read(reader),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.readInt(),
                    reader.readLong(),
                    connectionAgeMicros,
                    openedEarliest,
                    evictionCount);
        }

        @Override
        public void write(BinaryWriter writer) {
            if (evictionCount > 0) {
                writer.writeByte(26)
                        .writeNumber(connectionAgeMicros)
                        .writeNumber(openedEarliest)
                        .writeNumber(evictionCount);
            } else if (connectionAgeMicros == Durations.UNKNOWN) {
                writer.writeByte(1);
            } else {
                writer.writeByte(25).writeNumber(connectionAgeMicros).writeNumber(openedEarliest);
            }
            writer.writeNumber(handle)
                    .writeValue(identity)
                    .writeBoolean(welcomed)
                    .writeBoolean(away)
                    .writeNumber(lastRuling)
                    .writeNumber(tokenLifetimeMicros);
        }
    }

    /** An answer with a valid stamp, which arrived at least {@code heldMicros} ago. */
    record SubmitAnswer(int handle, int submissionId, int question, Answer answer, AnswerTiming timing, long heldMicros)
            implements GatewayMessage {
        static SubmitAnswer read(BinaryReader reader, boolean hasPromptDelays) {
            return new SubmitAnswer(
                    reader.readInt(),
                    reader.readInt(),
                    reader.readInt(),
                    Answer.read(reader),
                    AnswerTiming.read(reader, hasPromptDelays),
                    reader.readLong());
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(timing.hasPromptDelays() ? 30 : 2)
                    .writeNumber(handle)
                    .writeNumber(submissionId)
                    .writeNumber(question)
                    .writeValue(answer)
                    .writeValue(timing)
                    .writeNumber(heldMicros);
        }
    }

    record SubmitPass(int handle, int submissionId, int question) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(3).writeNumber(handle).writeNumber(submissionId).writeNumber(question);
        }
    }

    /**
     * The deadline has passed or, if not {@code expired}, a later frame has extended it.
     *
     * @param silenceMicros the time since the last frame of a silent connection, or {@link Durations#UNKNOWN} if it responds
     */
    record ReportExpiry(int handle, int question, boolean expired, long silenceMicros, long allowanceMicros)
            implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(4)
                    .writeNumber(handle)
                    .writeNumber(question)
                    .writeBoolean(expired)
                    .writeNumber(silenceMicros)
                    .writeNumber(allowanceMicros);
        }

        public boolean isSilent() {
            return silenceMicros != Durations.UNKNOWN;
        }
    }

    /** The connection is {@code away}, {@code silenceMicros} after its last frame, or has sent a frame again. */
    record ReportAway(int handle, boolean away, long silenceMicros) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(5).writeNumber(handle).writeBoolean(away).writeNumber(silenceMicros);
        }
    }

    /** The last message of a connection. {@code leaving} is true if the client gave up the seat; the primary confirms that with a {@link PrimaryMessage.Disconnect}. */
    record Detach(int handle, boolean leaving) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(6).writeNumber(handle).writeBoolean(leaving);
        }
    }

    record ReportTokenExpiry(int handle) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(20).writeNumber(handle);
        }
    }

    /** Precedes the {@link Detach} of a client that has ended or moved its session. {@code allowanceMicros} is that of its deadlines. Needs protocol version 3. */
    record ReportPlannedClose(int handle, long allowanceMicros, boolean moved) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(21)
                    .writeNumber(handle)
                    .writeNumber(allowanceMicros)
                    .writeBoolean(moved);
        }
    }

    /** Like {@link ReportPlannedClose}, for a close that a proxy may have sent instead of the client. Needs protocol version 4. */
    record ReportAmbiguousClose(int handle, long allowanceMicros) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(55).writeNumber(handle).writeNumber(allowanceMicros);
        }
    }

    /** Like {@link ReportPlannedClose}, for a page that may be reloading. Needs protocol version 4. */
    record ReportPageUnload(int handle, long allowanceMicros) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(58).writeNumber(handle).writeNumber(allowanceMicros);
        }
    }

    /** Precedes the {@link Detach} of a connection that the gateway has closed for its silence. Needs protocol version 4. */
    record ReportTimeout(int handle) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(56).writeNumber(handle);
        }
    }

    /**
     * Covers all connections of the gateway's node, in lower bounds on the primary's clock. Needs protocol version 4.
     *
     * @param departedAt only a primary of release 0.4.0 uses it, to tell the departure of its last client from an outage
     * @param massLossAt {@link RemoteReading#NONE} unless the node has had a further mass loss. Needs protocol version 6
     */
    record ReportActivity(long lastRoundTripAt, long departedAt, long lostAt, long massLossAt)
            implements GatewayMessage {
        static ReportActivity read(BinaryReader reader, long massLossAt) {
            return new ReportActivity(reader.readLong(), reader.readLong(), reader.readLong(), massLossAt);
        }

        /** No connection has this handle. */
        @Override
        public int handle() {
            return 0;
        }

        @Override
        public void write(BinaryWriter writer) {
            if (massLossAt == RemoteReading.NONE) {
                writer.writeByte(57);
            } else {
                writer.writeByte(59).writeNumber(massLossAt);
            }
            writer.writeNumber(lastRoundTripAt).writeNumber(departedAt).writeNumber(lostAt);
        }
    }

    /** Answers a {@link PrimaryMessage.Media}, so it needs no check of the protocol version. */
    record ReportMediaLoaded(int handle, int revision) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(70).writeNumber(handle).writeNumber(revision);
        }
    }

    /** The ending connection's page displayed the open question at least {@code ageMicros} ago. Needs protocol version 4. */
    record ReportDisplay(int handle, int question, long ageMicros) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(47).writeNumber(handle).writeNumber(question).writeNumber(ageMicros);
        }
    }

    /** The connection's shortest recent round trip has become known or has changed. Needs protocol version 4. */
    record ReportRoundTrip(int handle, long roundTripMicros) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(45).writeNumber(handle).writeNumber(roundTripMicros);
        }
    }

    /**
     * Follows a replayed {@link Join} whose gateway has had {@code question} for {@code minAgeMicros}. Needs protocol version 4.
     */
    record ReportQuestionAge(int handle, int question, long minAgeMicros) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(46).writeNumber(handle).writeNumber(question).writeNumber(minAgeMicros);
        }
    }

    /** The gateway sent no prompt of {@code question} before {@code sentEarliest}, on the primary's clock. Needs protocol version 6. */
    record ReportFirstPrompt(int handle, int question, long sentEarliest) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(235).writeNumber(handle).writeNumber(question).writeNumber(sentEarliest);
        }
    }

    /**
     * Follows a replayed {@link Join}. The primary of the previous term opened {@code question}, and sent it to no gateway before
     * {@code startedEarliest}, on the receiver's clock. Needs protocol version 6.
     */
    record ReportFanOut(int handle, int question, long startedEarliest) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(236).writeNumber(handle).writeNumber(question).writeNumber(startedEarliest);
        }
    }

    /** The {@code join} of a connection that began as a standby. Needs protocol version 5. */
    record JoinStandby(Join join) implements GatewayMessage {
        @Override
        public int handle() {
            return join.handle();
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(130).writeValue(join);
        }
    }

    /** Makes a standby a main connection. Needs protocol version 5. */
    record Promote(int handle) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(131).writeNumber(handle);
        }
    }

    /**
     * The connection's liveness has changed. Needs protocol version 5.
     *
     * @param question that of the last {@link PrimaryMessage.Probe}
     * @param confirmedRuling the last question whose ruling the client is known to have received here, or 0
     */
    record ReportLiveness(int handle, Liveness liveness, int question, int confirmedRuling) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(132)
                    .writeNumber(handle)
                    .writeEnum(liveness)
                    .writeNumber(question)
                    .writeNumber(confirmedRuling);
        }
    }

    /**
     * Precedes a {@link Detach}, and states the shortest round trip to the client's script. A proxy may answer the control pings
     * of {@link ReportRoundTrip} itself. Needs protocol version 5.
     */
    record ReportScriptRoundTrip(int handle, long roundTripMicros) implements GatewayMessage {
        @Override
        public void write(BinaryWriter writer) {
            writer.writeByte(133).writeNumber(handle).writeNumber(roundTripMicros);
        }
    }

    static GatewayMessage read(BinaryReader reader) {
        return switch (reader.readByte()) {
            case 1 -> Join.read(reader, Durations.UNKNOWN, RemoteReading.NONE, 0);
            case 2 -> SubmitAnswer.read(reader, false);
            case 3 -> new SubmitPass(reader.readInt(), reader.readInt(), reader.readInt());
            case 4 ->
                new ReportExpiry(
                        reader.readInt(), reader.readInt(), reader.readBoolean(), reader.readLong(), reader.readLong());
            case 5 -> new ReportAway(reader.readInt(), reader.readBoolean(), reader.readLong());
            case 6 -> new Detach(reader.readInt(), reader.readBoolean());
            case 20 -> new ReportTokenExpiry(reader.readInt());
            case 21 -> new ReportPlannedClose(reader.readInt(), reader.readLong(), reader.readBoolean());
            case 25 -> Join.read(reader, reader.readLong(), reader.readLong(), 0);
            case 26 -> Join.read(reader, reader.readLong(), reader.readLong(), reader.readLong());
            case 30 -> SubmitAnswer.read(reader, true);
            case 45 -> new ReportRoundTrip(reader.readInt(), reader.readLong());
            case 46 -> new ReportQuestionAge(reader.readInt(), reader.readInt(), reader.readLong());
            case 47 -> new ReportDisplay(reader.readInt(), reader.readInt(), reader.readLong());
            case 55 -> new ReportAmbiguousClose(reader.readInt(), reader.readLong());
            case 56 -> new ReportTimeout(reader.readInt());
            case 57 -> ReportActivity.read(reader, RemoteReading.NONE);
            case 59 -> ReportActivity.read(reader, reader.readLong());
            case 58 -> new ReportPageUnload(reader.readInt(), reader.readLong());
            case 70 -> new ReportMediaLoaded(reader.readInt(), reader.readInt());
            case 130 -> {
                if (!(read(reader) instanceof Join join)) {
                    throw reader.createTagError(Join.class);
                }
                yield new JoinStandby(join);
            }
            case 235 -> new ReportFirstPrompt(reader.readInt(), reader.readInt(), reader.readLong());
            case 236 -> new ReportFanOut(reader.readInt(), reader.readInt(), reader.readLong());
            case 131 -> new Promote(reader.readInt());
            case 132 ->
                new ReportLiveness(
                        reader.readInt(), reader.readEnum(Liveness.values()), reader.readInt(), reader.readInt());
            case 133 -> new ReportScriptRoundTrip(reader.readInt(), reader.readLong());
            default -> throw reader.createTagError(GatewayMessage.class);
        };
    }
}
