package io.fairbuzz.protocol.media;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SealedMediaTest {
    private static final Media MEDIA = new Media("image/png", "secret content".getBytes(ISO_8859_1));

    @ParameterizedTest
    @CsvSource({"1, 65536", "65489, 65536", "65490, 131072", "4000000, 4194304"})
    void padsToAPowerOfTwoAndRestoresTheContent(int byteCount, int expectedSize) {
        byte[] content = new byte[byteCount];
        Arrays.fill(content, (byte) 7);
        SealedMedia sealed = SealedMedia.sealMedia(new Media("audio/ogg", content));
        Media unsealed = SealedMedia.unsealMedia(sealed.bytes(), sealed.key());
        assertThat(sealed.bytes()).hasSize(expectedSize);
        assertThat(unsealed.contentType()).isEqualTo("audio/ogg");
        assertThat(unsealed.content()).isEqualTo(content);
    }

    @Test
    void revealsNeitherTheContentNorARepetition() {
        SealedMedia first = SealedMedia.sealMedia(MEDIA);
        SealedMedia second = SealedMedia.sealMedia(MEDIA);
        assertThat(new String(first.bytes(), ISO_8859_1) + first)
                .doesNotContain("secret content", "image/png", first.key());
        assertThat(first.fileName()).isNotEqualTo(second.fileName());
        assertRefused(first.bytes(), second.key(), "key does not match");
    }

    @ParameterizedTest
    @CsvSource({"0, not sealed media", "4, format version 3", "5, corrupt", "17, corrupt", "65535, corrupt"})
    void refusesAModifiedByte(int index, String expectedMessage) {
        SealedMedia sealed = SealedMedia.sealMedia(MEDIA);
        sealed.bytes()[index] ^= 2;
        assertRefused(sealed.bytes(), sealed.key(), expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "image/svg+xml, 1, other than SVG",
        "text/html, 1, text/html",
        "image/png, 0, has 0",
        "image/png, 4000001, 1 to 4000000"
    })
    void refusesInvalidMedia(String contentType, int byteCount, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Media(contentType, new byte[byteCount]))
                .withMessageContaining(expectedMessage);
    }

    private static void assertRefused(byte[] bytes, String key, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> SealedMedia.unsealMedia(bytes, key))
                .withMessageContaining(expectedMessage);
    }
}
