package io.fenceq.tools.cost;

import com.google.protobuf.Message;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.simulation.runtime.Network;
import java.util.Map;
import java.util.TreeMap;

/** Counts the frames of all connections. A broker's gateways reach its own owners without one. */
final class FrameCounter implements Network.FrameObserver {
    /** For each field of a frame between brokers, the number of frames that have it. */
    final Map<String, Long> peerFrameCountsByField = new TreeMap<>();

    long peerFrameCount;
    long clientFrameCount;

    @Override
    public void onFrame(String from, String to, Message frame) {
        if (!(frame instanceof GatewayFrame || frame instanceof OwnerFrame)) {
            clientFrameCount++;
            return;
        }
        peerFrameCount++;
        frame.getAllFields()
                .keySet()
                .forEach(field -> peerFrameCountsByField.merge(field.getJsonName(), 1L, Long::sum));
        // Every frame of an owner has these.
        peerFrameCountsByField.remove("viewVersion");
        peerFrameCountsByField.remove("ownerTimeMillis");
    }
}
