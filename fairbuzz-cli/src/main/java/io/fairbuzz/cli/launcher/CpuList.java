package io.fairbuzz.cli.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Lists of CPU numbers in the syntax of {@code taskset -c}. */
public final class CpuList {
    private static final Pattern RANGE = Pattern.compile("([0-9]{1,4})(?:-([0-9]{1,4}))?");

    private CpuList() {}

    public static List<Integer> parse(String text) {
        Set<Integer> cpus = new LinkedHashSet<>();
        for (String range : text.split(",", -1)) {
            Matcher matcher = RANGE.matcher(range.strip());
            if (!matcher.matches()) {
                throw new IllegalArgumentException("invalid CPU list \"" + text + "\": expected a list such as 0-7,16");
            }
            int first = Integer.parseInt(matcher.group(1));
            int last = matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
            if (last < first) {
                throw new IllegalArgumentException("invalid CPU list \"" + text + "\": range " + range + " descends");
            }
            IntStream.rangeClosed(first, last).forEach(cpus::add);
        }
        return List.copyOf(cpus);
    }

    /** Returns the CPUs that this process may use, or an empty list on a system without {@code /proc}. */
    public static List<Integer> readAllowedCpus() throws IOException {
        Path statusFile = Path.of("/proc/self/status");
        if (!Files.exists(statusFile)) {
            return List.of();
        }
        String prefix = "Cpus_allowed_list:";
        return Files.readAllLines(statusFile).stream()
                .filter(line -> line.startsWith(prefix))
                .flatMap(line -> parse(line.substring(prefix.length())).stream())
                .toList();
    }

    /** Returns the contiguous share of node {@code nodeIndex}. With fewer CPUs than nodes, nodes share a CPU. */
    public static List<Integer> selectShare(List<Integer> cpus, int nodeIndex, int nodeCount) {
        if (cpus.isEmpty()) {
            return cpus;
        }
        int shareIndex = nodeIndex % nodeCount;
        int start = shareIndex * cpus.size() / nodeCount;
        return cpus.subList(start, Math.max(start + 1, (shareIndex + 1) * cpus.size() / nodeCount));
    }
}
