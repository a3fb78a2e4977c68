package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ChaosAndDemoTest extends CheckedCommands {
    @Test
    void demoKeepsGuaranteesWhileNodesAreKilled() throws IOException {
        String output = runCommand(0, "demo --report DIR/demo.json");
        assertTrue(output.contains("killed broker-") && output.contains("killed store-"), output);
        assertTrue(readReport("demo.json").get("storeTimeoutCount").asInt() > 0);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void chaosKeepsGuaranteesThroughTheSqsApi() throws IOException {
        runCommand(
                0,
                "chaos --workload ../workloads/sqs-chaos.json --seed 1 --seconds 10 --rate 300"
                        + " --faults KILL_BROKER,KILL_STORE_LEADER --report DIR/sqs.json");
        JsonNode report = readReport("sqs.json");
        assertTrue(report.get("checkedDuplicateCount").asInt() > 0);
        assertTrue(report.get("staleAttemptCount").asInt() > 0);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void chaosKeepsGuarantees() throws IOException {
        runCommand(0, "chaos --seed 1 --seconds 30 --rate 300 --report DIR/chaos.json");
        JsonNode report = readReport("chaos.json");
        JsonNode faultCounts = report.get("faultCounts");
        assertTrue(faultCounts.has("SPLIT_GROUP"), faultCounts.toString());
        // Splits and shard moves are no faults of a node or worker.
        int nodeFaultTypeCount = faultCounts.size() - (faultCounts.has("MOVE_SHARDS") ? 2 : 1);
        assertTrue(nodeFaultTypeCount >= 2, faultCounts.toString());
        assertTrue(report.get("unreliableHandOutCount").asInt() > 0);
        assertTrue(report.get("scenarioCount").asInt() >= 7);
        assertTrue(report.get("splitCount").asInt() > 0);
        assertTrue(report.get("feedEventCount").asInt() > 0);
    }

    /** Moves and splits do not count as faults, so the load has enough seconds in which a wait can exceed its limit of 32 s. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void chaosMovesShardsAndSplitsGroupsWhileOnlyTheSecondSetFails() throws IOException {
        String output = runCommand(
                0,
                "chaos --seed 1 --seconds 90 --rate 300 --second-set-only"
                        + " --faults MOVE_SHARDS,SPLIT_GROUP,KILL_STORE_LEADER,LOSE_QUORUM --report DIR/moves.json");
        assertTrue(output.matches("(?s).*kill store-[345].*") && !output.matches("(?s).*kill store-[012].*"), output);
        JsonNode report = readReport("moves.json");
        for (String counter : List.of("movedShardCount", "splitCount", "feedEventCount"))
            assertTrue(report.get(counter).asInt() > 0, counter + " is 0: " + output);
        long faultFreeSecondCount = Streams.stream(report.get("timeline"))
                .filter(second -> second.get("sentCount").asInt() > 0
                        && !second.get("hasFault").asBoolean())
                .count();
        assertTrue(faultFreeSecondCount > 32, "faultFreeSecondCount=" + faultFreeSecondCount + ": " + output);
    }
}
