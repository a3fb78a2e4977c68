package io.fenceq.broker.sqs;

import static io.fenceq.broker.sqs.MessageContent.STRING_TYPE;
import static io.fenceq.broker.sqs.MessageContent.createTextValue;

import com.google.protobuf.ByteString;
import io.fenceq.broker.sqs.SqsModel.AttributeValue;
import io.fenceq.protocol.TaskHeaders;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Signal;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Carries the signal of a step to an SQS consumer as message attributes, and to a dead-letter queue as headers. */
final class MessageSignals {
    private static final String NAME_ATTRIBUTE = "fenceq.signalName";
    private static final String PAYLOAD_ATTRIBUTE = "fenceq.signalPayload";
    private static final String TIMED_OUT_ATTRIBUTE = "fenceq.signalTimedOut";

    private MessageSignals() {}

    /** Returns the headers of {@code task}, together with those that stand for its signal. */
    static Map<String, String> createHeaders(LeasedTask task) {
        if (!task.hasSignal()) return task.getHeadersMap();
        Signal signal = task.getSignal();
        Map<String, String> headers = new HashMap<>(task.getHeadersMap());
        headers.put(TaskHeaders.SIGNAL_NAME, signal.getName());
        if (signal.getTimedOut()) headers.remove(TaskHeaders.SIGNAL_PAYLOAD);
        else
            headers.put(
                    TaskHeaders.SIGNAL_PAYLOAD,
                    Base64.getEncoder().encodeToString(signal.getPayload().toByteArray()));
        return headers;
    }

    /** The attributes replace any that the task's own headers have under their names. SQS allows no empty value. */
    static void addAttributes(LeasedTask task, Map<String, AttributeValue> attributes) {
        Map<String, String> headers = createHeaders(task);
        String name = headers.getOrDefault(TaskHeaders.SIGNAL_NAME, "");
        if (name.isEmpty()) return;
        attributes.keySet().removeAll(List.of(PAYLOAD_ATTRIBUTE, TIMED_OUT_ATTRIBUTE));
        attributes.put(NAME_ATTRIBUTE, createTextValue(STRING_TYPE, name));
        String encodedPayload = headers.get(TaskHeaders.SIGNAL_PAYLOAD);
        if (encodedPayload == null) attributes.put(TIMED_OUT_ATTRIBUTE, createTextValue(STRING_TYPE, "true"));
        else if (!encodedPayload.isEmpty()) attributes.put(PAYLOAD_ATTRIBUTE, convertPayload(encodedPayload));
    }

    /** A native producer can set any header, so {@code encodedPayload} need not be Base64. */
    private static AttributeValue convertPayload(String encodedPayload) {
        byte[] bytes = MessageContent.decodeBase64(encodedPayload);
        if (bytes == null) return createTextValue(STRING_TYPE, encodedPayload);
        ByteString payload = ByteString.copyFrom(bytes);
        return payload.isValidUtf8()
                ? createTextValue(STRING_TYPE, payload.toStringUtf8())
                : new AttributeValue("Binary", null, encodedPayload, null, null);
    }
}
