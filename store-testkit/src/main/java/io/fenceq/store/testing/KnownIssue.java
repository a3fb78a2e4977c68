package io.fenceq.store.testing;

import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.function.Executable;

/** Marks a test of a bug in docs/known-issues.md, or of an undetectable case in docs/guarantees.md. */
public final class KnownIssue {
    private KnownIssue() {}

    /**
     * Runs {@code test}, which asserts the correct behavior. Returns only if an assertion fails whose message contains
     * {@code expectedMessage}; any other failure is rethrown.
     */
    public static void expectFailure(String expectedMessage, Executable test) {
        try {
            test.execute();
        } catch (AssertionError e) {
            if (String.valueOf(e.getMessage()).contains(expectedMessage)) return;
            throw e;
        } catch (Throwable e) {
            fail("expected an assertion to fail with: " + expectedMessage, e);
        }
        fail("the test passes, so remove expectFailure and its entry in the manual: " + expectedMessage);
    }
}
