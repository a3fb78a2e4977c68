package io.fenceq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** The JVM of a node that shares this machine with others: jvm.options, and a share of the cores and memory. */
final class NodeJvm {
    private static final long MIN_HEAP_MEBIBYTES = 512;
    private static final long MAX_BROKER_HEAP_MEBIBYTES = 3072;
    /** With RocksDB's memory, a store node then stays under 4 GiB. */
    private static final long MAX_STORE_HEAP_MEBIBYTES = 1792;

    private static final int MAX_COLLECTOR_THREADS = 8;

    private NodeJvm() {}

    /** Returns the command that runs {@link FenceqCommand} as one of {@code nodeCount} nodes, from any directory. */
    static List<String> createJavaCommand(int nodeCount, String role) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        for (String line : Resources.readLines(Resources.getResource(NodeJvm.class, "jvm.options"), UTF_8)) {
            if (line.startsWith("-")) command.add(line);
        }

        List<String> userOptions = Splitter.on(CharMatcher.whitespace())
                .omitEmptyStrings()
                .splitToList(System.getenv().getOrDefault("FENCEQ_JAVA_OPTIONS", ""));
        int coreCount = Runtime.getRuntime().availableProcessors();
        int coresPerNode = coreCount / nodeCount;
        boolean reservesHeap = 2 * coreCount >= 3 * nodeCount;
        boolean isStore = role.equals(ClusterNode.STORE_ROLE);
        for (String option : ManagementFactory.getRuntimeMXBean().getInputArguments()) {
            if (option.startsWith("-XX:SharedArchiveFile=")) command.add(option);
        }
        // Nearly all objects die within milliseconds, so a large young generation has rare and short pauses, and the
        // barriers of a concurrent collector would cost more. See journal/jvm-options.md.
        if (userOptions.stream().noneMatch(option -> option.matches("-XX:.Use.+GC"))) {
            // A store node keeps its mutation buffers in the old generation.
            command.addAll(List.of("-XX:+UseParallelGC", "-XX:NewRatio=" + (isStore ? 2 : 1)));
            // After one large collection, adaptive sizing leaves two thirds of the young generation to survivors.
            if (reservesHeap) command.add("-XX:-UseAdaptiveSizePolicy");
            if (reservesHeap && isStore) command.add("-XX:SurvivorRatio=30");
            // Collections are seconds apart, so an object that survives two is long-lived and is promoted.
            command.addAll(List.of("-XX:InitialTenuringThreshold=1", "-XX:MaxTenuringThreshold=1"));
            command.add("-XX:ParallelGCThreads=" + Math.min(MAX_COLLECTOR_THREADS, Math.max(2, coreCount / 3)));
        }
        if (reservesHeap) command.add("-XX:+AlwaysPreTouch");
        if (reservesHeap && System.getProperty("os.name").equals("Linux")) command.add("-XX:+UseTransparentHugePages");
        if (userOptions.stream().noneMatch(option -> option.matches("-Xm[sx].*"))) {
            long heapMebibytes = computeHeapMebibytes(nodeCount, role);
            command.add("-Xmx" + heapMebibytes + "m");
            command.add("-Xms" + heapMebibytes / (reservesHeap ? 1 : 4) + "m");
        }
        // With less than a core per node, the optimizing compiler would take most of the CPU for the first minutes.
        if (coresPerNode == 0) command.add("-XX:TieredStopAtLevel=1");
        command.addAll(userOptions);

        String classPath = getClassPath().stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
        command.addAll(List.of("-cp", classPath, FenceqCommand.class.getName()));
        return command;
    }

    /** Returns this JVM's class path with the jars first, as a class data sharing archive requires. */
    static List<Path> getClassPath() {
        return Splitter.on(File.pathSeparatorChar)
                .omitEmptyStrings()
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toAbsolutePath())
                .sorted(Comparator.comparing(entry -> Files.isDirectory(entry)))
                .toList();
    }

    private static long computeHeapMebibytes(int nodeCount, String role) {
        long maxMebibytes = role.equals(ClusterNode.STORE_ROLE) ? MAX_STORE_HEAP_MEBIBYTES : MAX_BROKER_HEAP_MEBIBYTES;
        long memoryMebibytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        return Math.max(MIN_HEAP_MEBIBYTES, Math.min(maxMebibytes, memoryMebibytes / 2 / nodeCount));
    }
}
