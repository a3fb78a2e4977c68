package io.fenceq.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Runs the manual's first programs in a directory outside the checkout. */
@ExtendWith(NodeClassArchive.class)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReadmeExampleTest {
    @TempDir
    Path directory;

    @Test
    void handlesTheTaskThatItEnqueued() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        runExample("README.md", "java", "FirstProgram.java", java, "-cp", System.getProperty("java.class.path"));
    }

    @Test
    @EnabledIfEnvironmentVariable(named = HttpSdk.DIRECTORY_VARIABLE, matches = ".+")
    void runsPythonProgramWithInstalledWheel() throws Exception {
        String python = HttpSdk.findProgram("python3");
        runCommand(
                Path.of("../sdk-python"),
                python,
                "-m",
                "hatchling",
                "build",
                "-t",
                "wheel",
                "-d",
                directory.toString());
        runCommand(directory, python, "-m", "venv", "--system-site-packages", "--without-pip", "venv");
        String venvPython = directory.resolve("venv/bin/python").toString();
        runCommand(directory, venvPython, "-m", "pip", "install", "--no-index", "--find-links=.", "fenceq");
        runExample("docs/python-sdk.md", "python", "first_program.py", venvPython, "-u");
    }

    @Test
    @EnabledIfEnvironmentVariable(named = HttpSdk.DIRECTORY_VARIABLE, matches = ".+")
    void runsGoProgramWithUnpackedModule() throws Exception {
        String go = HttpSdk.findProgram("go");
        runCommand(Path.of(".."), "sdk-go/package", directory.toString(), "1.0.0");
        runCommand(directory, go, "mod", "init", "example.com/payments");
        runCommand(directory, "tar", "-xzf", "fenceq-go-1.0.0.tar.gz");
        runCommand(directory, go, "mod", "edit", "-require=fenceq@v1.0.0", "-replace=fenceq=./fenceq-go-1.0.0");
        runExample("docs/go-sdk.md", "go", "main.go", go, "run");
    }

    @Test
    @EnabledIfEnvironmentVariable(named = HttpSdk.DIRECTORY_VARIABLE, matches = ".+")
    void runsWorkerWithoutSdk() throws Exception {
        runExample("docs/worker-without-sdk.md", "python", "worker.py", HttpSdk.findProgram("python3"), "-u");
    }

    private static void runCommand(Path workingDirectory, String... command) throws Exception {
        Process process = new ProcessBuilder(command)
                .directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, process.waitFor(), output);
    }

    /** Saves the first block of {@code language} in {@code page} as {@code fileName}, and passes that to {@code command}. */
    private void runExample(String page, String language, String fileName, String... command) throws Exception {
        Matcher example = Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("..", page)));
        assertTrue(example.find());
        try (var cluster = LocalCluster.start(new ClusterOptions(directory.resolve("data"), 1, 1, 0, 0, 1000))) {
            String source = example.group(1)
                    .replace("localhost:7400", cluster.getHttpAddresses().get(0));
            Files.writeString(directory.resolve(fileName), source);
            var builder = new ProcessBuilder(command).directory(directory.toFile());
            builder.command().add(fileName);
            Process program =
                    builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
            try (var lines = program.inputReader(UTF_8).lines()) {
                assertEquals(
                        Optional.of("capture-81: 12.50 EUR"),
                        lines.filter(line -> line.startsWith("capture")).findFirst());
            } finally {
                program.descendants().forEach(ProcessHandle::destroyForcibly);
                program.destroyForcibly().waitFor();
            }
        }
    }
}
