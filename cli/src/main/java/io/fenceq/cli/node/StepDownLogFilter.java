package io.fenceq.cli.node;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;

/**
 * Drops the error that the Raft library logs if a leader steps down before its configuration entry is committed. Each new leader
 * appends such an entry, so this is an ordinary result of two elections in a row. logback.xml installs the filter.
 */
public final class StepDownLogFilter extends Filter<ILoggingEvent> {
    private static final String LOGGER_NAME = "com.alipay.sofa.jraft.core.NodeImpl";
    private static final String MESSAGE =
            "Fail to run ConfigurationChangeDone, status: Status[EPERM<1008>: Leader stepped down].";

    @Override
    public FilterReply decide(ILoggingEvent event) {
        return LOGGER_NAME.equals(event.getLoggerName()) && MESSAGE.equals(event.getFormattedMessage())
                ? FilterReply.DENY
                : FilterReply.NEUTRAL;
    }
}
