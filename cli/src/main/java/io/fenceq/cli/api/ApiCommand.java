package io.fenceq.cli.api;

import static io.fenceq.cli.output.TerminalText.escapeText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.protobuf.Message;
import io.fenceq.broker.codec.JsonWriter;
import io.fenceq.cli.connection.ConnectionOptions;
import io.fenceq.cli.output.Durations;
import io.fenceq.cli.output.ExitStatus;
import io.fenceq.cli.output.Failures;
import io.fenceq.client.ClientResources;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.ConnectException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that calls the brokers. Results go to standard output; notes, questions and errors to standard error. */
@Command(sortOptions = false, abbreviateSynopsis = true)
abstract class ApiCommand implements Callable<Integer> {
    /** Help lists the options that all commands share after each command's own. */
    private static final int SHARED_OPTION_ORDER = 1_000;

    @Spec
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    CommandSpec specification;

    @Option(
            names = "--json",
            order = SHARED_OPTION_ORDER,
            description = "Print the HTTP API's JSON, one object per line.")
    boolean isJson;

    @Option(
            names = "--timeout",
            order = SHARED_OPTION_ORDER,
            paramLabel = "DURATION",
            converter = Durations.class,
            description = "The limit on each request and its retries (default: 10s).")
    long timeoutMillis = 10_000;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    private @Nullable FenceqClient client;

    /** The option of commands that ask before a destructive step. */
    static final class Confirmation {
        @Option(
                names = {"-y", "--yes"},
                description = "Do not ask for confirmation.")
        boolean isGiven;
    }

    abstract ExitStatus runCommand() throws IOException;

    @Override
    public final Integer call() throws IOException {
        checkArgumentEncoding();
        checkCounts();
        ClientResources resources = ClientPreloader.getResources();
        try (FenceqClient openClient = FenceqClient.connect(connection
                .createClientOptions()
                .withResources(resources)
                .withCallTimeout(Duration.ofMillis(timeoutMillis)))) {
            client = openClient;
            return runCommand().code;
        } catch (FenceqException failure) {
            printNote(Failures.ERROR_PREFIX + failure.getMessage());
            return ExitStatus.findForFailure(failure).code;
        } catch (ConnectException failure) {
            printNote(Failures.ERROR_PREFIX + failure.getMessage());
            return ExitStatus.UNAVAILABLE.code;
        } finally {
            getOutput().flush();
        }
    }

    /** Throws a {@link FenceqException} for a problem. */
    final Response sendRequest(Request.Builder request) {
        try {
            return requireNonNull(client).callAsync(request.build()).join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw e;
        }
    }

    final PrintWriter getOutput() {
        return specification.commandLine().getOut();
    }

    final <M extends Message> ExitStatus printResult(M result, BiConsumer<PrintWriter, M> view) {
        return printResults(List.of(result), (output, results) -> view.accept(output, result));
    }

    final ExitStatus printResult(Message result, String summary) {
        return printResult(result, (output, ignored) -> output.println(escapeText(summary)));
    }

    final <M extends Message> ExitStatus printResults(List<M> results, BiConsumer<PrintWriter, List<M>> view) {
        if (!isJson) {
            view.accept(getOutput(), results);
            return ExitStatus.SUCCESS;
        }
        for (M result : results) {
            getOutput().println(escapeText(new String(JsonWriter.writeMessage(result), UTF_8).stripTrailing()));
        }
        return ExitStatus.SUCCESS;
    }

    final void printNote(String note) {
        getOutput().flush();
        specification.commandLine().getErr().println(escapeText(note));
    }

    /** Returns only if the user has agreed to {@code question}. */
    @SuppressWarnings("SystemConsoleNull") // JDK 22 to 24 return a console that reads the answer from standard input.
    final void confirmAction(Confirmation confirmation, String question) throws IOException {
        if (confirmation.isGiven) return;
        Console console = System.console();
        if (console == null) throw new IOException(escapeText(question) + " Without a terminal, confirm with --yes.");
        getOutput().flush();
        String answer = console.readLine("%s [y/N] ", escapeText(question));
        if (answer == null || !answer.strip().matches("(?i)y|yes"))
            throw new IOException("not confirmed; nothing was changed");
    }

    final ParameterException createUsageError(String message) {
        return new ParameterException(specification.commandLine(), message);
    }

    /** The API's counts are unsigned, so a broker would see a negative one as a number above 2^31. */
    private void checkCounts() {
        for (OptionSpec option : specification.commandLine().getParseResult().matchedOptions()) {
            if (option.getValue() instanceof Integer count && count < 0)
                throw createUsageError(option.longestName() + " must not be negative, but is " + count);
        }
    }

    /** The JVM replaces the bytes that the locale's encoding cannot decode, which would silently change a key. */
    private void checkArgumentEncoding() {
        for (String argument : specification.commandLine().getParseResult().originalArgs()) {
            if (argument.indexOf('\uFFFD') >= 0) {
                throw createUsageError("an argument is not text in the locale's encoding; set LC_ALL=C.UTF-8");
            }
        }
    }
}
