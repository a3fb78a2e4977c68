package io.fenceq.simulation.check;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** A guarantee did not hold. The first stack frame outside this class names the checker. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    private Violation(String message) {
        super(message);
    }

    @FormatMethod
    public static void checkInvariant(boolean condition, String format, @Nullable Object... arguments) {
        if (!condition) throw new Violation(String.format(format, arguments));
    }
}
