package io.fairbuzz.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;

/** Compiles one changed source file of the core. */
final class MutatedCore {
    private static final Path CORE_DIRECTORY = Path.of("../fairbuzz-core/src/main/java/io/fairbuzz/core");
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    private MutatedCore() {}

    /** Returns a loader of all classes in which the mutated ones take precedence. In {@code replacement}, {@code $0} stands for {@code original}. */
    static URLClassLoader loadMutation(Path classDirectory, String file, String original, String replacement)
            throws IOException {
        return loadMutation(classDirectory, file, Map.of(original, replacement));
    }

    static URLClassLoader loadMutation(Path classDirectory, String file, Map<String, String> replacements)
            throws IOException {
        Path sourceFile = CORE_DIRECTORY.resolve(file);
        String source = Files.readString(sourceFile);
        for (Map.Entry<String, String> change : replacements.entrySet()) {
            assertThat(source).containsOnlyOnce(change.getKey());
            source = source.replace(change.getKey(), change.getValue().replace("$0", change.getKey()));
        }
        Path mutatedFile = Files.writeString(classDirectory.resolve(sourceFile.getFileName()), source);
        String[] arguments = {"-proc:none", "-cp", CLASS_PATH, "-d", classDirectory.toString(), mutatedFile.toString()};
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments))
                .as("the exit code of javac")
                .isZero();

        List<URL> urls = new ArrayList<>(List.of(classDirectory.toUri().toURL()));
        for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }
}
