package io.fairbuzz.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.core.JsonParser;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.MalformedDataException;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.LogEntry;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.stream.ReplicaPacket;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ClientMessageCodec;
import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.json.JsonFields;
import io.fairbuzz.server.api.json.RequestDecoder;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.KeyFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * A Jazzer target for the frame, request and record decoders; docs/testing.md has the command. The first byte selects
 * the decoder. Any exception but the decoder's documented rejection, and any failed round trip, is a finding.
 */
public final class DecoderFuzzer {
    private interface Decoder {
        void decodeInput(byte[] input) throws IOException, MalformedMessageException;
    }

    private static final ClientSecurity SECURITY = ClientSecurity.fromKeys(KeyFile.generate());
    private static final List<Decoder> DECODERS = List.of(
            DecoderFuzzer::checkClientFrame,
            DecoderFuzzer::checkQuestion,
            body -> RequestDecoder.decodeRoom(body, 0),
            RequestDecoder::decodeReason,
            RequestDecoder::decodeBulkOpening,
            RequestDecoder::decodeTokenRequest,
            input -> ServerMessageCodec.decode(input, 0, input.length),
            input -> SECURITY.verifyPlayerToken(new String(input, UTF_8)),
            LogEntry::decode,
            input -> checkRecord(input, LogRecord::read),
            input -> checkRecord(input, GatewayPacket::read),
            input -> checkRecord(input, ReplicaPacket::read),
            input -> checkRecord(input, HostRequest::read),
            input -> checkRecord(input, HostReply::read),
            input -> checkRecord(input, PlayerResult::read),
            input -> checkRecord(input, RulingHeader::read));

    private DecoderFuzzer() {}

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        if (input.length == 0) {
            return;
        }
        try {
            DECODERS.get(Math.floorMod(input[0], DECODERS.size()))
                    .decodeInput(Arrays.copyOfRange(input, 1, input.length));
        } catch (ApiException | MalformedMessageException | MalformedDataException expected) {
            // The documented rejections.
        }
    }

    private static void checkClientFrame(byte[] input) throws MalformedMessageException {
        ClientMessage message = ClientMessageCodec.decode(input, 0, input.length);
        byte[] encoded = ClientMessageCodec.encode(message);
        assertThatCode(() -> assertThat(ClientMessageCodec.decode(encoded, 0, encoded.length))
                        .isEqualTo(message))
                .doesNotThrowAnyException();
    }

    /** The prompt is copied into players' frames, so it must be exactly one JSON value. */
    private static void checkQuestion(byte[] input) throws IOException {
        try (JsonParser parser = JsonFields.FACTORY.createParser(
                RequestDecoder.decodeQuestion(input).promptJson())) {
            assertThat(parser.nextToken()).isNotNull();
            assertThat(parser.skipChildren().nextToken()).isNull();
        }
    }

    private static void checkRecord(byte[] input, Function<BinaryReader, Encodable> decoder) {
        byte[] encoded = decoder.apply(new BinaryReader(input)).encode();
        assertThatCode(() -> assertThat(decoder.apply(new BinaryReader(encoded)).encode())
                        .isEqualTo(encoded))
                .doesNotThrowAnyException();
    }
}
