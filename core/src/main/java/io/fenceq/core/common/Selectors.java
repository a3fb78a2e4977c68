package io.fenceq.core.common;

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

    public static String forPrefix(String prefix) {
        return prefix + "*";
    }
}
