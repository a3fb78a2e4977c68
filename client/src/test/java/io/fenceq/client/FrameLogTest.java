package io.fenceq.client;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import io.grpc.netty.shaded.io.netty.util.internal.logging.InternalLogger;
import io.grpc.netty.shaded.io.netty.util.internal.logging.InternalLoggerFactory;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
@Timeout(120)
class FrameLogTest {
    private final Set<String> writingLoggers = ConcurrentHashMap.newKeySet();

    @Test
    void logsNoFrameAfterTheApplicationHasReplacedTheLoggerFactory() throws Exception {
        InternalLoggerFactory previousFactory = InternalLoggerFactory.getDefaultFactory();
        try (var broker = new LoopbackBroker()) {
            enqueueTask(broker);
            InternalLoggerFactory.setDefaultFactory(new RecordingFactory());
            enqueueTask(broker);
        } finally {
            InternalLoggerFactory.setDefaultFactory(previousFactory);
        }

        assertTrue(writingLoggers.stream().anyMatch(name -> name.endsWith("NettyServerHandler")));
        assertTrue(writingLoggers.stream().allMatch(name -> name.endsWith("NettyServerHandler")));
    }

    private static void enqueueTask(LoopbackBroker broker) {
        try (var client = FenceqClient.connect(broker.getAddress())) {
            client.enqueueTask("payments", TaskRequest.of("charge", "4111"));
        }
    }

    /** Its loggers have every level enabled. */
    private final class RecordingFactory extends InternalLoggerFactory {
        @Override
        protected InternalLogger newInstance(String name) {
            return Reflection.newProxy(InternalLogger.class, (proxy, method, arguments) -> {
                if (method.getName().equals("log") && arguments[1].toString().contains("DATA"))
                    writingLoggers.add(name);
                return method.getReturnType() == boolean.class ? true : null;
            });
        }
    }
}
