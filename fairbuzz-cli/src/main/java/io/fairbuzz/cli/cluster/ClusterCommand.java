package io.fairbuzz.cli.cluster;

import picocli.CommandLine.Command;

/** Groups the commands that set up a cluster. */
@Command(
        name = "cluster",
        description = "Starts a local cluster, or prepares one for several machines.",
        subcommands = {
            ClusterStartCommand.class,
            ClusterInitCommand.class,
            ClusterCertificateCommand.class,
            ClusterAuthorityCommand.class,
            ClusterManifestCommand.class
        })
public final class ClusterCommand {}
