package io.fairbuzz.server.pages;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ModuleBundlerTest {
    @Test
    void definesEachModuleOnceAfterItsDependencies() {
        String script = bundleSources(
                Map.of(
                        "pages/main.js",
                        "import {\n  total as sum,\n} from '../lib/index.js';\nimport { limit } from '../lib/math.js';",
                        "lib/index.js",
                        "export * from './math.js';\nexport { add as total, limit } from './math.js';\nexport {};",
                        "lib/math.js",
                        "/**\n * Comment.\n */\nexport async function add() {}\n  // Comment.\nexport const limit = '$1 // text';"));

        assertThat(script)
                .containsSubsequence(
                        "$modules['lib/math.js'] = ",
                        "\nconst limit = '$1 // text';",
                        "return {add, limit};",
                        "return {...$modules['lib/math.js'], ...{ total: $modules['lib/math.js'].add, "
                                + "limit: $modules['lib/math.js'].limit }};",
                        "const {\n  total: sum,\n} = $modules['lib/index.js'];")
                .containsOnlyOnce("function add")
                .doesNotContain("Comment", "import ", "export ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "export default 1;",
                "export let count = 0;",
                "export { count };",
                "import './a.js';",
                "import * as a from './a.js';",
                "import { a } from 'node:fs';"
            })
    void rejectsUnsupportedStatement(String statement) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> bundleSources(Map.of("pages/main.js", statement)))
                .withMessageContainingAll("pages/main.js", statement);
    }

    @Test
    void rejectsImportCycle() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> bundleSources(Map.of(
                        "pages/main.js",
                        "import { a } from './a.js';",
                        "pages/a.js",
                        "import { b } from './main.js';")))
                .withMessageContaining("import cycle");
    }

    private static String bundleSources(Map<String, String> sourcesByPath) {
        return ModuleBundler.bundleModules(
                "pages/main.js", path -> Objects.requireNonNull(sourcesByPath.get(path), path));
    }
}
