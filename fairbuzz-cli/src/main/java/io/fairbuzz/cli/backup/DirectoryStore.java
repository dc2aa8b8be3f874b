package io.fairbuzz.cli.backup;

import io.fairbuzz.protocol.files.DurableFiles;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores each group as a subdirectory with mode 0700. The file system must support hard links. */
record DirectoryStore(Path directory) implements ObjectStore {
    @Override
    public void putObject(String group, String name, byte[] content) throws IOException {
        Path groupDirectory = createGroup(group);
        DurableFiles.sync(Files.write(groupDirectory.resolve(name), content));
        DurableFiles.sync(groupDirectory);
    }

    /** A rename would replace an existing file, but a link fails. */
    @Override
    public boolean createObject(String group, String name, byte[] content) throws IOException {
        Path groupDirectory = createGroup(group);
        Path temporaryFile = Files.createTempFile(directory, ".fairbuzz-", ".tmp");
        boolean created = true;
        try {
            DurableFiles.sync(Files.write(temporaryFile, content));
            Files.createLink(groupDirectory.resolve(name), temporaryFile);
        } catch (FileAlreadyExistsException _) {
            created = false;
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        DurableFiles.sync(groupDirectory);
        return created;
    }

    @Override
    public byte @Nullable [] findObject(String group, String name) throws IOException {
        try {
            return Files.readAllBytes(directory.resolve(group, name));
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    @Override
    public List<String> listNames(String group, int limit) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve(group))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> !name.startsWith("."))
                    .sorted()
                    .limit(limit)
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    @Override
    public void deleteObject(String group, String name) throws IOException {
        Files.deleteIfExists(directory.resolve(group, name));
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
        return directory.toString();
    }

    private Path createGroup(String group) throws IOException {
        Path groupDirectory = directory.resolve(group);
        if (!Files.isDirectory(groupDirectory)) {
            Files.createDirectories(
                    groupDirectory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            DurableFiles.createDirectories(groupDirectory);
        }
        return groupDirectory;
    }
}
