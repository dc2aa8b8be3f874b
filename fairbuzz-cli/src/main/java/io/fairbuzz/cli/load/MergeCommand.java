package io.fairbuzz.cli.load;

import io.fairbuzz.loadtest.report.CpuCosts;
import io.fairbuzz.loadtest.report.OutputDirectory;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "merge", description = "Merges the files of all workers, copied into --output, into report.json.")
final class MergeCommand implements Callable<Integer> {
    @Mixin
    private final WorkloadOptions options = new WorkloadOptions();

    @Override
    public Integer call() throws IOException {
        OutputDirectory output = options.getOutput(options.readWorkload());
        return LoadCommand.printReport(output.mergeResults(null, CpuCosts.UNMEASURED, List.of()), output);
    }
}
