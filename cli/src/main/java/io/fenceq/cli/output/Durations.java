package io.fenceq.cli.output;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads and writes durations such as 500ms, 30s or 2h15m, as milliseconds. */
public final class Durations implements ITypeConverter<Long> {
    private static final List<Map.Entry<String, Long>> MILLIS_BY_UNIT = List.of(
            Map.entry("d", Duration.ofDays(1).toMillis()),
            Map.entry("h", Duration.ofHours(1).toMillis()),
            Map.entry("m", Duration.ofMinutes(1).toMillis()),
            Map.entry("s", Duration.ofSeconds(1).toMillis()),
            Map.entry("ms", 1L));
    private static final Pattern SYNTAX =
            Pattern.compile("(?=.)(?:(\\d{1,9})d)?(?:(\\d{1,9})h)?(?:(\\d{1,9})m)?(?:(\\d{1,9})s)?(?:(\\d{1,12})ms)?");

    @Override
    public Long convert(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches())
            throw new TypeConversionException("'" + text + "' is not a duration such as 500ms, 30s, 2h15m or 7d");
        long millis = 0;
        for (int index = 0; index < MILLIS_BY_UNIT.size(); index++) {
            String count = matcher.group(index + 1);
            if (count != null)
                millis += Long.parseLong(count) * MILLIS_BY_UNIT.get(index).getValue();
        }
        return millis;
    }

    public static String formatExact(long millis) {
        return formatUnits(millis, MILLIS_BY_UNIT.size());
    }

    /** Shows the two largest units, and milliseconds only below a second. */
    public static String formatElapsed(long millis) {
        return formatUnits(millis < 1_000 ? millis : millis / 1_000 * 1_000, 2);
    }

    private static String formatUnits(long millis, int maxUnitCount) {
        StringBuilder text = new StringBuilder();
        long remainingMillis = millis;
        int unitCount = 0;
        for (Map.Entry<String, Long> unit : MILLIS_BY_UNIT) {
            long count = remainingMillis / unit.getValue();
            remainingMillis %= unit.getValue();
            if (count > 0) text.append(count).append(unit.getKey());
            if (!text.isEmpty() && ++unitCount == maxUnitCount) break;
        }
        return text.isEmpty() ? "0s" : text.toString();
    }
}
