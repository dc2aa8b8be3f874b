package io.fairbuzz.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UrlAuthorityTest {
    @ParameterizedTest
    @CsvSource({
        "http://quiz_n1:7400/a, quiz_n1, 7400",
        "ws://quiz.1.7f3a/v1/play?node=n1, quiz.1.7f3a, -1",
        "https://n1.quiz.svc.cluster.local.:1, n1.quiz.svc.cluster.local., 1",
        "http://[fd00::1]:7400, [fd00::1], 7400"
    })
    void parsesTheNamesOfContainerPlatforms(URI url, String expectedHost, int expectedPort) {
        assertThat(UrlAuthority.parse(url)).isEqualTo(new UrlAuthority(expectedHost, expectedPort));
    }

    @ParameterizedTest
    @ValueSource(strings = {"localhost:7400", "http:///a", "http://a_b:port", "http://fd00::1"})
    void rejectsAUrlWithoutAValidHost(URI url) {
        assertThatThrownBy(() -> UrlAuthority.parse(url)).hasMessageContaining(url.toString());
    }
}
