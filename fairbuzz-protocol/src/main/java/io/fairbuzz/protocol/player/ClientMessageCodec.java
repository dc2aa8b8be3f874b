package io.fairbuzz.protocol.player;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.protocol.player.ClientMessage.Answer;
import io.fairbuzz.protocol.player.ClientMessage.Displayed;
import io.fairbuzz.protocol.player.ClientMessage.Join;
import io.fairbuzz.protocol.player.ClientMessage.Leave;
import io.fairbuzz.protocol.player.ClientMessage.Loaded;
import io.fairbuzz.protocol.player.ClientMessage.Pass;
import io.fairbuzz.protocol.player.ClientMessage.Pong;
import io.fairbuzz.protocol.player.ClientMessage.Promote;
import io.fairbuzz.protocol.player.MessageFields.Field;
import org.jspecify.annotations.Nullable;

/** Converts between client messages and the UTF-8 payload of a text frame. */
public final class ClientMessageCodec {
    private ClientMessageCodec() {}

    /** Decodes a payload and enforces each field's type and limit. Unknown fields are ignored. */
    public static ClientMessage decode(byte[] bytes, int offset, int length) throws MalformedMessageException {
        ClientMessage message = CanonicalMessageParser.tryParse(bytes, offset, length);
        return message != null ? message : decodeAnyForm(bytes, offset, length);
    }

    static ClientMessage decodeAnyForm(byte[] bytes, int offset, int length) throws MalformedMessageException {
        MessageFields fields = MessageFields.parse(bytes, offset, length);
        return switch (fields.getString(Field.TYPE)) {
            case "answer" ->
                new Answer(
                        fields.getInt(Field.QUESTION),
                        fields.getString(Field.STAMP),
                        fields.getMicros(Field.REACTION_US),
                        getChoice(fields));
            case "displayed" -> new Displayed(fields.getInt(Field.QUESTION));
            case "pong" ->
                new Pong(
                        fields.getLong(Field.ID, Long.MIN_VALUE, Long.MAX_VALUE),
                        fields.getBoolean(Field.UNLOADING, false));
            case "pass" -> new Pass(fields.getInt(Field.QUESTION));
            case "loaded" -> new Loaded(fields.getInt(Field.REVISION));
            case "leave" -> new Leave();
            case "promote" -> new Promote();
            case "join" ->
                new Join(
                        fields.getString(Field.TOKEN),
                        getSessionId(fields),
                        fields.getBoolean(Field.EXPLICIT_LEAVE, false),
                        fields.getBoolean(Field.ACCEPTS_TIMEOUTS, false),
                        fields.getBoolean(Field.STANDBY, false) ? fields.getString(Field.MAIN_NODE) : null);
            default ->
                throw new MalformedMessageException(
                        MalformedMessageException.UNKNOWN_TYPE,
                        "type must be join, pong, displayed, answer, pass, loaded, promote or leave");
        };
    }

    public static byte[] encode(ClientMessage message) {
        JsonBuffer output = new JsonBuffer();
        encode(message, output);
        return output.toByteArray();
    }

    /** Appends {@code message} to {@code output}. */
    public static void encode(ClientMessage message, JsonBuffer output) {
        if (message instanceof Join join) {
            output.appendSyntax("{\"type\":\"join\",\"token\":").appendString(join.token());
            output.appendSyntax(",\"session_id\":").appendString(join.sessionId());
            if (join.explicitLeave()) {
                output.appendSyntax(",\"explicit_leave\":true");
            }
            if (join.acceptsTimeouts()) {
                output.appendSyntax(",\"accepts_timeouts\":true");
            }
            if (join.mainNode() != null) {
                output.appendSyntax(",\"standby\":true,\"main_node\":").appendString(join.mainNode());
            }
        } else if (message instanceof Promote) {
            output.appendSyntax("{\"type\":\"promote\"");
        } else if (message instanceof Pong pong) {
            output.appendSyntax("{\"type\":\"pong\",\"id\":").appendNumber(pong.id());
            if (pong.unloading()) {
                output.appendSyntax(",\"unloading\":true");
            }
        } else if (message instanceof Displayed displayed) {
            output.appendSyntax("{\"type\":\"displayed\",\"question\":").appendNumber(displayed.question());
        } else if (message instanceof Pass pass) {
            output.appendSyntax("{\"type\":\"pass\",\"question\":").appendNumber(pass.question());
        } else if (message instanceof Loaded loaded) {
            output.appendSyntax("{\"type\":\"loaded\",\"revision\":").appendNumber(loaded.revision());
        } else if (message instanceof Leave) {
            output.appendSyntax("{\"type\":\"leave\"");
        } else if (message instanceof Answer answer) {
            output.appendSyntax("{\"type\":\"answer\",\"question\":").appendNumber(answer.question());
            output.appendSyntax(",\"stamp\":").appendString(answer.stamp());
            output.appendSyntax(",\"reaction_us\":").appendNumber(answer.reactionMicros());
            if (answer.choice() != null) {
                output.appendSyntax(",\"choice\":").appendString(answer.choice());
            }
        } else {
            throw new IllegalArgumentException("no encoding for " + message.getClass());
        }
        output.appendSyntax("}");
    }

    private static String getSessionId(MessageFields fields) throws MalformedMessageException {
        String sessionId = fields.getString(Field.SESSION_ID);
        if (sessionId.isEmpty()) {
            throw MessageFields.createFieldError(Field.SESSION_ID, "a non-empty string");
        }
        return sessionId;
    }

    private static @Nullable String getChoice(MessageFields fields) throws MalformedMessageException {
        String choice = fields.getOptionalString(Field.CHOICE);
        if (choice == null) {
            return null;
        }
        // An unpaired surrogate does not survive UTF-8, so a retry would differ from the stored answer.
        byte[] encoded = choice.getBytes(UTF_8);
        if (encoded.length > PlayerProtocol.MAX_CHOICE_BYTES || !new String(encoded, UTF_8).equals(choice)) {
            throw MessageFields.createFieldError(
                    Field.CHOICE, "at most " + PlayerProtocol.MAX_CHOICE_BYTES + " bytes of valid UTF-8");
        }
        return choice;
    }
}
