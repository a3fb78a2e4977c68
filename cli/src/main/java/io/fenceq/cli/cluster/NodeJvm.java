package io.fenceq.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.sun.management.OperatingSystemMXBean;
import io.fenceq.cli.cluster.files.ClusterNode;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** The JVM of a node that shares this machine with others: the option files, and a share of the cores and memory. */
public final class NodeJvm {
    private static final long MIN_HEAP_MEBIBYTES = 512;

    private static final long MAX_BROKER_HEAP_MEBIBYTES = 3072;
    private static final int MAX_COLLECTOR_THREADS = 8;
    private static final int MIN_CORES_FOR_DEFAULT_COMPILERS = 4;

    private NodeJvm() {}

    /** Returns the command that runs {@code FenceqCommand} as one of {@code nodeCount} nodes, from any directory. */
    public static List<String> createJavaCommand(int nodeCount, String role) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        for (String name : List.of("jvm", "node", role)) {
            for (String line :
                    Resources.readLines(Resources.getResource("io/fenceq/cli/" + name + ".options"), UTF_8)) {
                if (line.startsWith("-")) command.add(line);
            }
        }

        List<String> userOptions = Splitter.on(CharMatcher.whitespace())
                .omitEmptyStrings()
                .splitToList(System.getenv().getOrDefault("FENCEQ_JAVA_OPTIONS", ""));
        int coreCount = Runtime.getRuntime().availableProcessors();
        int coresPerNode = coreCount / nodeCount;
        boolean reservesHeap = 2 * coreCount >= 3 * nodeCount;

        for (String option : ManagementFactory.getRuntimeMXBean().getInputArguments()) {
            if (option.startsWith("-XX:SharedArchiveFile=")) command.add(option);
        }
        if (userOptions.stream().anyMatch(option -> option.matches("-XX:.Use.+GC"))) {
            command.add("-XX:-UseParallelGC");
        } else {
            // With adaptive sizing, each longer pause would shrink the young generation, until collections take all
            // CPU.
            command.removeIf(option -> option.startsWith("-XX:MaxGCPauseMillis="));
        }
        command.add("-XX:ParallelGCThreads=" + Math.min(MAX_COLLECTOR_THREADS, Math.max(2, coreCount / 3)));
        if (!reservesHeap) command.addAll(List.of("-XX:-AlwaysPreTouch", "-XX:+UseAdaptiveSizePolicy"));
        if (reservesHeap && System.getProperty("os.name").equals("Linux")) command.add("-XX:+UseTransparentHugePages");
        double heapPercentage = computeHeapPercentage(nodeCount);
        command.add("-XX:MaxRAMPercentage=" + heapPercentage);
        if (role.equals("broker")) command.add("-XX:ErgoHeapSizeLimit=" + MAX_BROKER_HEAP_MEBIBYTES + "m");
        if (!reservesHeap) command.add("-XX:InitialRAMPercentage=" + heapPercentage / 4);
        // Each JVM would start compiler threads for all cores, and together they would starve the threads of the tasks.
        if (coresPerNode < MIN_CORES_FOR_DEFAULT_COMPILERS)
            command.add("-XX:CICompilerCount=" + Math.max(2, coresPerNode));
        // With less than a core per node, the optimizing compiler would take most of the CPU for the first minutes.
        if (coresPerNode == 0) command.add("-XX:TieredStopAtLevel=1");
        command.addAll(userOptions);

        String classPath = getClassPath().stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
        command.addAll(List.of("-cp", classPath, ClusterNode.MAIN_CLASS));
        return command;
    }

    /** Returns this JVM's class path with the jars first, as a class data sharing archive requires. */
    public static List<Path> getClassPath() {
        return Splitter.on(File.pathSeparatorChar)
                .omitEmptyStrings()
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toAbsolutePath())
                .sorted(Comparator.comparing(entry -> Files.isDirectory(entry)))
                .toList();
    }

    private static double computeHeapPercentage(int nodeCount) {
        long memoryMebibytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        return Math.max(100.0 * MIN_HEAP_MEBIBYTES / (double) memoryMebibytes, 50.0 / nodeCount);
    }
}
