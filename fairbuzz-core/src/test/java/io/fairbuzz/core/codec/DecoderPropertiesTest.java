package io.fairbuzz.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.stream.ReplicaPacket;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class DecoderPropertiesTest {
    static final List<Function<BinaryReader, Encodable>> DECODERS = List.of(
            LogRecord::read,
            GatewayPacket::read,
            ReplicaPacket::read,
            GatewayMessage::read,
            PrimaryMessage::read,
            HostRequest::read,
            HostReply::read,
            PlayerResult::read,
            RulingHeader::read);

    @Property(seed = "1")
    void numbersAndStringsSurvive(@ForAll long number, @ForAll String text) {
        var reader = new BinaryReader(
                new BinaryWriter().writeNumber(number).writeString(text).toByteArray());
        assertThat(reader.readLong()).isEqualTo(number);
        assertThat(reader.readString()).isEqualTo(text);
        assertThat(reader.hasRemaining()).isFalse();
    }

    @Test
    void randomBytesAreRefusedOrDecodeToAValueThatEncodesStably() {
        var random = new Random(1);
        for (var decoder : DECODERS) {
            int decodedCount = 0;
            for (int attempt = 0; attempt < 5000; attempt++) {
                // Small values are valid tags and lengths, so that decoding gets deep.
                byte[] bytes = new byte[random.nextInt(80)];
                for (int index = 0; index < bytes.length; index++) {
                    bytes[index] = (byte)
                            (index == 0
                                    ? random.nextInt(12)
                                    : random.nextInt(30) == 0 ? random.nextInt() : 2 * random.nextInt(3));
                }
                Encodable value;
                try {
                    value = decoder.apply(new BinaryReader(bytes));
                } catch (MalformedDataException expected) {
                    continue;
                }
                var reader = new BinaryReader(value.encode());
                assertThat(decoder.apply(reader).encode()).isEqualTo(value.encode());
                assertThat(reader.hasRemaining()).isFalse();
                decodedCount++;
            }
            assertThat(decodedCount).isBetween(100, 4900);
        }
    }
}
