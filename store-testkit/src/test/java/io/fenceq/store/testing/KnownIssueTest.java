package io.fenceq.store.testing;

import static io.fenceq.store.testing.KnownIssue.expectFailure;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class KnownIssueTest {
    @Test
    void acceptsOnlyTheStatedAssertionFailure() {
        assertDoesNotThrow(() -> expectFailure("task is lost", () -> fail("the task is lost")));

        assertThrows(AssertionError.class, () -> expectFailure("task is lost", () -> {}));
        assertThrows(AssertionError.class, () -> expectFailure("task is lost", () -> fail("the port is in use")));
        assertThrows(
                AssertionError.class,
                () -> expectFailure("task is lost", () -> {
                    throw new IOException("the task is lost");
                }));
    }
}
