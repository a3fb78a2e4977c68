package io.fenceq.cli.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import io.fenceq.cli.output.Failures;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Stack;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Adds a node's settings from the environment and from its config file to its arguments. The broker option
 * {@code --peer-listen} is the variable {@code FENCEQ_BROKER_PEER_LISTEN} and the key {@code peer-listen}, in this order
 * of precedence. Errors quote no value, because a value may hold a password.
 */
public final class NodeSettings implements IParameterPreprocessor {
    static final String CONFIG_OPTION = "--config";

    /**
     * Matches NAME=VALUE of the variables that Kubernetes sets in a pod for each Service of its namespace, such as
     * fenceq-broker or fenceq-store-headless. A mistaken setting such as FENCEQ_BROKER_PORT=7400 does not match.
     */
    private static final Pattern KUBERNETES_SERVICE_VARIABLE = Pattern.compile(
            "\\w+_(SERVICE_(HOST|PORT(_\\w+)?)=|PORT_\\d+_(TCP|UDP|SCTP)(_(PROTO|PORT|ADDR))?=|PORT=(tcp|udp|sctp)://).*");

    @Override
    @SuppressWarnings("JdkObsolete") // Picocli's interface uses Stack.
    public boolean preprocess(Stack<String> remaining, CommandSpec command, ArgSpec unused, Map<String, Object> info) {
        if (!remaining.isEmpty() && command.subcommands().containsKey(remaining.peek())) return false;
        List<String> arguments = new ArrayList<>(remaining);
        Collections.reverse(arguments);
        try {
            collectArguments(command, arguments, System.getenv()).forEach(remaining::push);
        } catch (IOException | IllegalArgumentException e) {
            throw new InvalidSettingException(command, Failures.describeFailure(e));
        }
        return false;
    }

    /** Reported without the usage text, which describes options rather than the file or variable at fault. */
    public static final class InvalidSettingException extends ParameterException {
        private static final long serialVersionUID = 1;

        public InvalidSettingException(CommandSpec command, String message) {
            super(command.commandLine(), message);
        }
    }

    /** Returns {@code --option=value} for each setting that {@code arguments} do not override. */
    static List<String> collectArguments(CommandSpec command, List<String> arguments, Map<String, String> environment)
            throws IOException {
        Map<String, String> valueByOption = readEnvironment(command, environment);
        String configPath = findValue(arguments, CONFIG_OPTION);
        if (configPath == null) configPath = valueByOption.get(CONFIG_OPTION);
        if (configPath != null) readFile(command, Path.of(configPath)).forEach(valueByOption::putIfAbsent);
        return valueByOption.entrySet().stream()
                .filter(setting -> findValue(arguments, setting.getKey()) == null)
                .map(setting -> setting.getKey() + "=" + setting.getValue())
                .toList();
    }

    /** Returns null if {@code option} is absent. The result is meaningless for an option without a value. */
    private static @Nullable String findValue(List<String> arguments, String option) {
        for (int index = 0; index < arguments.size(); index++) {
            String argument = arguments.get(index);
            if (argument.startsWith(option + "=")) return argument.substring(option.length() + 1);
            if (argument.equals(option)) return index + 1 < arguments.size() ? arguments.get(index + 1) : "";
        }
        return null;
    }

    private static Map<String, String> readEnvironment(CommandSpec command, Map<String, String> environment) {
        String prefix = "FENCEQ_" + command.name().toUpperCase(Locale.ROOT) + "_";
        Map<String, String> valueByOption = new TreeMap<>();
        environment.forEach((variable, value) -> {
            if (!variable.startsWith(prefix) || isKubernetesServiceVariable(variable, value)) return;
            String key =
                    variable.substring(prefix.length()).toLowerCase(Locale.ROOT).replace('_', '-');
            checkArgument(getKeys(command).contains(key), "unknown environment variable %s", variable);
            if (!value.isBlank()) valueByOption.put("--" + key, value.strip());
        });
        return valueByOption;
    }

    private static boolean isKubernetesServiceVariable(String variable, String value) {
        return KUBERNETES_SERVICE_VARIABLE.matcher(variable + "=" + value).matches();
    }

    private static Map<String, String> readFile(CommandSpec command, Path path) throws IOException {
        checkArgument(!Files.isDirectory(path), "%s is a directory, not a file", path);
        Map<String, String> valueByOption = new LinkedHashMap<>();
        try (YAMLParser yaml = new YAMLFactory().createParser(Files.readString(path))) {
            if (yaml.nextToken() == null) return valueByOption;
            checkArgument(yaml.isExpectedStartObjectToken(), "%s must have lines of the form \"key: value\"", path);
            while (yaml.nextToken() == JsonToken.FIELD_NAME) {
                String key = yaml.currentName();
                String setting = path + ", line " + yaml.currentTokenLocation().getLineNr() + ": \"" + key + "\"";
                String option = "--" + key;
                checkArgument(
                        getKeys(command).contains(key) && !option.equals(CONFIG_OPTION),
                        "%s is an unknown setting; the settings are the options of: fenceq %s --help",
                        setting,
                        command.name());
                String value = readValue(yaml, setting);
                checkArgument(valueByOption.put(option, value) == null, "%s is given twice", setting);
            }
            checkArgument(yaml.nextToken() == null, "%s must hold one YAML document", path);
        } catch (CharacterCodingException e) {
            throw new IOException(path + " is not valid UTF-8", e);
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            throw new IOException(
                    path + " is not valid YAML" + (location == null ? "" : " near line " + location.getLineNr())
                            + "; indent with spaces, and quote a value that starts with [ { or *");
        }
        // An empty list is the same as no setting.
        valueByOption.values().removeIf(String::isEmpty);
        return valueByOption;
    }

    /** Returns a list as "a,b" and a map as "a=x,b=y". Scalars keep their spelling, so that 010 does not become 8. */
    private static String readValue(YAMLParser yaml, String setting) throws IOException {
        if (!yaml.nextToken().isStructStart()) return readScalar(yaml, setting);

        List<String> elements = new ArrayList<>();
        while (!yaml.nextToken().isStructEnd()) {
            String prefix = "";
            if (yaml.currentToken() == JsonToken.FIELD_NAME) {
                prefix = yaml.currentName() + "=";
                checkArgument(
                        elements.stream()
                                .noneMatch(Pattern.compile("^" + Pattern.quote(prefix))
                                        .asPredicate()),
                        "%s has the entry \"%s\" twice",
                        setting,
                        yaml.currentName());
                yaml.nextToken();
            }
            elements.add(prefix + readScalar(yaml, setting));
        }
        return String.join(",", elements);
    }

    private static String readScalar(YAMLParser yaml, String setting) throws IOException {
        checkArgument(
                yaml.currentToken().isScalarValue() && !yaml.isCurrentAlias(),
                "%s cannot have nested lists, nested maps or aliases",
                setting);
        checkArgument(
                yaml.currentToken() != JsonToken.VALUE_NULL && !yaml.getText().isBlank(), "%s has no value", setting);
        return yaml.getText().strip();
    }

    private static List<String> getKeys(CommandSpec command) {
        return command.options().stream()
                .filter(option -> !option.usageHelp())
                .map(OptionSpec::longestName)
                .map(name -> name.substring("--".length()))
                .toList();
    }
}
