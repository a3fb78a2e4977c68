package io.fenceq.cli.backup;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Selects a cut of a continuous backup. A picocli mixin. */
public final class UntilOption {
    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Use a continuous backup's last cut before this RFC 3339 time, instead of its last one.")
    public @Nullable Instant time;

    static final class TimeConverter implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                // RFC 3339 allows a space for the T, as `date --rfc-3339` prints it.
                return OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
            } catch (DateTimeParseException e) {
                throw new TypeConversionException("'" + text + "' is not a time such as 2027-01-31T14:05:00Z");
            }
        }
    }
}
