package io.fenceq.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import ch.qos.logback.core.spi.FilterReply;
import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ClosureQueueImpl;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import com.google.common.collect.Iterables;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** The events and the status of a step-down come from the library, so a change of their text fails these tests. */
class StepDownLogFilterTest {
    @Test
    void dropsTheErrorOfALeaderThatStepsDownBeforeItsConfigurationIsCommitted() throws Exception {
        var status = new CompletableFuture<Status>();
        var pendingEntries = new ClosureQueueImpl("group");
        pendingEntries.appendPendingClosure(status::complete);
        pendingEntries.clear();

        assertEquals(FilterReply.DENY, filterConfigurationFailure(status.get()));
    }

    @Test
    void keepsTheErrorOfAnyOtherCause() throws Exception {
        assertEquals(FilterReply.NEUTRAL, filterConfigurationFailure(new Status(RaftError.EIO, "Fail to append")));
    }

    /** Returns what the filters of logback.xml decide for the event that the library logs for {@code status}. */
    private static FilterReply filterConfigurationFailure(Status status) throws ReflectiveOperationException {
        var constructor = Class.forName(NodeImpl.class.getName() + "$ConfigurationChangeDone")
                .getDeclaredConstructor(NodeImpl.class, long.class, boolean.class);
        constructor.setAccessible(true);
        var logger = (Logger) LoggerFactory.getLogger(NodeImpl.class);
        var appender = new ListAppender<ILoggingEvent>();
        appender.start();
        logger.addAppender(appender);
        try {
            ((Closure) constructor.newInstance(new NodeImpl(), 1L, true)).run(status);
        } finally {
            logger.detachAppender(appender);
        }
        ILoggingEvent event = Iterables.find(
                appender.list, candidate -> candidate.getFormattedMessage().contains(status.toString()));
        return logger.getLoggerContext()
                .getLogger(Logger.ROOT_LOGGER_NAME)
                .getAppender("STDERR")
                .getFilterChainDecision(event);
    }
}
