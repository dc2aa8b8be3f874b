package io.fairbuzz.server.gateway;

import io.fairbuzz.core.model.EarlierSessions;
import io.fairbuzz.protocol.player.JsonBuffer;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import io.fairbuzz.protocol.player.StandingsCodec;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** A queued WebSocket frame. It is encoded when it is written, so a queued prompt or ruling shares its prefix. */
sealed interface OutboundFrame {

    void appendPayload(JsonBuffer output);

    default int getOpcode() {
        return FrameHeader.TEXT;
    }

    record Message(ServerMessage message) implements OutboundFrame {
        @Override
        public void appendPayload(JsonBuffer output) {
            ServerMessageCodec.encode(message, output);
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // The prefix is shared and never modified.
    record Prompt(
            byte[] prefix,
            String stamp,
            long elapsedMicros,
            boolean eligible,
            EarlierSessions earlierSessions,
            boolean passed)
            implements OutboundFrame {
        @Override
        public void appendPayload(JsonBuffer output) {
            ServerMessageCodec.appendResumeFields(
                    earlierSessions.minElapsedMicros(),
                    earlierSessions.maxElapsedMicros(),
                    earlierSessions.sessionHashes(),
                    passed,
                    output.appendRaw(prefix));
            ServerMessageCodec.appendPromptSuffix(stamp, elapsedMicros, eligible, output);
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // The prefix is shared and never modified.
    record Ruling(byte[] prefix, ServerMessage.Outcome outcome) implements OutboundFrame {
        @Override
        public void appendPayload(JsonBuffer output) {
            ServerMessageCodec.appendRulingSuffix(outcome, output.appendRaw(prefix));
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // The prefix is shared and never modified.
    record Standings(byte[] prefix, ServerMessage.Score you) implements OutboundFrame {
        @Override
        public void appendPayload(JsonBuffer output) {
            StandingsCodec.appendSuffix(you, output.appendRaw(prefix));
        }
    }

    /** A WebSocket ping control frame, whose payload is {@code id} in 4 bytes. */
    record ControlPing(int id) implements OutboundFrame {
        @Override
        public void appendPayload(JsonBuffer output) {
            output.appendRaw(ByteBuffer.allocate(Integer.BYTES).putInt(id).array());
        }

        @Override
        public int getOpcode() {
            return FrameHeader.PING;
        }
    }

    /** The reply to a WebSocket ping control frame. */
    @SuppressWarnings("ArrayRecordComponent") // The payload is never modified.
    record ControlPong(byte[] payload) implements OutboundFrame {
        @Override
        public void appendPayload(JsonBuffer output) {
            output.appendRaw(payload);
        }

        @Override
        public int getOpcode() {
            return FrameHeader.PONG;
        }
    }

    /** The last frame of a connection. {@code reason} is at most 123 ASCII characters (RFC 6455, section 5.5). */
    record Close(int code, String reason) implements OutboundFrame {
        @Override
        public void appendPayload(JsonBuffer output) {
            output.appendRaw(
                    ByteBuffer.allocate(Short.BYTES).putShort((short) code).array());
            output.appendRaw(reason.getBytes(StandardCharsets.US_ASCII));
        }

        @Override
        public int getOpcode() {
            return FrameHeader.CLOSE;
        }
    }
}
