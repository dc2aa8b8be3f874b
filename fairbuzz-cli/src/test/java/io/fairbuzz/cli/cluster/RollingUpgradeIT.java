package io.fairbuzz.cli.cluster;

import io.fairbuzz.core.codec.NodeProtocol;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Upgrades from release 0.4.0, whose launcher .ci/run passes in {@code FAIRBUZZ_PREVIOUS_BIN}. */
@EnabledIfEnvironmentVariable(named = "FAIRBUZZ_PREVIOUS_BIN", matches = ".+")
class RollingUpgradeIT extends RollingUpgrade {
    RollingUpgradeIT() {
        super("FAIRBUZZ_PREVIOUS_BIN", NodeProtocol.VERSION_4);
    }
}
