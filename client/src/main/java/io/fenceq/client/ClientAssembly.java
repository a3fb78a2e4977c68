package io.fenceq.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.client.producer.CallFailures;
import io.fenceq.client.producer.Producer;
import io.fenceq.client.worker.WorkerSession;
import io.fenceq.client.worker.WorkerSettings;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Subscription;
import java.time.Duration;
import java.util.List;

/**
 * Creates the deterministic parts of a client from its options. A simulator runs them in an environment of its own.
 * Applications use {@code FenceqClient} instead.
 */
public final class ClientAssembly {
    private static final CallFailures FAILURES = new CallFailures() {
        @Override
        public FenceqException createFailure(Problem problem, boolean mayBeApplied) {
            return FenceqException.create(problem, mayBeApplied);
        }

        @Override
        public FenceqException createSuspension(String detail, boolean mayBeApplied) {
            return new OrderingKeySuspendedException(detail, mayBeApplied);
        }
    };

    private ClientAssembly() {}

    public static Producer createProducer(ClientEnvironment environment, ClientOptions options) {
        return new Producer(environment, options.toProducerSettings(), FAILURES);
    }

    /** {@code queues} are names, or prefixes ending in "*". */
    public static WorkerSession createWorkerSession(
            ClientEnvironment environment,
            ClientOptions clientOptions,
            List<String> queues,
            WorkerOptions options,
            AsyncTaskHandler handler) {
        checkArgument(!queues.isEmpty(), "queues must not be empty");
        var subscription = Subscription.newBuilder().addAllQueues(queues).setWorkerId(options.getWorkerId());
        Duration leaseDuration = options.getLeaseDuration();
        if (leaseDuration != null) subscription.setLeaseMillis(leaseDuration.toMillis());
        var settings = new WorkerSettings(
                clientOptions.toConnectionSettings(),
                subscription.build(),
                options.getConcurrency(),
                options.getAttemptTimeout(),
                options.getShutdownTimeout());
        return new WorkerSession(environment, settings, new HandlerApplication(handler, options.getListener()));
    }
}
