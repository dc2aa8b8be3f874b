package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.recovery.HistoryReset;
import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.server.replication.storage.StoredValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a replica's recovery must remember across restarts. Thread-safe; a read never waits for a write. */
public final class RecoveryFile {
    /** {@code requiredPosition} is null unless the replica is refilling an empty or old disk. */
    record Content(@Nullable LogPosition requiredPosition, List<HistoryReset> resets) {}

    private static final LogPosition UNKNOWN_POSITION = new LogPosition(Long.MAX_VALUE, 0);

    private final StoredValue<Content> file;
    private volatile Content content;

    public RecoveryFile(Path file) throws IOException {
        this(new StoredValue.JsonFile<>(file, Content.class));
    }

    RecoveryFile(StoredValue<Content> file) throws IOException {
        this.file = file;
        content = Objects.requireNonNullElse(file.read(), new Content(null, List.of()));
    }

    /** See {@link io.fairbuzz.core.recovery.ReplicaReport#wiped}. */
    boolean isWiped(LogPosition lastLogPosition) {
        LogPosition required = content.requiredPosition();
        return required == null ? lastLogPosition.equals(LogPosition.EMPTY) : lastLogPosition.compareTo(required) < 0;
    }

    /** Returns the resets in the order of their terms. */
    public List<HistoryReset> getResets() {
        return content.resets();
    }

    /** The replica counts as wiped until it reaches the position of a later {@link #setRequiredPosition}. */
    void markWiped() throws IOException {
        setRequiredPosition(UNKNOWN_POSITION);
    }

    synchronized void setRequiredPosition(@Nullable LogPosition position) throws IOException {
        writeContent(new Content(position, content.resets()));
    }

    synchronized void addResets(List<HistoryReset> resets) throws IOException {
        writeContent(new Content(
                content.requiredPosition(),
                Stream.concat(content.resets().stream(), resets.stream())
                        .distinct()
                        .sorted(Comparator.comparingLong(HistoryReset::term))
                        .toList()));
    }

    private void writeContent(Content newContent) throws IOException {
        if (!newContent.equals(content)) {
            file.write(newContent);
            content = newContent;
        }
    }
}
