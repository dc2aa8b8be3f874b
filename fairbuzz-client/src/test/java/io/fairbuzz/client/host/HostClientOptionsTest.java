package io.fairbuzz.client.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostClientOptionsTest {
    @Test
    void dropsTheNewlineOfASecretFile() {
        assertThat(HostClientOptions.of(List.of(URI.create("http://quiz_n1:7400")), "key\r\n")
                        .apiKey())
                .isEqualTo("key");
    }
}
