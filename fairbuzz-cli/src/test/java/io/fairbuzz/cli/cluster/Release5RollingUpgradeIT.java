package io.fairbuzz.cli.cluster;

import io.fairbuzz.cli.storage.ReleasedLauncher;
import io.fairbuzz.core.codec.NodeProtocol;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Upgrades from release 0.5.0, while that release's Java clients, SDK and JavaScript host client use the features that it added. */
@EnabledIfEnvironmentVariable(named = Release5RollingUpgradeIT.LAUNCHER_VARIABLE, matches = ".+")
class Release5RollingUpgradeIT extends RollingUpgrade {
    static final String LAUNCHER_VARIABLE = "FAIRBUZZ_0_5_BIN";

    Release5RollingUpgradeIT() {
        super(LAUNCHER_VARIABLE, NodeProtocol.VERSION_5);
    }

    @Override
    Map<String, List<String>> buildClientCommands() throws IOException {
        String programDirectory = "src/test/resources/earlier-clients/";
        return Map.of(
                "java-clients",
                List.of(
                        System.getProperty("java.home") + "/bin/java",
                        "-cp",
                        ReleasedLauncher.findLibraryDirectory(LAUNCHER_VARIABLE) + "/*",
                        programDirectory + "PlayRooms.java"),
                "javascript-clients",
                List.of(
                        "node",
                        "--experimental-websocket",
                        programDirectory + "play-rooms.mjs",
                        Path.of(System.getenv(LAUNCHER_VARIABLE))
                                .resolveSibling("../web")
                                .toString()));
    }
}
