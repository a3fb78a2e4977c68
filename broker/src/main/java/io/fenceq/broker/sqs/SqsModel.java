package io.fenceq.broker.sqs;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON shapes of the SQS API. A member's JSON name is its name with a capital first letter. */
final class SqsModel {
    private SqsModel() {}

    /** The input of an action that takes only a queue. */
    interface QueueUrlInput {
        @Nullable
        String queueUrl();
    }

    record QueueInput(@Nullable String queueUrl) implements QueueUrlInput {}

    record CreateQueueInput(
            @Nullable String queueName,
            @Nullable Map<String, String> attributes,
            @JsonProperty("tags") @Nullable Map<String, String> tags) {}

    record GetQueueUrlInput(
            @Nullable String queueName,

            @JsonProperty("QueueOwnerAWSAccountId") @Nullable
            String accountId) {}

    record ListQueuesInput(
            @Nullable String queueNamePrefix,
            @Nullable Integer maxResults,
            @Nullable String nextToken) {}

    record ListSourceQueuesInput(
            @Nullable String queueUrl,
            @Nullable Integer maxResults,
            @Nullable String nextToken) {}

    record GetAttributesInput(
            @Nullable String queueUrl, @Nullable List<String> attributeNames) {}

    record SetAttributesInput(
            @Nullable String queueUrl, @Nullable Map<String, String> attributes) implements QueueUrlInput {}

    record TagInput(@Nullable String queueUrl, @Nullable Map<String, String> tags) implements QueueUrlInput {}

    record UntagInput(@Nullable String queueUrl, @Nullable List<String> tagKeys) implements QueueUrlInput {}

    /** An entry of a batch has an ID and no queue URL. The input of the single form of its action is the reverse. */
    interface Entry {
        @Nullable
        String id();

        @Nullable
        String queueUrl();
    }

    record BatchInput<E extends Entry>(
            @Nullable String queueUrl, @Nullable List<E> entries) {}

    record SendEntry(
            @Nullable String id,
            @Nullable String queueUrl,
            @Nullable String messageBody,
            @Nullable String messageGroupId,
            @Nullable String messageDeduplicationId,
            @Nullable Integer delaySeconds,
            @Nullable Map<String, AttributeValue> messageAttributes,
            @Nullable Map<String, AttributeValue> messageSystemAttributes)
            implements Entry {}

    record DeleteEntry(
            @Nullable String id,
            @Nullable String queueUrl,
            @Nullable String receiptHandle) implements Entry {}

    record VisibilityEntry(
            @Nullable String id,
            @Nullable String queueUrl,
            @Nullable String receiptHandle,
            @Nullable Integer visibilityTimeout)
            implements Entry {}

    record ReceiveInput(
            @Nullable String queueUrl,
            @Nullable List<String> attributeNames,
            @Nullable List<String> messageSystemAttributeNames,
            @Nullable List<String> messageAttributeNames,
            @Nullable Integer maxNumberOfMessages,
            @Nullable Integer visibilityTimeout,
            @Nullable Integer waitTimeSeconds,
            @Nullable String receiveRequestAttemptId) {}

    /** {@code binaryValue} is Base64. */
    record AttributeValue(
            @Nullable String dataType,
            @Nullable String stringValue,
            @Nullable String binaryValue,
            @Nullable List<String> stringListValues,
            @Nullable List<String> binaryListValues) {}

    record SendResult(
            @Nullable String id,
            String messageId,
            String sequenceNumber,
            @JsonProperty("MD5OfMessageBody") String bodyDigest,

            @JsonProperty("MD5OfMessageAttributes") @Nullable
            String attributesDigest,

            @JsonProperty("MD5OfMessageSystemAttributes") @Nullable
            String systemAttributesDigest) {}

    record EntryResult(@Nullable String id) {}

    record EntryFailure(
            @Nullable String id,
            boolean senderFault,
            String code,
            @Nullable String message) {}

    record BatchResult(List<Object> successful, List<EntryFailure> failed) {}

    /** A JSON string that is written from its bytes, without decoding them. */
    static final class Utf8Text extends JsonSerializable.Base {
        private final byte[] bytes;

        Utf8Text(byte[] bytes) {
            this.bytes = bytes;
        }

        @Override
        public void serialize(JsonGenerator json, SerializerProvider provider) throws IOException {
            json.writeUTF8String(bytes, 0, bytes.length);
        }

        @Override
        public void serializeWithType(JsonGenerator json, SerializerProvider provider, TypeSerializer types)
                throws IOException {
            serialize(json, provider);
        }
    }

    record Message(
            String messageId,
            String receiptHandle,
            Utf8Text body,
            @JsonProperty("MD5OfBody") String bodyDigest,
            @Nullable Map<String, String> attributes,
            @Nullable Map<String, AttributeValue> messageAttributes,

            @JsonProperty("MD5OfMessageAttributes") @Nullable
            String attributesDigest) {}
}
