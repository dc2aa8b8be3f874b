package io.fairbuzz.cli.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.NodeProtocol;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Passes random values between the binary codecs of release 0.5.0, from its jars, and those of this release. */
@Tag("slow")
@EnabledIfEnvironmentVariable(named = "FAIRBUZZ_0_5_BIN", matches = ".+")
class CodecUpgradeIT {
    private static final int SAMPLE_COUNT = 20_000;
    private static final ClassLoader CURRENT_LOADER = Encodable.class.getClassLoader();

    private static URLClassLoader releaseLoader;

    /** The codec of {@code type} in one release. */
    private record Codec(Class<?> type, Class<?> readerType, Class<?> encodableType) {
        static Codec load(ClassLoader loader, String typeName) throws ClassNotFoundException {
            return new Codec(
                    loader.loadClass("io.fairbuzz.core." + typeName),
                    loader.loadClass(BinaryReader.class.getName()),
                    loader.loadClass(Encodable.class.getName()));
        }

        List<Class<?>> listRecordTypes() {
            return List.of(type.isSealed() ? type.getPermittedSubclasses() : new Class<?>[] {type});
        }

        String encodeValue(Object value) throws ReflectiveOperationException {
            return HexFormat.of()
                    .formatHex((byte[]) encodableType.getMethod("encode").invoke(value));
        }

        /** Returns null if {@code hex} is not the encoding of the value that it decodes to. */
        Object decodeValue(String hex) throws ReflectiveOperationException {
            Method read = type.getDeclaredMethod("read", readerType);
            read.setAccessible(true);
            try {
                Object value = read.invoke(
                        null,
                        readerType
                                .getConstructor(byte[].class)
                                .newInstance(HexFormat.of().parseHex(hex)));
                return encodeValue(value).equals(hex) ? value : null;
            } catch (InvocationTargetException _) {
                return null;
            }
        }

        /** Returns 0 for a type that states no version. */
        int getProtocolVersion(Object value) throws ReflectiveOperationException {
            try {
                return (int) type.getMethod("getProtocolVersion").invoke(value);
            } catch (NoSuchMethodException _) {
                return 0;
            }
        }
    }

    @BeforeAll
    static void loadRelease() throws IOException {
        List<URL> jars = new ArrayList<>();
        try (Stream<Path> files = Files.list(ReleasedLauncher.findLibraryDirectory("FAIRBUZZ_0_5_BIN"))) {
            for (Path file : files.toList()) {
                jars.add(file.toUri().toURL());
            }
        }
        releaseLoader = new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }

    @AfterAll
    static void closeRelease() throws IOException {
        releaseLoader.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "log.LogRecord",
                "host.HostRequest",
                "host.HostReply",
                "stream.GatewayMessage",
                "stream.GatewayPacket",
                "stream.PrimaryMessage",
                "stream.ReplicaPacket",
                "archive.FeedItem",
                "archive.RoomHeader",
                "archive.RulingHeader",
                "archive.StoredJudgement",
                "model.PlayerResult"
            })
    void valueOfTheReleaseKeepsItsBytesAndItsVersion(String typeName) throws Exception {
        Codec release = Codec.load(releaseLoader, typeName);

        assertThat(assertSameEncodings(release, Codec.load(CURRENT_LOADER, typeName)))
                .containsAll(release.listRecordTypes());
    }

    @ParameterizedTest
    @ValueSource(strings = {"log.LogRecord", "host.HostRequest"})
    void releaseReadsEveryValueBeforeProtocolSix(String typeName) throws Exception {
        Codec release = Codec.load(releaseLoader, typeName);

        assertThat(assertSameEncodings(Codec.load(CURRENT_LOADER, typeName), release))
                .hasSameSizeAs(release.listRecordTypes());
    }

    /** Returns the record types that were compared. */
    private static Set<Class<?>> assertSameEncodings(Codec writer, Codec reader) throws ReflectiveOperationException {
        RandomValues values = new RandomValues();
        Map<String, Object> failuresByType = new TreeMap<>();
        Set<Class<?>> comparedTypes = new HashSet<>();
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            String hex;
            Object value;
            try {
                value = values.createValue(writer.type());
                hex = writer.encodeValue(value);
            } catch (InvocationTargetException | InstantiationException _) {
                continue;
            }
            // A drawn value can be outside the domain of its own codec, such as a count that equals the extension
            // marker.
            if (!isEqual(value, writer.decodeValue(hex)) || writer.getProtocolVersion(value) > NodeProtocol.VERSION_5) {
                continue;
            }
            comparedTypes.add(value.getClass());
            Object decoded = reader.decodeValue(hex);
            if (decoded == null || reader.getProtocolVersion(decoded) != writer.getProtocolVersion(value)) {
                failuresByType.putIfAbsent(value.getClass().getSimpleName(), value);
            }
        }
        assertThat(failuresByType).isEmpty();
        return comparedTypes;
    }

    /** Ignores the content of arrays, which a record compares by identity. */
    private static boolean isEqual(Object first, Object second) {
        String arrayPattern = "\\[B@\\w+";
        return first.toString()
                .replaceAll(arrayPattern, "")
                .equals(String.valueOf(second).replaceAll(arrayPattern, ""));
    }
}
