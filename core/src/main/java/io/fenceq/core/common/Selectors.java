package io.fenceq.core.common;

import java.util.List;

/** A selector is a queue name, or a prefix of queue names followed by "*". */
public final class Selectors {
    private Selectors() {}

    public static boolean isPrefix(String selector) {
        return selector.endsWith("*");
    }

    /** Returns the name, or the prefix without its "*". */
    public static String getStem(String selector) {
        return isPrefix(selector) ? selector.substring(0, selector.length() - 1) : selector;
    }

    /** Returns whether one of {@code selectors} matches every queue that {@code selector} matches. */
    public static boolean includesSelector(List<String> selectors, String selector) {
        for (String candidate : selectors) {
            boolean isIncluded = isPrefix(candidate)
                    ? selector.regionMatches(0, candidate, 0, candidate.length() - 1)
                    : selector.equals(candidate);
            if (isIncluded) return true;
        }
        return false;
    }

    public static String forPrefix(String prefix) {
        return prefix + "*";
    }

    /** Returns {@code queueName} up to and including its last dot, or an empty string. */
    public static String getNamespace(String queueName) {
        return queueName.substring(0, queueName.lastIndexOf('.') + 1);
    }
}
