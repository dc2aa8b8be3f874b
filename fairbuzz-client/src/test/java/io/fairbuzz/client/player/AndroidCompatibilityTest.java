package io.fairbuzz.client.player;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.protocol.media.SealedMedia;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.codehaus.mojo.animal_sniffer.SignatureChecker;
import org.codehaus.mojo.animal_sniffer.logging.PrintWriterLogger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks every project class that a root class refers to, transitively, against Android API level 26. */
class AndroidCompatibilityTest {
    private static final Pattern PROJECT_CLASS_NAME = Pattern.compile("io/fairbuzz/[\\w/$]+");

    /** These libraries support Android, and D8 desugars records. Netty is deliberately absent. */
    private static final Set<String> PROVIDED_CLASSES =
            Set.of("io.fairbuzz.*", "okhttp3.*", "org.slf4j.*", "com.fasterxml.jackson.core.*", "java.lang.Record");

    @TempDir
    Path classDirectory;

    @Test
    void okHttpPlayerClientNeedsOnlyApiLevel26AndNoNetty() throws IOException {
        assertThat(findUndefinedReferences(OkHttpPlayerClient.class)).isEmpty();
        assertThat(classDirectory.resolve("io.fairbuzz.protocol.player.MessageFields.class"))
                .exists();
    }

    @Test
    void sealedMediaNeedsOnlyApiLevel26() throws IOException {
        assertThat(findUndefinedReferences(SealedMedia.class)).isEmpty();
    }

    @Test
    void checkReportsNewerMethodsAndNetty() throws IOException {
        assertThat(findUndefinedReferences(HostClient.class)).contains("java.net.URLEncoder.encode", "io.netty.");
    }

    private String findUndefinedReferences(Class<?> root) throws IOException {
        copyReachableClasses(root.getName().replace('.', '/'));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (InputStream signature = getClass().getResourceAsStream("/gummy-bears-api-26.signature")) {
            SignatureChecker checker = new SignatureChecker(
                    signature,
                    PROVIDED_CLASSES,
                    new PrintWriterLogger(new PrintStream(output, true, StandardCharsets.UTF_8)));
            checker.setSourcePath(List.of());
            checker.process(classDirectory.toFile());
            return checker.isSignatureBroken() ? output.toString(StandardCharsets.UTF_8) : "";
        }
    }

    private void copyReachableClasses(String internalName) throws IOException {
        Path file = classDirectory.resolve(internalName.replace('/', '.') + ".class");
        if (Files.exists(file)) {
            return;
        }
        try (InputStream input = getClass().getResourceAsStream("/" + internalName + ".class")) {
            Files.copy(input, file);
        }
        Matcher names = PROJECT_CLASS_NAME.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
        while (names.find()) {
            copyReachableClasses(names.group());
        }
    }
}
