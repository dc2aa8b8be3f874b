package io.fairbuzz.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.fairbuzz.core.primary.ShardReplica;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.server.replication.recovery.RecoveryOverride;
import io.fairbuzz.server.replication.replica.DiskConfirmation;
import io.fairbuzz.server.replication.replica.RaftReplicationService;
import io.fairbuzz.server.replication.storage.ReplicaDirectory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The module table of docs/architecture.md. */
class ArchitectureTest {
    static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.fairbuzz");

    @Test
    void modulesUseOnlyTheirListedDependencies() {
        var architecture = layeredArchitecture().consideringOnlyDependenciesInLayers();
        for (var module : List.of("core", "protocol", "server", "client", "loadtest", "cli")) {
            architecture = architecture.layer(module).definedBy("io.fairbuzz." + module + "..");
        }
        architecture
                .whereLayer("core")
                .mayNotAccessAnyLayer()
                .whereLayer("protocol")
                .mayNotAccessAnyLayer()
                .whereLayer("server")
                .mayOnlyAccessLayers("core", "protocol")
                .whereLayer("client")
                .mayOnlyAccessLayers("protocol")
                .whereLayer("loadtest")
                .mayOnlyAccessLayers("client", "protocol")
                .check(CLASSES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"api", "cluster", "replication"})
    void serverPackageHasNoCyclesAmongItsSubpackages(String name) {
        slices().matching("io.fairbuzz.server.(**)")
                .that(describe(
                        "belong to " + name, slice -> slice.getNamePart(1).startsWith(name)))
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    @Test
    void otherPackagesUseOnlyTheEntryPointsOfPrimary() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.fairbuzz.core.primary..")
                .should()
                .dependOnClassesThat(resideInAPackage("io.fairbuzz.core.primary..")
                        .and(not(belongToAnyOf(ShardReplica.class, ReplicaEnvironment.class))))
                .check(CLASSES);
    }

    @Test
    void otherPackagesUseOnlyTheEntryPointsOfReplication() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.fairbuzz.server.replication..")
                .should()
                .dependOnClassesThat(resideInAPackage("io.fairbuzz.server.replication.*")
                        .and(not(belongToAnyOf(
                                RaftReplicationService.class,
                                ReplicaDirectory.class,
                                RecoveryOverride.class,
                                DiskConfirmation.class))))
                .check(CLASSES);
    }

    @Test
    void onlyReplicationUsesTheRaftLibrary() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.fairbuzz.server.replication..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("com.alipay..")
                .check(CLASSES);
    }
}
