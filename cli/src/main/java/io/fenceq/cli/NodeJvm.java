package io.fenceq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The JVM of a node that shares this machine with others: jvm.options, and a share of the cores and memory. */
final class NodeJvm {
    private static final long MIN_HEAP_MEBIBYTES = 512;
    private static final long MAX_HEAP_MEBIBYTES = 4096;

    private NodeJvm() {}

    /** Returns the command that runs {@link FenceqCommand} as one of {@code nodeCount} nodes, from any directory. */
    static List<String> createJavaCommand(int nodeCount) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        for (String line : Resources.readLines(Resources.getResource(NodeJvm.class, "jvm.options"), UTF_8)) {
            if (line.startsWith("-")) command.add(line);
        }

        List<String> userOptions = Splitter.on(CharMatcher.whitespace())
                .omitEmptyStrings()
                .splitToList(System.getenv().getOrDefault("FENCEQ_JAVA_OPTIONS", ""));
        int coresPerNode = Runtime.getRuntime().availableProcessors() / nodeCount;
        // A concurrent collector needs spare cores, and cannot use the class archive. See journal/jvm-options.md.
        boolean usesZgc = coresPerNode >= 2 && userOptions.stream().noneMatch(option -> option.matches("-XX:.Use.+GC"));
        if (usesZgc) {
            command.addAll(List.of("-XX:+UseZGC", "-XX:+AlwaysPreTouch"));
        } else {
            for (String option : ManagementFactory.getRuntimeMXBean().getInputArguments()) {
                if (option.startsWith("-XX:SharedArchiveFile=")) command.add(option);
            }
        }
        if (userOptions.stream().noneMatch(option -> option.matches("-Xm[sx].*"))) {
            long heapMebibytes = computeHeapMebibytes(nodeCount);
            command.add("-Xmx" + heapMebibytes + "m");
            command.add("-Xms" + heapMebibytes / (usesZgc ? 2 : 4) + "m");
            if (usesZgc) command.add("-XX:SoftMaxHeapSize=" + heapMebibytes / 2 + "m");
        }
        // With less than a core per node, the optimizing compiler would take most of the CPU for the first minutes.
        if (coresPerNode == 0) command.add("-XX:TieredStopAtLevel=1");
        command.addAll(userOptions);

        String classPath = Splitter.on(File.pathSeparatorChar)
                .omitEmptyStrings()
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
        command.addAll(List.of("-cp", classPath, FenceqCommand.class.getName()));
        return command;
    }

    private static long computeHeapMebibytes(int nodeCount) {
        long memoryMebibytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        return Math.max(MIN_HEAP_MEBIBYTES, Math.min(MAX_HEAP_MEBIBYTES, memoryMebibytes / 2 / nodeCount));
    }
}
