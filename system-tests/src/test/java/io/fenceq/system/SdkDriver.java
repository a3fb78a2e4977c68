package io.fenceq.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Controls one client of some SDK, and at most one worker, through JSON commands. Each command gets one event with its
 * "id" and a "result". A handler emits an event without an ID when it starts, and runs until "finishTask" or its
 * cancellation.
 */
abstract class SdkDriver implements AutoCloseable {
    static final ObjectMapper JSON = new ObjectMapper();

    final BlockingQueue<JsonNode> startedTasks = new LinkedBlockingQueue<>();
    final BlockingQueue<JsonNode> cancelledTasks = new LinkedBlockingQueue<>();

    private final Map<Integer, CompletableFuture<String>> resultsById = new ConcurrentHashMap<>();

    /** The result is "OK", "DUPLICATE", "SUSPENDED" or an error code. */
    final synchronized CompletableFuture<String> runCommand(String type, Map<String, ?> fields) {
        ObjectNode command = JSON.valueToTree(fields);
        int id = resultsById.size();
        var result = new CompletableFuture<String>();
        resultsById.put(id, result);
        sendCommand(command.put("type", type).put("id", id));
        return result;
    }

    final void receiveEvent(JsonNode event) {
        if (event.has("id")) {
            resultsById
                    .get(event.get("id").asInt())
                    .complete(event.get("result").asText());
        } else {
            (event.has("isCancelled") ? cancelledTasks : startedTasks).add(event);
        }
    }

    abstract void sendCommand(JsonNode command);

    @Override
    public abstract void close();
}
