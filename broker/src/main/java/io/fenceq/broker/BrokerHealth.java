package io.fenceq.broker;

import io.fenceq.broker.config.BrokerConfig;
import io.fenceq.broker.runtime.RoleLoop;
import io.fenceq.core.BrokerCore;
import io.fenceq.store.Member;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.TransportSecurity;
import io.fenceq.transport.TransportServer;
import io.fenceq.transport.health.HealthMonitor;
import io.fenceq.transport.health.SlownessDetector;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Compares this broker with other brokers, and tells the core when it is slow. */
final class BrokerHealth implements AutoCloseable {
    private final HealthMonitor monitor;
    private final RoleLoop<BrokerCore> coreLoop;
    private final boolean isKeptWhenSlow;
    private volatile List<Member> members = List.of();
    private volatile boolean isPeerWaiting;
    private volatile boolean isDrainedAsSlow;

    BrokerHealth(BrokerConfig config, TransportSecurity security, RoleLoop<BrokerCore> coreLoop) {
        monitor = new HealthMonitor(
                config.name(), config.location().zone(), SlownessDetector.BROKER_LINK_COUNT, security);
        isKeptWhenSlow = config.isKeptWhenSlow();
        this.coreLoop = coreLoop;
    }

    TransportServer.Assignment acceptConnection() {
        return monitor.acceptConnection();
    }

    /** Returns whether other brokers have taken this one's shards because it is slow. */
    boolean isDrainedAsSlow() {
        return isDrainedAsSlow;
    }

    /** Core thread only. */
    void startMonitoring(BrokerCore core, Member self, long clusterId, List<EventLoop> requestLoops) {
        core.addSnapshotListener(snapshot -> {
            members = snapshot.view().members();
            isPeerWaiting = snapshot.placement().hasSlowCandidate();
            isDrainedAsSlow = snapshot.placement().isDrainedAsSlow(self.incarnation());
        });
        if (isKeptWhenSlow) return;
        monitor.startProbing(new HealthMonitor.Subject() {
            @Override
            public long getClusterId() {
                return clusterId;
            }

            @Override
            public Map<String, String> getPeerAddresses() {
                return selectPeers(self, members).stream().collect(Collectors.toMap(Member::name, Member::peerAddress));
            }

            @Override
            public EventLoop getWorkLoop() {
                return coreLoop.getEventLoop();
            }

            @Override
            public List<EventLoop> listRequestLoops() {
                return requestLoops;
            }

            @Override
            public boolean isPeerWaiting() {
                return isPeerWaiting;
            }

            @Override
            public void onDrainReasonChanged(String reason) {
                coreLoop.execute(() -> core.reportSlowness(reason));
            }
        });
    }

    @Override
    public void close() {
        monitor.close();
    }

    /** Brokers on this host share its faults, so they count only if there are no others. */
    private static List<Member> selectPeers(Member self, List<Member> members) {
        String ownHost = Addresses.parseAddress(self.peerAddress()).getHost();
        List<Member> remoteMembers = members.stream()
                .filter(member ->
                        !Addresses.parseAddress(member.peerAddress()).getHost().equals(ownHost))
                .toList();
        return remoteMembers.isEmpty() ? members : remoteMembers;
    }
}
