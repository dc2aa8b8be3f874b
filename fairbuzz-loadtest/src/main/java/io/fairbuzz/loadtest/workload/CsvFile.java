package io.fairbuzz.loadtest.workload;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Reads tables of non-negative numbers as spreadsheets save them. */
final class CsvFile {
    private static final List<Character> SEPARATORS = List.of(';', '\t', ',');
    private static final Pattern NUMBER = Pattern.compile("\\+?(\\d+([.,]\\d*)?|[.,]\\d+)([eE][-+]?\\d{1,2})?");
    private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[1-9]\\d{0,2},\\d{3}");
    private static final CsvMapper MAPPER = CsvMapper.builder()
            .enable(CsvParser.Feature.WRAP_AS_ARRAY)
            .enable(CsvParser.Feature.TRIM_SPACES)
            .build();

    private CsvFile() {}

    /**
     * Returns the values of {@code columnNames} in each row below the header, with NaN for an empty cell, which the first column must not have. Ignores other columns, blank rows and rows above the header.
     */
    static List<double[]> readRows(Path file, String... columnNames) throws IOException {
        byte[] content = Files.readAllBytes(file);
        String syntaxError = "";
        for (char separator : SEPARATORS) {
            try (MappingIterator<List<String>> rows = MAPPER.readerForListOf(String.class)
                    .with(CsvSchema.emptySchema().withColumnSeparator(separator))
                    .readValues(content)) {
                while (rows.hasNextValue()) {
                    List<String> header = rows.nextValue().stream()
                            .map(name -> name.strip().toLowerCase(Locale.ROOT))
                            .toList();
                    if (header.containsAll(List.of(columnNames))) {
                        return parseRows(file, separator, header, List.of(columnNames), rows.readAll());
                    }
                }
            } catch (IOException exception) {
                syntaxError = ": " + exception.getMessage();
            }
        }
        throw new IllegalArgumentException(file + ": expected a UTF-8 table with the header "
                + String.join(",", columnNames) + ", separated by commas, semicolons or tabs" + syntaxError);
    }

    private static List<double[]> parseRows(
            Path file, char separator, List<String> header, List<String> columnNames, List<List<String>> rows) {
        List<double[]> values = new ArrayList<>();
        for (List<String> row : rows) {
            if (row.stream().allMatch(String::isBlank)) {
                continue;
            }
            String prefix = file + ": in row \"" + String.join(String.valueOf(separator), row) + "\", ";
            if (!row.stream().skip(header.size()).allMatch(String::isBlank)) {
                throw new IllegalArgumentException(prefix + "there are more cells than in the header");
            }
            values.add(columnNames.stream()
                    .mapToDouble(name -> {
                        int index = header.indexOf(name);
                        if (index >= row.size()) {
                            throw new IllegalArgumentException(prefix + name + " is missing");
                        }
                        String cell = row.get(index).strip();
                        return cell.isEmpty() && !name.equals(columnNames.getFirst())
                                ? Double.NaN
                                : parseNumber(cell, prefix + name);
                    })
                    .toArray());
        }
        if (values.isEmpty()) {
            throw new IllegalArgumentException(file + ": expected at least one row below the header");
        }
        return values;
    }

    private static double parseNumber(String cell, String subject) {
        if (!NUMBER.matcher(cell).matches()) {
            throw new IllegalArgumentException(
                    subject + " must be a non-negative number without a thousands separator");
        }
        if (AMBIGUOUS_NUMBER.matcher(cell).matches()) {
            throw new IllegalArgumentException(
                    subject + " is ambiguous: use a decimal point and no thousands separator");
        }
        return Double.parseDouble(cell.replace(',', '.'));
    }
}
