package io.fenceq.core;

import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.store.Member;

/** Opens a link that arrives at another broker's {@link BrokerCore#acceptPeer}. */
public interface PeerConnector {
    Link<GatewayFrame> connect(Member member, LinkListener<OwnerFrame> listener);
}
