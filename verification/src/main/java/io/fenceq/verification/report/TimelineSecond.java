package io.fenceq.verification.report;

import java.util.List;
import java.util.stream.Stream;

/** What happened in the second that ends {@code second} seconds after the start of the load. */
public record TimelineSecond(
        int second,
        long sentCount,
        long completedCount,
        long failedEnqueueCount,
        double dispatchP50Millis,
        double dispatchP99Millis,
        double dispatchMaxMillis,
        double enqueueP99Millis,
        double sendLagMaxMillis,
        boolean hasFault,
        List<String> events) {
    /** Adds the counts. Each percentile becomes the higher of the two, which is an upper bound. */
    TimelineSecond mergeWith(TimelineSecond other) {
        return new TimelineSecond(
                second,
                sentCount + other.sentCount,
                completedCount + other.completedCount,
                failedEnqueueCount + other.failedEnqueueCount,
                Math.max(dispatchP50Millis, other.dispatchP50Millis),
                Math.max(dispatchP99Millis, other.dispatchP99Millis),
                Math.max(dispatchMaxMillis, other.dispatchMaxMillis),
                Math.max(enqueueP99Millis, other.enqueueP99Millis),
                Math.max(sendLagMaxMillis, other.sendLagMaxMillis),
                hasFault || other.hasFault,
                Stream.concat(events.stream(), other.events.stream()).toList());
    }
}
