package io.fenceq.tools.run;

import io.fenceq.verification.report.ReportFile;
import io.fenceq.verification.report.ReportSummary;
import io.fenceq.verification.report.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where the progress and the result of a checked run go. A picocli mixin. */
public final class ReportOptions {
    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init") // picocli injects it.
    CommandSpec command;

    @Option(names = "--report", paramLabel = "FILE", description = "Write a JSON report to this file.")
    public @Nullable Path file;

    public void checkWritable() throws IOException {
        if (file != null) {
            ReportFile.checkWritable(file);
        }
    }

    public void printLine(String line) {
        command.commandLine().getOut().println(line);
    }

    /** Prints the summary, writes the report, and returns the exit status. */
    public int publishResult(RunResult result, List<String> failures, Map<String, ?> extraFields) throws IOException {
        printLine("\n" + ReportSummary.formatResult(result, failures).stripTrailing());
        if (file != null) {
            ReportFile.writeReport(file, result, failures, extraFields);
        }
        return failures.isEmpty() ? 0 : 1;
    }
}
