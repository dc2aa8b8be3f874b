package io.fairbuzz.cli.fairness;

import picocli.CommandLine.Command;

/** The experiments behind docs/fairness.md. */
@Command(
        name = "fairness",
        description = "Measures deadline policies, the effect of server pauses, and what modified clients gain.",
        subcommands = {PoliciesCommand.class, PausesCommand.class, UnderReportingCommand.class})
public final class FairnessCommand {}
