package io.fairbuzz.core;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.security.SecureRandom;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The core's rules in docs/architecture.md. */
class CoreArchitectureTest {
    static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.fairbuzz.core");

    @Test
    void coreHasNoInputOutputThreadsClocksOrRandomness() {
        classes()
                .that()
                .resideInAPackage("io.fairbuzz.core..")
                .should()
                .onlyAccessClassesThat()
                .resideInAnyPackage(
                        "io.fairbuzz.core..",
                        "java.lang..",
                        "java.util",
                        "java.util.function",
                        "java.util.random",
                        "java.util.regex",
                        "java.util.stream",
                        "java.math",
                        "java.nio",
                        "java.nio.charset",
                        "java.security",
                        "javax.crypto..",
                        "")
                .check(CLASSES);
        noClasses()
                .that()
                .resideInAPackage("io.fairbuzz.core..")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Random.class, SecureRandom.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Math.class, "random")
                .check(CLASSES);
    }

    @ParameterizedTest
    @CsvSource({
        "timing, codec model",
        "wait, model stream timing",
        "round, log model timing",
        "gateway, codec model stream timing",
        "partition, codec",
        "grading, model",
        "standings, archive codec grading model",
        "show, archive codec grading log model partition timing",
        "primary, archive codec grading host log model round show standings stream timing wait"
    })
    void corePackageUsesOnlyItsListedDependencies(String name, String dependencies) {
        String[] allowed = Stream.of((name + " " + dependencies).split(" "))
                .map(other -> "io.fairbuzz.core." + other + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage("io.fairbuzz.core." + name + "..")
                .should()
                .dependOnClassesThat(resideInAnyPackage("io.fairbuzz..").and(not(resideInAnyPackage(allowed))))
                .check(CLASSES);
    }

    @Test
    void coreHasNoPackageCycles() {
        slices().matching("io.fairbuzz.core.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void coreHasNoClassCycles() {
        SliceAssignment topLevelClasses = new SliceAssignment() {
            @Override
            public SliceIdentifier getIdentifierOf(JavaClass type) {
                return type.getPackageName().startsWith("io.fairbuzz.core")
                        ? SliceIdentifier.of(type.getName().replaceFirst("\\$.*", ""))
                        : SliceIdentifier.ignore();
            }

            @Override
            public String getDescription() {
                return "the core's top-level classes";
            }
        };
        slices().assignedFrom(topLevelClasses).should().beFreeOfCycles().check(CLASSES);
    }
}
