package io.fenceq.store.testing;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Skips a test or test class unless PostgreSQL is installed, and prints why, which Maven does not. */
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(RequiresPostgres.Condition.class)
public @interface RequiresPostgres {
    final class Condition implements ExecutionCondition {
        private static final String BIN_VARIABLE = "FENCEQ_POSTGRES_BIN";

        @Override
        public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
            if (System.getenv(BIN_VARIABLE) != null) return ConditionEvaluationResult.enabled(BIN_VARIABLE + " is set");
            String reason = "set " + BIN_VARIABLE + " to the directory of PostgreSQL's initdb";
            System.err.println("SKIPPED " + context.getDisplayName() + ": " + reason);
            return ConditionEvaluationResult.disabled(reason);
        }
    }
}
