package io.fenceq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.fenceq.cli.api.ClientPreloader;
import io.fenceq.cli.api.GroupCommand;
import io.fenceq.cli.api.KeyCommand;
import io.fenceq.cli.api.QueueCommand;
import io.fenceq.cli.api.RateLimitCommand;
import io.fenceq.cli.api.SearchCommand;
import io.fenceq.cli.api.TaskCommand;
import io.fenceq.cli.backup.BackupCommand;
import io.fenceq.cli.broker.BrokerCommand;
import io.fenceq.cli.broker.DevCommand;
import io.fenceq.cli.cluster.ClusterCommand;
import io.fenceq.cli.node.NodeSettings;
import io.fenceq.cli.output.ExitStatus;
import io.fenceq.cli.output.Failures;
import io.fenceq.cli.output.TerminalText;
import io.fenceq.cli.security.CertificatesCommand;
import io.fenceq.cli.security.TokenCommand;
import io.fenceq.cli.store.StoreCommand;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.HostResolver;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The root of the command line. */
@Command(
        name = "fenceq",
        description = "A distributed task queue with per-key order.",
        versionProvider = FenceqCommand.Version.class)
public final class FenceqCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DevCommand.class,
            SearchCommand.class,
            QueueCommand.class,
            TaskCommand.class,
            KeyCommand.class,
            GroupCommand.class,
            RateLimitCommand.class,
            ClusterCommand.class,
            BrokerCommand.class,
            StoreCommand.class,
            BackupCommand.class,
            CertificatesCommand.class,
            TokenCommand.class,
            CompletionCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean isHelpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the release and its wire version.")
    boolean isVersionRequested;

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            // Only the jar has a manifest.
            String release = requireNonNullElse(Version.class.getPackage().getImplementationVersion(), "unpackaged");
            return new String[] {"fenceq " + release + ", wire version " + Handshake.WIRE_VERSION};
        }
    }

    public static void main(String[] arguments) {
        runCommand(List.of(), arguments);
    }

    /** Runs one of the product's subcommands or of {@code addedCommands}, and exits with its status. */
    public static void runCommand(List<Class<?>> addedCommands, String... arguments) {
        HostResolver.limitJvmCache();
        if (isApiCommand(String.join(" ", arguments))) ClientPreloader.startLoading();
        int status = createCommandLine(addedCommands, arguments).execute(arguments);
        if (status == 0 && System.out.checkError()) {
            System.err.println(
                    Failures.ERROR_PREFIX + "the command has run, but its standard output could not be written");
            status = ExitStatus.FAILURE.code;
        }
        System.exit(status);
    }

    private static boolean isApiCommand(String commandLine) {
        return Stream.of("search", "queue", "task", "key", "group", "rate-limit", "cluster status")
                .anyMatch(commandLine::startsWith);
    }

    public static CommandLine createCommandLine(String... arguments) {
        return createCommandLine(List.of(), arguments);
    }

    /** Includes only the subcommand that {@code arguments} name, if any, because picocli inspects each at start-up. */
    public static CommandLine createCommandLine(List<Class<?>> addedCommands, String... arguments) {
        List<Class<?>> allCommands =
                Stream.concat(SUBCOMMANDS.stream(), addedCommands.stream()).toList();
        List<Class<?>> namedCommands = allCommands.stream()
                .filter(type -> type != CompletionCommand.class) // Its script describes all the others.
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        CommandLine root = new CommandLine(new FenceqCommand());
        (namedCommands.isEmpty() ? allCommands : namedCommands).forEach(root::addSubcommand);
        return root.setOut(new PrintWriter(System.out, /* autoFlush= */ true, UTF_8))
                .setErr(new PrintWriter(System.err, /* autoFlush= */ true, UTF_8))
                .registerConverter(Path.class, FenceqCommand::parsePath)
                .registerConverter(Instant.class, FenceqCommand::parseTime)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(110)
                .setParameterExceptionHandler(FenceqCommand::reportUsageError)
                .setExecutionExceptionHandler((exception, command, parseResult) -> {
                    if (!(exception instanceof IOException || exception instanceof IllegalArgumentException)) {
                        throw exception;
                    }
                    command.getErr().println(Failures.ERROR_PREFIX + Failures.describeFailure(exception));
                    // A supervisor must not restart a node whose settings are invalid.
                    boolean isNode = command.getCommandSpec().preprocessor() instanceof NodeSettings;
                    return isNode && exception instanceof IllegalArgumentException
                            ? ExitStatus.INVALID_ARGUMENT.code
                            : ExitStatus.FAILURE.code;
                });
    }

    /** No shell has expanded a path that follows "=", or that comes from a file or a variable. */
    private static Path parsePath(String value) {
        if (value.startsWith("~"))
            throw new CommandLine.TypeConversionException("\"~\" is not expanded; give the full path");
        return Path.of(value);
    }

    private static Instant parseTime(String value) {
        try {
            return Instant.ofEpochMilli(Instant.parse(value).toEpochMilli());
        } catch (DateTimeParseException | ArithmeticException e) {
            throw new CommandLine.TypeConversionException("'" + value + "' is not a time such as 2030-01-31T09:00:00Z");
        }
    }

    private static int reportUsageError(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        command.getErr().println(Failures.ERROR_PREFIX + TerminalText.escapeText(Failures.describeFailure(exception)));
        if (!(exception instanceof NodeSettings.InvalidSettingException)) command.usage(command.getErr());
        return CommandLine.ExitCode.USAGE;
    }
}
