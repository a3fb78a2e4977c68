package io.fenceq.transport.health;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.transport.health.ModelledCluster.Machine;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlownessDetectorTest {
    private static final int SEED_COUNT = Integer.getInteger("fenceq.slownessSeeds", 3);

    @ParameterizedTest
    @EnumSource
    void drainsSlowMachineAndTakesItBackAfterRecovery(Signal signal) {
        runSeeds(3, cluster -> {
            cluster.runSeconds(10);
            cluster.machines.get(1).injectFault(signal);
            cluster.runSeconds(signal == Signal.PACKET_LOSS ? 8 : 3.5);
            assertEquals(List.of("", signal.getReason(), ""), cluster.listDrainReasons());

            cluster.runSeconds(100);
            cluster.machines.get(1).repair();
            cluster.runSeconds(25);
            assertEquals(List.of("", signal.getReason(), ""), cluster.listDrainReasons());
            cluster.runSeconds(12);
            assertEquals(List.of("", "", ""), cluster.listDrainReasons());
            assertEquals(1, cluster.countDrains());
        });
    }

    @ParameterizedTest
    @CsvSource({"0.7, 0", "0.5, 1"})
    void drainsABusyMachineForItsCpuWaitsOnlyIfItsLoadFitsItsPeers(double loopUtilization, int expectedDrainCount) {
        runSeeds(3, cluster -> {
            cluster.machines.forEach(machine -> machine.loopUtilization = loopUtilization);
            cluster.machines.get(1).injectFault(Signal.CPU_STARVATION);
            cluster.runSeconds(25);
            assertEquals(expectedDrainCount, cluster.countDrains());
        });
    }

    @Test
    void detectsPacketLossWithinFourSecondsInNineOfTenRuns() {
        int detectedCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            var cluster = new ModelledCluster(3, seed);
            cluster.runSeconds(10);
            cluster.machines.get(1).injectFault(Signal.PACKET_LOSS);
            cluster.runSeconds(4);
            detectedCount += cluster.countDrains();
        }
        assertTrue(detectedCount >= 180, "detectedCount=" + detectedCount);
    }

    @ParameterizedTest
    @EnumSource
    void drainsNoneIfMostMachinesAreSlow(Signal signal) {
        runSeeds(3, cluster -> {
            cluster.machines.subList(0, 2).forEach(machine -> machine.injectFault(signal));
            cluster.runSeconds(60);
            cluster.machines.get(2).injectFault(signal);
            cluster.runSeconds(60);
            assertEquals(0, cluster.countDrains());
        });
    }

    @ParameterizedTest
    @EnumSource
    void drainsNoneIfAllMachinesBecomeSlow(Signal signal) {
        runSeeds(12, cluster -> {
            cluster.runSeconds(20);
            cluster.machines.forEach(machine -> machine.injectFault(signal));
            cluster.runSeconds(15);
            assertEquals(0, cluster.countDrains());
        });
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.001, 0.003, 0.01})
    void toleratesUniformPacketLoss(double lossRate) {
        runSeeds(3, cluster -> {
            cluster.machines.forEach(machine -> machine.lossRate = lossRate);
            cluster.runSeconds(200);
            assertEquals(0, cluster.countDrains());
        });
    }

    @Test
    void keepsMachineWithFartherZoneSlowerDiskAndBusierCpu() {
        runSeeds(3, cluster -> {
            Machine machine = cluster.machines.get(2);
            machine.delayMillis = 8;
            machine.syncMillis = 15;
            machine.cpuWaitMillis = 4;
            cluster.runSeconds(100);
            assertEquals(0, cluster.countDrains());
        });
    }

    @Test
    void keepsMachinesOfDistantRegions() {
        runSeeds(24, cluster -> {
            cluster.crossZoneRoundTripMillis = 40;
            for (int index = 0; index < 24; index++) cluster.machines.get(index).zone = index % 3;
            cluster.runSeconds(30);
            assertEquals(0, cluster.countDrains());
        });
    }

    @Test
    void keepsTheOnlyMachineOfADistantZoneUntilItsDelayRises() {
        for (int seed = 0; seed < 5; seed++) {
            var cluster = new ModelledCluster(List.of("a", "a", "b", "b", "c"), seed);
            cluster.crossZoneRoundTripMillis = 30;
            Machine distant = cluster.machines.get(4);
            distant.delayMillis = 50;
            cluster.runSeconds(60);
            assertEquals(0, cluster.countDrains());

            distant.delayMillis += 20;
            cluster.runSeconds(5);
            assertEquals(List.of("", "", "", "", "network_delay"), cluster.listDrainReasons());
        }
    }

    @Test
    void keepsAMachineWhoseOnlyNearPeerHasFailed() {
        var cluster = new ModelledCluster(List.of("a", "a", "b", "b", "b"), 1);
        cluster.crossZoneRoundTripMillis = 30;
        cluster.runSeconds(10);
        cluster.machines.get(1).pause(60_000);
        cluster.runSeconds(30);
        assertEquals(0, cluster.countDrains());
    }

    @Test
    void keepsMachineWithColdStartAndPauses() {
        runSeeds(3, cluster -> {
            Machine machine = cluster.machines.get(0);
            machine.injectFault(Signal.CPU_STARVATION);
            cluster.runSeconds(6);
            machine.repair();
            for (int pauseMillis : List.of(200, 200, 200, 200, 1_000, 5_000)) {
                machine.pause(pauseMillis);
                cluster.runSeconds(1.1 + pauseMillis / 1e3);
            }
            assertEquals(0, cluster.countDrains());
        });
    }

    @Test
    void doesNotTakePausesOfPeersForPacketLoss() {
        runSeeds(3, cluster -> {
            for (int count = 0; count < 60; count++) {
                cluster.machines.get(count % 2).pause(250);
                cluster.runSeconds(0.55);
            }
            assertEquals(0, cluster.countDrains());
        });
    }

    @Test
    void backsOffIfMachineIsSlowOnlyWhileItHasWork() {
        runSeeds(3, cluster -> {
            for (int second = 0; second < 400; second++) {
                cluster.machines.get(0).cpuWaitMillis =
                        cluster.listDrainReasons().get(0).isEmpty() ? 40 : 0.1;
                cluster.runSeconds(1);
            }
            // The returns follow after 30, 60 and 120 s.
            assertEquals(4, cluster.countDrains());
        });
    }

    @Test
    void alternatesWithBackoffIfTwoMachinesAreSlowOnlyWhileTheyHaveWork() {
        runSeeds(5, cluster -> {
            List<Machine> slowMachines = cluster.machines.subList(3, 5);
            slowMachines.forEach(machine -> machine.usedCores = 0.1);
            for (int step = 0; step < 4_000; step++) {
                for (Machine machine : slowMachines) machine.cpuWaitMillis = machine.isDrained() ? 0.1 : 40;
                cluster.runSeconds(0.1);
            }
            List<Integer> drainCounts =
                    slowMachines.stream().map(machine -> machine.drainCount).toList();
            assertTrue(drainCounts.stream().allMatch(count -> count >= 3 && count <= 4), "drainCounts=" + drainCounts);
        });
    }

    @Test
    void drainsSecondMachineOnlyAfterFirstHasReturned() {
        runSeeds(3, cluster -> {
            cluster.machines.get(2).injectFault(Signal.SLOW_DISK);
            cluster.runSeconds(12);
            cluster.machines.get(0).injectFault(Signal.NETWORK_DELAY);
            cluster.runSeconds(40);
            assertEquals(List.of("", "", "slow_disk"), cluster.listDrainReasons());

            cluster.machines.get(2).repair();
            cluster.runSeconds(6);
            assertEquals(List.of("network_delay", "", ""), cluster.listDrainReasons());
            assertEquals(1, cluster.maxDrainedCount);
        });
    }

    @Test
    void returnsRecoveredMachineEarlyWhileUnprobedPeerWaits() {
        runSeeds(9, cluster -> {
            Machine machine = cluster.machines.get(0);
            machine.injectFault(Signal.SLOW_DISK);
            machine.detector.setPeerWaiting(true);
            cluster.runSeconds(20);
            assertEquals("slow_disk", machine.detector.getDrainReason());

            machine.repair();
            cluster.runSeconds(4);
            assertEquals("", machine.detector.getDrainReason());
            assertEquals(1, cluster.countDrains());
        });
    }

    @Test
    void keepsOneOfTwoMachinesThatBecomeSlowTogether() {
        runSeeds(5, cluster -> {
            cluster.sameZoneRoundTripMillis = 400;
            cluster.runSeconds(10);
            cluster.machines.subList(0, 2).forEach(machine -> machine.injectFault(Signal.SLOW_DISK));
            cluster.runSeconds(6);
            assertEquals(1, Collections.frequency(cluster.listDrainReasons(), "slow_disk"));
        });
    }

    @Test
    void findsEightSlowMachinesAmongThirtySix() {
        runSeeds(36, cluster -> {
            List<String> expectedReasons = new ArrayList<>(Collections.nCopies(36, ""));
            cluster.runSeconds(10);
            for (int index = 0; index < 8; index++) {
                Signal signal = List.of(Signal.values()).get(index % 4);
                cluster.machines.get(index).injectFault(signal);
                expectedReasons.set(index, signal.getReason());
            }
            cluster.runSeconds(10);
            assertEquals(expectedReasons, cluster.listDrainReasons());
            cluster.runSeconds(30);
            assertEquals(expectedReasons, cluster.listDrainReasons());
            assertEquals(8, cluster.countDrains());
        });
    }

    @ParameterizedTest
    @CsvSource({"162, 17, 0, 0", "40, 7, 0, 0", "0.1, 0.1, 90, 6"})
    void keepsBusiestMachineOfSaturatedCluster(
            double cpuWaitMillis, double peerCpuWaitMillis, double queueingMillis, double peerQueueingMillis) {
        runSeeds(3, cluster -> {
            for (Machine machine : cluster.machines) {
                machine.cpuWaitMillis = peerCpuWaitMillis;
                machine.queueingMillis = peerQueueingMillis;
            }
            cluster.machines.get(0).cpuWaitMillis = cpuWaitMillis;
            cluster.machines.get(0).queueingMillis = queueingMillis;
            int slowSecondCount = 0;
            for (int second = 0; second < 120; second++) {
                cluster.runSeconds(1);
                if (cluster.machines.get(0).detector.createReport().isSlow()) slowSecondCount++;
            }
            assertTrue(slowSecondCount > 0, "machine 0 never exceeded a limit");
            assertEquals(0, cluster.countDrains());
        });
    }

    @ParameterizedTest
    @EnumSource
    void drainsSlowMachineOnlyAfterSaturationOfPeerHasEnded(Signal signal) {
        runSeeds(3, cluster -> {
            Machine peer = cluster.machines.get(0);
            cluster.machines.get(1).injectFault(signal);
            for (int count = 0; count < 3; count++) {
                peer.loopUtilization = 0.98;
                cluster.runSeconds(15);
                peer.loopUtilization = 0.5;
                cluster.runSeconds(4);
            }
            assertEquals(0, cluster.countDrains());

            cluster.runSeconds(12);
            assertEquals(List.of("", signal.getReason(), ""), cluster.listDrainReasons());
        });
    }

    /** Its waits lower its CPU time, but not the work that its peers would get. */
    @Test
    void keepsAStarvedMachineWhoseShareOfTheLoadDoesNotFitItsPeers() {
        runSeeds(3, cluster -> {
            cluster.machines.forEach(machine -> machine.loopUtilization = 0.65);
            cluster.machines.get(1).injectFault(Signal.CPU_STARVATION);
            cluster.machines.get(1).loopUtilization = 0.4;
            cluster.runSeconds(25);
            assertEquals(0, cluster.countDrains());
        });
    }

    @Test
    void keepsAStarvedMachineThatStillRelievesSaturatedPeers() {
        runSeeds(3, cluster -> {
            cluster.machines.forEach(machine -> machine.loopUtilization = 0.98);
            cluster.runSeconds(20);
            cluster.machines.get(1).injectFault(Signal.CPU_STARVATION);
            cluster.machines.get(1).usedCores = 0.8;
            cluster.runSeconds(25);
            assertEquals(0, cluster.countDrains());
        });
    }

    @Test
    void drainsStarvedMachineOfSaturatedCluster() {
        runSeeds(3, cluster -> {
            cluster.machines.forEach(machine -> machine.loopUtilization = 0.98);
            cluster.runSeconds(20);
            cluster.machines.get(1).injectFault(Signal.CPU_STARVATION);
            cluster.machines.get(1).usedCores = 0.2;
            cluster.runSeconds(3.5);
            assertEquals(List.of("", "cpu_starvation", ""), cluster.listDrainReasons());

            cluster.runSeconds(100);
            assertEquals(List.of("", "cpu_starvation", ""), cluster.listDrainReasons());
            assertEquals(1, cluster.countDrains());
        });
    }

    /** A store leader uses more CPU time than its followers, which are too idle to count as saturated. */
    @ParameterizedTest
    @CsvSource({"0.3, 0", "0.1, 1"})
    void drainsForWaitsOnContendedCpusOnlyIfItsOwnLoadDoesNotExplainThem(double usedCores, int expectedDrainCount) {
        runSeeds(3, cluster -> {
            for (Machine machine : cluster.machines) {
                machine.cpuWaitMillis = 4;
                machine.usedCores = 0.1;
            }
            cluster.machines.get(0).cpuWaitMillis = 25;
            cluster.machines.get(0).usedCores = usedCores;
            cluster.runSeconds(30);
            assertEquals(expectedDrainCount, cluster.countDrains());
        });
    }

    @Test
    void drainsSlowMachineOfIdleClusterWithJitter() {
        runSeeds(3, cluster -> {
            for (Machine machine : cluster.machines) {
                machine.queueingMillis = 8;
                machine.usedCores = 0.1;
            }
            cluster.machines.get(1).injectFault(Signal.SLOW_DISK);
            cluster.runSeconds(10);
            assertEquals(List.of("", "slow_disk", ""), cluster.listDrainReasons());
        });
    }

    @Test
    void revertsDrainThatOverloadsPeersAndBacksOff() {
        runSeeds(3, cluster -> {
            Machine busiest = cluster.machines.get(0);
            int drainedSecondCount = 0;
            for (int second = 0; second < 600; second++) {
                boolean isDrained = busiest.isDrained();
                if (isDrained) drainedSecondCount++;
                busiest.cpuWaitMillis = isDrained ? 0.1 : 40;
                cluster.machines.subList(1, 3).forEach(peer -> peer.cpuWaitMillis = isDrained ? 40 : 2);
                cluster.runSeconds(1);
            }
            // The next attempts follow after 60, 120 and 240 s.
            assertEquals(4, cluster.countDrains());
            assertTrue(drainedSecondCount <= 4 * 8, "drainedSecondCount=" + drainedSecondCount);
        });
    }

    @Test
    void doesNotCascadeInLargeOverloadedCluster() {
        runSeeds(36, cluster -> {
            for (int second = 0; second < 60; second++) {
                double loadFactor = 36.0 / Collections.frequency(cluster.listDrainReasons(), "");
                for (int index = 0; index < 36; index++) {
                    Machine machine = cluster.machines.get(index);
                    machine.cpuWaitMillis = machine.isDrained() || index < 5 ? 0.1 : 2 * index * loadFactor;
                }
                cluster.runSeconds(1);
            }
            // A machine whose sample happens to consist of the five idle ones cannot tell.
            assertTrue(cluster.countDrains() <= 3, "drainCount=" + cluster.countDrains());
        });
    }

    @Test
    void encodesReportWithAbsentSignals() {
        var report = new HealthReport(
                7, true, false, true, 2.5, 0.5, "zone", Map.of(Signal.SLOW_DISK, 1.5, Signal.PACKET_LOSS, 0.0));

        assertEquals(report, HealthReport.decode(report.encode(Unpooled.buffer())));
    }

    private static void runSeeds(int machineCount, Consumer<ModelledCluster> scenario) {
        List<String> failures = new ArrayList<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            try {
                scenario.accept(new ModelledCluster(machineCount, seed));
            } catch (AssertionError e) {
                failures.add("seed " + seed + ": " + e.getMessage());
            }
        }
        assertTrue(failures.isEmpty(), () -> failures.size() + " seeds failed, first " + failures.get(0));
    }
}
