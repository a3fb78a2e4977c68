package io.fenceq.cli.store;

import java.lang.management.ManagementFactory;
import java.util.Timer;
import java.util.TimerTask;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.LoggerFactory;

/**
 * Returns the memory that RocksDB has freed and glibc keeps, which otherwise keeps growing (journal/soak.md). Early
 * updates of JDK 17 and 21 lack -XX:TrimNativeHeapInterval.
 */
final class NativeHeapTrimmer extends TimerTask {
    private static final long INTERVAL_MILLIS = 60_000;

    static void startThread() {
        new Timer("fenceq-native-heap-trimmer", /* isDaemon= */ true)
                .schedule(new NativeHeapTrimmer(), INTERVAL_MILLIS, INTERVAL_MILLIS);
    }

    /** Returns the JVM's report. */
    static Object trimNativeHeap() throws JMException {
        return ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "systemTrimNativeHeap",
                        null,
                        null);
    }

    @Override
    public void run() {
        var logger = LoggerFactory.getLogger(NativeHeapTrimmer.class);
        try {
            logger.debug("{}", trimNativeHeap());
        } catch (JMException e) {
            logger.warn("This JVM cannot return freed native memory: {}", e.toString());
            cancel();
        }
    }
}
