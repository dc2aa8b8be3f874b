package io.fairbuzz.cli.cluster;

import io.fairbuzz.server.transport.AuthorityRotation;
import io.fairbuzz.server.transport.CertificateAuthority;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Runs one step of an {@link AuthorityRotation}. */
@Command(
        name = "authority",
        description =
                "Replaces the certificate authority of the nodes in three steps, each followed by a rolling restart.")
final class ClusterAuthorityCommand implements Callable<Integer> {
    enum Step {
        ADD,
        ACTIVATE,
        RETIRE
    }

    @Parameters(
            paramLabel = "STEP",
            description =
                    "In this order: add trusts a new authority, activate makes it the issuer, retire stops trusting the old one.")
    private Step step;

    @Mixin
    private KeysDirectoryOption keysDirectory;

    @Override
    public Integer call() throws IOException {
        AuthorityRotation rotation = new AuthorityRotation(keysDirectory.getPath());
        switch (step) {
            case ADD -> rotation.addNewAuthority();
            case ACTIVATE -> rotation.activateNewAuthority();
            case RETIRE -> rotation.retireOldAuthority();
        }
        System.out.printf(
                "Copy ca.crt and ca.key from %s to every node, or repeat cluster certificate for a node that has node.crt.%n"
                        + "Then restart one node at a time. This step is complete once every node has logged:%n  %s%n",
                keysDirectory.getPath(),
                CertificateAuthority.load(keysDirectory.getPath()).describeTrust());
        return 0;
    }
}
