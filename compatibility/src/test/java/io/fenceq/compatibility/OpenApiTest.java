package io.fenceq.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion;
import com.networknt.schema.ValidationMessage;
import io.fenceq.broker.config.BrokerSecurity;
import io.swagger.v3.parser.OpenAPIV3Parser;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Builds each request from the served document, and validates the request and its response against that document. */
class OpenApiTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    private record Operation(String path, String method, JsonNode definition) {}

    private final Map<String, Operation> operationsById = new HashMap<>();
    private final Set<String> calledIds = new HashSet<>();
    private TestCluster cluster;
    private String documentText;
    private JsonNode document;

    @BeforeEach
    void readDocument() throws Exception {
        cluster = new TestCluster(BrokerSecurity.NONE);
        documentText = cluster.sendRequest("GET", "/openapi.json", "").body();
        document = JSON.readTree(documentText);
        // Makes the validator report a response field that the document omits.
        for (JsonNode schema : document.findParents("properties"))
            ((ObjectNode) schema).put("additionalProperties", false);
        for (var path : document.required("paths").properties()) {
            for (var method : path.getValue().properties()) {
                operationsById.put(
                        method.getValue().required("operationId").asText(),
                        new Operation(path.getKey(), method.getKey().toUpperCase(Locale.ROOT), method.getValue()));
            }
        }
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void isValidOpenApi() {
        var result = new OpenAPIV3Parser().readContents(documentText);
        assertEquals(List.of(), result.getMessages());
        assertTrue(result.getOpenAPI().getPaths().containsKey("/v1/leases"));
    }

    @Test
    void describesEveryOperationAsTheBrokerServesIt() throws Exception {
        callOperation(
                "createQueue", "{'queue': 'q', 'orderingGroup': 'g', 'leaseMillis': 600000, 'labels': {'a': 'b'}}");
        callOperation("updateQueue", "{'queue': 'q', 'maxDispatchPerSecond': 1000.5, 'removedLabels': ['a']}");
        callOperation("updateGroup", "{'group': 'g', 'eventRetentionMillis': 600000}");
        String keyed = "'queue': 'q', 'orderingKey': 'k'";
        callOperation("enqueueTask", "{" + keyed + ", 'taskKey': 'text', 'payload': 'p', 'headers': {'a': 'b'}}");
        String recurring =
                "'queue': 'q', 'payloadBase64': '/w==', 'deduplication': {'id': 'd', 'windowMillis': 600000}";
        JsonNode batch = callOperation(
                "enqueueTasks",
                "{'tasks': [{'taskKey': 'binary', " + recurring + "}, {'taskKey': 'repeat', " + recurring + "},"
                        + " {'queue': 'absent', 'taskKey': 't', 'payload': ''}]}");
        assertTrue(batch.at("/results/1/task").has("original")
                && batch.at("/results/2").has("problem"));

        String text = leaseTask();
        String binary = leaseTask();
        callOperation("extendLease", "{'receipt': '" + binary + "', 'returnTask': true}");
        callOperation("completeTask", "{'receipt': '" + binary + "'}");
        callOperation("releaseTask", "{'receipt': '" + text + "'}");
        callOperation("failTask", "{'receipt': '" + leaseTask() + "', 'permanent': true}");

        callOperation("getTask", "{" + keyed + ", 'taskKey': 'text'}");
        callOperation("sendSignal", "{" + keyed + ", 'taskKey': 'text', 'name': 'settled', 'payload': 'p'}");
        callOperation("getTaskPayload", "{" + keyed + ", 'taskKey': 'text', 'reason': 'review'}");
        callOperation("getGroup", "{'group': 'g'}");

        assertFalse(callOperation("listEvents", "{'group': 'g', 'pageSize': 100}")
                .required("events")
                .isEmpty());
        callOperation("getPermissions", "{}");
        callOperation("listBacklogs", "{'sortBy': 'blockedTasks'}");
        callOperation("listTasks", "{'queue': 'q', 'state': 'blocked', 'pageSize': 1}");
        callOperation("searchTasks", "{'text': 'k'}");
        callOperation("updateOrderingKey", "{" + keyed + ", 'paused': true}");
        callOperation("getOrderingKey", "{" + keyed + "}");
        callOperation("listKeyHistory", "{" + keyed + "}");
        callOperation("repairTasks", "{'queue': 'q', 'action': 'retry', 'state': 'blocked', 'dryRun': true}");
        callOperation(
                "repairTask",
                "{'queue': 'q', 'taskKey': 'text', 'action': 'cancel', 'successors': 'releaseSuccessors'}");
        callOperation("getQueue", "{'queue': 'q'}");
        callOperation("listQueues", "{'prefix': 'q'}");
        callOperation("getCluster", "{'historySeconds': 10}");
        callOperation("setRateLimit", "{'rateLimit': 'bank', 'maxDispatchPerSecond': 2.5}");
        callOperation("getRateLimit", "{'rateLimit': 'bank'}");
        callOperation("listRateLimits", "{'prefix': 'b'}");
        callOperation("deleteRateLimit", "{'rateLimit': 'bank'}");
        callOperation("endReplay", "{'queue': 'q'}");
        callOperation("getStatus", "{}");
        callOperation("deleteQueue", "{'queue': 'q'}");
        assertEquals(operationsById.keySet(), calledIds);
    }

    @Test
    void marksEveryFieldThatTheBrokerRequires() throws Exception {
        for (Operation operation : operationsById.values()) {
            ObjectNode pathInput = JSON.createObjectNode();
            for (JsonNode parameter : operation.definition.path("parameters")) {
                if (parameter.required("in").asText().equals("path"))
                    pathInput.put(parameter.required("name").asText(), "q");
            }
            assertEquals(
                    !findInputErrors(operation, pathInput).isEmpty(),
                    sendInput(operation, pathInput).statusCode() == 400,
                    operation.method + " " + operation.path);
        }
    }

    private String leaseTask() throws Exception {
        return callOperation("leaseTasks", "{'queues': ['q'], 'waitMillis': 20000}")
                .requiredAt("/tasks/0/receipt")
                .asText();
    }

    /** Also checks that the broker refuses {@code inputText} without any one of the fields that the document requires. */
    private JsonNode callOperation(String id, String inputText) throws Exception {
        calledIds.add(id);
        Operation operation = operationsById.get(id);
        ObjectNode input = (ObjectNode) JSON.readTree(inputText.replace('\'', '"'));
        assertEquals(Set.of(), findInputErrors(operation, input), id);
        for (var field : input.properties()) {
            ObjectNode incomplete = input.deepCopy().without(field.getKey());
            if (!operation.path.contains("{" + field.getKey() + "}")
                    && !findInputErrors(operation, incomplete).isEmpty()) {
                assertEquals(400, sendInput(operation, incomplete).statusCode(), id + " without " + field.getKey());
            }
        }
        HttpResponse<String> response = sendInput(operation, input);
        assertEquals(200, response.statusCode(), response.body());
        return JSON.readTree(response.body());
    }

    /** Validates the parameters and the body as one object. */
    private Set<ValidationMessage> findInputErrors(Operation operation, ObjectNode input) {
        JsonNode body = operation.definition.at("/requestBody/content/application~1json/schema");
        ObjectNode schema =
                body.isObject() ? body.deepCopy() : JSON.createObjectNode().put("additionalProperties", false);
        for (JsonNode parameter : operation.definition.path("parameters")) {
            String name = parameter.required("name").asText();
            schema.withObjectProperty("properties").set(name, parameter.required("schema"));
            if (parameter.required("required").asBoolean())
                schema.withArrayProperty("required").add(name);
        }
        return validateValue(schema, input);
    }

    private HttpResponse<String> sendInput(Operation operation, ObjectNode input) throws Exception {
        ObjectNode body = input.deepCopy();
        String path = operation.path;
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        for (JsonNode parameter : operation.definition.path("parameters")) {
            String name = parameter.required("name").asText();
            JsonNode value = body.remove(name);
            if (parameter.required("in").asText().equals("path")) path = path.replace("{" + name + "}", value.asText());
            else if (value != null) query.add(name + "=" + value.asText());
        }
        var response = cluster.sendRequest(
                operation.method, path + query, operation.definition.has("requestBody") ? body.toString() : "");
        JsonNode schema = operation
                .definition
                .required("responses")
                .required(response.statusCode() == 200 ? "200" : "default")
                .required("content")
                .path(response.headers()
                        .firstValue("content-type")
                        .orElseThrow()
                        .replaceFirst(";.*", ""))
                .path("schema");
        assertFalse(schema.isMissingNode(), response.headers().toString());
        assertEquals(Set.of(), validateValue(schema.deepCopy(), JSON.readTree(response.body())), response.body());
        return response;
    }

    private Set<ValidationMessage> validateValue(ObjectNode schema, JsonNode value) {
        schema.set("components", document.required("components"));
        return JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012)
                .getSchema(schema)
                .validate(value);
    }
}
