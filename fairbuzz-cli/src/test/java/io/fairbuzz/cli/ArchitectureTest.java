package io.fairbuzz.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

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
