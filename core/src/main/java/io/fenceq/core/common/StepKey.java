package io.fenceq.core.common;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The task key of a step after the first. It consists only of names, so a task that runs again after a restore has the
 * same idempotency keys, and it leads to the task's row without a row of its own.
 */
public record StepKey(String queue, int step, String originQueue, String originTaskKey) {
    public static final String PREFIX = "fenceq:";
    private static final Pattern PATTERN =
            Pattern.compile(PREFIX + "([^/]{1,255})/step-([1-9][0-9]{0,8})/([\\w.:-]{1,255})/(.+)", Pattern.DOTALL);

    /** Returns null unless {@code taskKey} has the form of a step's key. */
    public static @Nullable StepKey parse(String taskKey) {
        if (!taskKey.startsWith(PREFIX)) return null;
        Matcher matcher = PATTERN.matcher(taskKey);
        if (!matcher.matches()) return null;
        return new StepKey(matcher.group(1), Integer.parseInt(matcher.group(2)), matcher.group(3), matcher.group(4));
    }

    /** Returns null unless {@code taskKey} names a step in {@code queue}. In other queues it is an ordinary task key. */
    public static @Nullable StepKey parse(String queue, String taskKey) {
        StepKey key = parse(taskKey);
        return key != null && key.queue.equals(queue) ? key : null;
    }

    public String format() {
        return PREFIX + queue + "/step-" + step + "/" + originQueue + "/" + originTaskKey;
    }
}
