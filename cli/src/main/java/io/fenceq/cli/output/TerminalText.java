package io.fenceq.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/** Makes users' text safe to print. */
public final class TerminalText {
    /** Control characters, invisible formatting such as bidirectional overrides, and line separators. */
    private static final Pattern UNSAFE_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private static final Pattern PLAIN_WORD = Pattern.compile("[A-Za-z0-9._:/@+-]+");

    private TerminalText() {}

    /** Replaces each character that a terminal would interpret or hide with its JSON escape. */
    public static String escapeText(String text) {
        if (text.chars().allMatch(character -> character >= ' ' && character <= '~')) return text;
        return UNSAFE_CHARACTER.matcher(text).replaceAll(match -> {
            StringBuilder escapes = new StringBuilder();
            match.group().chars().forEach(unit -> escapes.append(String.format("\\\\u%04X", unit)));
            return escapes.toString();
        });
    }

    /** Returns a word of bash and zsh whose value is {@code text}, and which {@link #escapeText} leaves unchanged. */
    public static String quoteShellWord(String text) {
        if (PLAIN_WORD.matcher(text).matches()) return text;
        if (!UNSAFE_CHARACTER.matcher(text).find()) return "'" + text.replace("'", "'\\''") + "'";
        StringBuilder word = new StringBuilder("$'");
        for (byte unit : text.getBytes(UTF_8)) {
            boolean isPlain = unit > 0 && Character.isLetterOrDigit(unit);
            word.append(isPlain ? Character.toString(unit) : String.format("\\x%02x", unit));
        }
        return word.append('\'').toString();
    }
}
