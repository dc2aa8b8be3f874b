package io.fairbuzz.cli.backup;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds the immutable objects of a continuous backup, each with a name in a group. Writes are durable on return. Thread-safe. */
interface ObjectStore extends Closeable {
    /** A failure may leave part of the object. */
    void putObject(String group, String name, byte[] content) throws IOException;

    /** Stores the object atomically, unless its name exists, and returns whether it did. */
    boolean createObject(String group, String name, byte[] content) throws IOException;

    byte @Nullable [] findObject(String group, String name) throws IOException;

    /** Returns the first {@code limit} names, in ascending order. */
    List<String> listNames(String group, int limit) throws IOException;

    /** Does nothing if the object is absent. */
    void deleteObject(String group, String name) throws IOException;
}
