package io.fairbuzz.cli;

import io.fairbuzz.cli.backup.BackupCommand;
import io.fairbuzz.cli.backup.RestoreCommand;
import io.fairbuzz.cli.cluster.ClusterCommand;
import io.fairbuzz.cli.cluster.DrainCommand;
import io.fairbuzz.cli.cluster.KeysCommand;
import io.fairbuzz.cli.cluster.NodeCommand;
import io.fairbuzz.cli.cluster.StatusCommand;
import io.fairbuzz.cli.demo.DemoCommand;
import io.fairbuzz.cli.fairness.FairnessCommand;
import io.fairbuzz.cli.launcher.ArchiveClassesCommand;
import io.fairbuzz.cli.load.LoadCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code fairbuzz} program. Exit code 2 means invalid input, and 1 any other failure. */
@Command(
        name = "fairbuzz",
        description = "Ranks buzzer answers by each player's own reaction time.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        usageHelpAutoWidth = true,
        versionProvider = Main.VersionProvider.class)
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        // Reflection on the other subcommands would delay a node's start.
        boolean isNode = arguments.length > 0 && arguments[0].equals("node");
        System.exit((isNode ? createWithSubcommands(new NodeCommand()) : createCommandLine()).execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return createWithSubcommands(
                new ClusterCommand(),
                new NodeCommand(),
                new StatusCommand(),
                new DrainCommand(),
                new KeysCommand(),
                new ConfirmDiskCommand(),
                new RecoverCommand(),
                new VerifyCommand(),
                new SealCommand(),
                new DemoCommand(),
                new FairnessCommand(),
                new BackupCommand(),
                new RestoreCommand(),
                new LoadCommand(),
                new ArchiveClassesCommand(),
                new CommandLine.HelpCommand());
    }

    private static CommandLine createWithSubcommands(Object... subcommands) {
        CommandLine commandLine = new CommandLine(new Main());
        for (Object subcommand : subcommands) {
            commandLine.addSubcommand(subcommand);
        }
        return commandLine.setCaseInsensitiveEnumValuesAllowed(true).setExecutionExceptionHandler(Main::reportFailure);
    }

    /** Prints one line for invalid input and I/O failures. Any other exception is a defect and keeps its stack trace. */
    private static int reportFailure(Exception exception, CommandLine commandLine, ParseResult parseResult)
            throws Exception {
        boolean invalidInput = exception instanceof IllegalArgumentException;
        if (!invalidInput && !(exception instanceof IOException) && !(exception instanceof UncheckedIOException)) {
            throw exception;
        }
        // The message of a FileSystemException is only a path; its class names the cause.
        boolean needsClassName = exception instanceof FileSystemException || exception.getMessage() == null;
        commandLine.getErr().println("fairbuzz: " + (needsClassName ? exception.toString() : exception.getMessage()));
        return invalidInput ? CommandLine.ExitCode.USAGE : CommandLine.ExitCode.SOFTWARE;
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"fairbuzz " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
