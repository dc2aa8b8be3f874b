package io.fairbuzz.cli.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JavaCommandTest {
    @Test
    void omitsTheServerClassOptionFromJdk27() throws IOException {
        assertThat(JavaCommand.readNodeJvmOptions(26, "")).contains("-XX:+AlwaysActAsServerClassMachine");
        assertThat(JavaCommand.readNodeJvmOptions(27, "")).doesNotContain("-XX:+AlwaysActAsServerClassMachine");
    }

    @ParameterizedTest
    @CsvSource({"'', -XX:+UseG1GC", "-XX:+UseSerialGC, -XX:+UseSerialGC"})
    void nodeOnOneProcessorUsesG1UnlessAnotherCollectorIsSelected(String extraOption, String expectedOption)
            throws Exception {
        List<String> options =
                new ArrayList<>(JavaCommand.readNodeJvmOptions(Runtime.version().feature(), extraOption));
        options.addAll(List.of("-XX:ActiveProcessorCount=1", "-XX:+PrintCommandLineFlags", "-version"));
        Process process = new ProcessBuilder(JavaCommand.buildCommand(List.of(), options, List.of()))
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains(expectedOption);
        assertThat(process.waitFor()).isZero();
    }
}
