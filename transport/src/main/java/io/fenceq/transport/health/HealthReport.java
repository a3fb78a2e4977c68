package io.fenceq.transport.health;

import io.fenceq.transport.Frames;
import io.netty.buffer.ByteBuf;
import java.util.EnumMap;
import java.util.Map;

/**
 * The reply to a probe.
 *
 * @param tickCount advances only while the sender runs
 * @param isSlow whether a signal of the sender is above its limit
 * @param isSaturated whether the sender is busy and has no capacity for further work
 * @param usedCores the sender's recent CPU time per unit of time
 * @param loopUtilization the share of a core that the sender's busiest request thread has recently used
 * @param zone empty if the sender has none
 * @param valuesBySignal what the receiver compares itself with; a signal without recent samples is absent
 */
public record HealthReport(
        long tickCount,
        boolean isSlow,
        boolean isDrained,
        boolean isSaturated,
        double usedCores,
        double loopUtilization,
        String zone,
        Map<Signal, Double> valuesBySignal) {
    public ByteBuf encode(ByteBuf output) {
        output.writeLong(tickCount).writeBoolean(isSlow).writeBoolean(isDrained);
        output.writeBoolean(isSaturated).writeDouble(usedCores).writeDouble(loopUtilization);
        Frames.writeString(output, zone);
        for (Signal signal : Signal.values()) output.writeDouble(valuesBySignal.getOrDefault(signal, Double.NaN));
        return output;
    }

    static HealthReport decode(ByteBuf input) {
        Map<Signal, Double> values = new EnumMap<>(Signal.class);
        var report = new HealthReport(
                input.readLong(),
                input.readBoolean(),
                input.readBoolean(),
                input.readBoolean(),
                input.readDouble(),
                input.readDouble(),
                Frames.readString(input),
                values);
        for (Signal signal : Signal.values()) {
            double value = input.readDouble();
            if (!Double.isNaN(value)) values.put(signal, value);
        }
        return report;
    }
}
