package io.fairbuzz.loadtest.report;

import io.fairbuzz.loadtest.faults.FaultEvent;
import io.fairbuzz.loadtest.history.HistoryFile;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.ShowFiles;
import io.fairbuzz.loadtest.workload.Population;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.protocol.host.HostJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The result files of one run of {@code workload} on {@code workerCount} workers. */
public record OutputDirectory(Path path, Workload workload, int workerCount) {
    private static final int FORMAT_VERSION = 1;

    /** Equal in the summaries of one run. */
    record RunIdentity(int formatVersion, String name, long seed, int rounds, int workers, long startAt) {}

    record SummaryFile(RunIdentity run, Summary summary) {}

    /** Creates the directory, and deletes the result files of an earlier run so that none passes for a new one. */
    public void deleteResults() throws IOException {
        String pattern = "{report.json,rooms.csv,summary-[0-9]*.json,history-[0-9]*.jsonl.gz}";
        try (DirectoryStream<Path> files = Files.newDirectoryStream(Files.createDirectories(path), pattern)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    /** Writes a worker's history, and checks its unshared rooms. Shared rooms and shows are checked by {@link #mergeResults}. */
    public Summary writeWorkerResults(int workerIndex, long startAt, List<RoomHistory> rooms) throws IOException {
        int sharedRoomCount =
                workload.show() == null ? new Population(workload, workerCount).getSharedRoomCount() : rooms.size();
        List<RoomHistory> ownRooms = rooms.subList(sharedRoomCount, rooms.size());
        HistoryFile.writeRooms(path.resolve("history-" + workerIndex + ".jsonl.gz"), startAt, ownRooms);
        if (hasSharedHistories()) {
            HistoryFile.writeRooms(getSharedHistoryFile(workerIndex), startAt, rooms.subList(0, sharedRoomCount));
        }
        Summary summary = new Summary();
        ownRooms.forEach(room -> summary.addRoom(room, workload));
        Files.write(getSummaryFile(workerIndex), HostJson.encode(new SummaryFile(identifyRun(startAt), summary)));
        return summary;
    }

    /** Merges the files of all workers into report.json and rooms.csv. */
    public Report mergeResults(@Nullable ServerUsage usage, CpuCosts costs, List<FaultEvent> faults)
            throws IOException {
        RunIdentity expectedRun = identifyRun(readSummary(0).run().startAt());
        Summary total = new Summary();
        total.roomRows.add(QuestionMeasures.ROW_HEADER);
        for (int workerIndex = 0; workerIndex < workerCount; workerIndex++) {
            SummaryFile file = readSummary(workerIndex);
            if (!file.run().equals(expectedRun)) {
                throw new IllegalArgumentException(
                        getSummaryFile(workerIndex) + " belongs to " + file.run() + ", expected " + expectedRun);
            }
            total.addSummary(file.summary());
        }
        List<RoomHistory> sharedRooms = hasSharedHistories() ? readSharedRooms() : List.of();
        if (workload.show() == null) {
            sharedRooms.forEach(room -> total.addRoom(room, workload));
        } else {
            // The clocks of several workers differ.
            sharedRooms.forEach(room -> room.merged = workerCount > 1);
            total.addShow(new ShowFiles(path).readHistory(), sharedRooms, workload);
        }
        Report report = Report.buildReport(workload, total, expectedRun.startAt(), usage, costs, faults);
        Files.write(path.resolve("rooms.csv"), total.roomRows);
        Files.writeString(path.resolve("report.json"), report.json().toPrettyString() + "\n");
        return report;
    }

    private boolean hasSharedHistories() {
        return workload.show() != null || new Population(workload, workerCount).getSharedRoomCount() > 0;
    }

    private List<RoomHistory> readSharedRooms() {
        Map<Integer, RoomHistory> rooms = new TreeMap<>();
        IntStream.range(0, workerCount)
                .parallel()
                .mapToObj(this::readSharedHistory)
                .flatMap(List::stream)
                .forEachOrdered(part -> rooms.merge(part.roomIndex, part, RoomHistory::addPart));
        return List.copyOf(rooms.values());
    }

    private List<RoomHistory> readSharedHistory(int workerIndex) {
        try {
            return HistoryFile.readRooms(getSharedHistoryFile(workerIndex));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private RunIdentity identifyRun(long startAt) {
        return new RunIdentity(
                FORMAT_VERSION, workload.name(), workload.seed(), workload.roundCount(), workerCount, startAt);
    }

    private SummaryFile readSummary(int workerIndex) throws IOException {
        return HostJson.decode(Files.readAllBytes(getSummaryFile(workerIndex)), SummaryFile.class);
    }

    private Path getSummaryFile(int workerIndex) {
        return path.resolve("summary-" + workerIndex + ".json");
    }

    private Path getSharedHistoryFile(int workerIndex) {
        return path.resolve("history-" + workerIndex + "-shared.jsonl.gz");
    }
}
