package io.fairbuzz.loadtest.workload;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads tables of non-negative numbers. */
final class CsvFile {
    private CsvFile() {}

    /** Returns the rows below {@code header}, at least one, with NaN for an empty cell. Skips blank rows. */
    static List<double[]> readRows(Path file, String header) throws IOException {
        List<String> lines = new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                .lines()
                .map(line -> line.replaceAll("\"([^\",]*)\"", "$1"))
                .filter(line -> !line.replace(",", "").isBlank())
                .toList();
        if (lines.size() < 2 || !lines.getFirst().replaceAll("[^\\w,]", "").equalsIgnoreCase(header)) {
            throw new IllegalArgumentException(file + ": expected the header " + header + " and at least one row");
        }
        int columnCount = header.split(",", -1).length;
        List<double[]> rows = new ArrayList<>();
        for (String line : lines.subList(1, lines.size())) {
            String message = file + ": row \"" + line + "\" must hold non-negative numbers for " + header;
            try {
                double[] row = Arrays.stream(line.split(",", -1))
                        .mapToDouble(cell -> cell.isBlank() ? Double.NaN : Double.parseDouble(cell))
                        .toArray();
                if (row.length != columnCount
                        || Double.isNaN(row[0])
                        || Arrays.stream(row).anyMatch(value -> value < 0 || Double.isInfinite(value))) {
                    throw new IllegalArgumentException(message);
                }
                rows.add(row);
            } catch (NumberFormatException exception) {
                throw new IllegalArgumentException(message, exception);
            }
        }
        return rows;
    }
}
