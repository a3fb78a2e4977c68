package io.fenceq.transport.health;

import com.google.common.base.Ascii;

/** What a process measures. An earlier signal can raise a later one, so the first that is too high is the reason. */
public enum Signal {
    /** The mean time for which a thread that has work does not run. */
    CPU_STARVATION(10, 3, "ms of waiting for a CPU"),
    /** The median duration of an fsync. */
    SLOW_DISK(25, 3, "ms per fsync"),
    /** The median round trip to the nearest peer. To another zone, only its increase counts. */
    NETWORK_DELAY(12, 2, "ms per round trip"),
    /** The probes of a typical link that waited for a retransmission. */
    PACKET_LOSS(2.5, 4, "lost probes per link in 4 s");

    final String unit;

    private final double margin;
    private final double factor;

    Signal(double margin, double factor, String unit) {
        this.margin = margin;
        this.factor = factor;
        this.unit = unit;
    }

    /** Returns the name under which status and metrics show this signal. */
    public String getReason() {
        return Ascii.toLowerCase(name());
    }

    /** Returns the value above which a process is slow, if its peers measure {@code peerValue}. */
    double computeLimit(double peerValue) {
        // A count of rare events varies more than a median does.
        return this == PACKET_LOSS ? margin + factor * peerValue : Math.max(margin + peerValue, factor * peerValue);
    }
}
