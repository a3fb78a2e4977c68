package io.fenceq.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import io.fenceq.core.format.MutableTaskRecord;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ModuleDependencyTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.fenceq");

    @Test
    void modulesDependOnlyOnLowerModules() {
        layeredArchitecture()
                .consideringOnlyDependenciesInLayers()
                .layer("protocol")
                .definedBy("io.fenceq.protocol..")
                .layer("transport")
                .definedBy("io.fenceq.transport..")
                .layer("store-api")
                .definedBy("io.fenceq.store", "io.fenceq.store.memory")
                .layer("store-raft")
                .definedBy("io.fenceq.store.raft..")
                .layer("store-postgres")
                .definedBy("io.fenceq.store.postgres..")
                .layer("core")
                .definedBy("io.fenceq.core..")
                .layer("broker")
                .definedBy("io.fenceq.broker..")
                .layer("client")
                .definedBy("io.fenceq.client..")
                .layer("verification")
                .definedBy("io.fenceq.verification..")
                .layer("simulation")
                .definedBy("io.fenceq.simulation..")
                .layer("embedded")
                .definedBy("io.fenceq.embedded..")
                .layer("cli")
                .definedBy("io.fenceq.cli..")
                .layer("tools")
                .definedBy("io.fenceq.tools..")
                .whereLayer("protocol")
                .mayNotAccessAnyLayer()
                .whereLayer("transport")
                .mayNotAccessAnyLayer()
                .whereLayer("store-api")
                .mayNotAccessAnyLayer()
                .whereLayer("store-raft")
                .mayOnlyAccessLayers("store-api", "transport")
                .whereLayer("store-postgres")
                .mayOnlyAccessLayers("store-api")
                .whereLayer("core")
                .mayOnlyAccessLayers("protocol", "store-api")
                .whereLayer("broker")
                .mayOnlyAccessLayers("core", "protocol", "store-api", "transport")
                .whereLayer("client")
                .mayOnlyAccessLayers("protocol")
                .whereLayer("verification")
                .mayOnlyAccessLayers("client", "protocol")
                .whereLayer("simulation")
                .mayOnlyAccessLayers("core", "client", "protocol", "store-api")
                .whereLayer("cli")
                .mayOnlyBeAccessedByLayers("tools")
                .whereLayer("verification")
                .mayOnlyBeAccessedByLayers("tools")
                .whereLayer("simulation")
                .mayOnlyBeAccessedByLayers("tools")
                .whereLayer("tools")
                .mayNotBeAccessedByAnyLayer()
                .check(CLASSES);
    }

    @Test
    void coreUsesNoIoClockThreadOrOwnRandomness() {
        noClasses()
                .that(resideInAPackage("io.fenceq.core.."))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.channels..", "java.nio.file..", "io.netty..", "io.grpc..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Executor.class, Clock.class, SecureRandom.class, ThreadLocalRandom.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(Math.class, "random")
                .orShould()
                .callMethod(UUID.class, "randomUUID")
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.fenceq.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void filesOfTheJavaSdkHaveNoCycles() {
        var files = new SliceAssignment() {
            @Override
            public SliceIdentifier getIdentifierOf(JavaClass javaClass) {
                return javaClass.getPackageName().startsWith("io.fenceq.client")
                        ? SliceIdentifier.of(javaClass.getName().replaceFirst("\\$.*", ""))
                        : SliceIdentifier.ignore();
            }

            @Override
            public String getDescription() {
                return "the files of the Java SDK";
            }
        };
        slices().assignedFrom(files).should().beFreeOfCycles().check(CLASSES);
    }

    /** These are public only for {@code shard} and the packages below it. */
    @Test
    void onlyShardPackagesUseRowsAndOperations() {
        classes()
                .that()
                .resideInAnyPackage(
                        "io.fenceq.core.shard.storage",
                        "io.fenceq.core.shard.row",
                        "io.fenceq.core.shard.operation",
                        "io.fenceq.core.shard.deadline",
                        "io.fenceq.core.shard.lifecycle")
                .or()
                .belongToAnyOf(MutableTaskRecord.class)
                .should()
                .onlyHaveDependentClassesThat()
                .resideInAnyPackage("io.fenceq.core.shard..", "io.fenceq.core.format")
                .check(CLASSES);
    }
}
