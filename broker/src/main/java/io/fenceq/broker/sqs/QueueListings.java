package io.fenceq.broker.sqs;

import static java.util.Objects.requireNonNullElse;

import io.fenceq.broker.sqs.QueueConfigs.QueueConfig;
import io.fenceq.broker.sqs.SqsModel.ListQueuesInput;
import io.fenceq.broker.sqs.SqsModel.ListSourceQueuesInput;
import io.fenceq.protocol.v1.ListQueuesRequest;
import io.fenceq.protocol.v1.ListQueuesResponse;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One page of the FIFO queues that match a filter. A page token is the name of the last queue. */
final class QueueListings {
    private static final int MAX_RESULT_COUNT = 1000;

    private final SqsCall call;
    private final Predicate<Queue> filter;
    private final int maxResultCount;
    private final List<String> names = new ArrayList<>();

    private QueueListings(SqsCall call, Predicate<Queue> filter, @Nullable Integer maxResults) {
        this.call = call;
        this.filter = filter;
        maxResultCount = SqsException.checkRange(
                "MaxResults", requireNonNullElse(maxResults, MAX_RESULT_COUNT), 1, MAX_RESULT_COUNT);
    }

    static CompletableFuture<?> listQueues(SqsCall call, ListQueuesInput input) {
        return new QueueListings(call, queue -> true, input.maxResults())
                .readPages(requireNonNullElse(input.queueNamePrefix(), ""), input.nextToken(), "QueueUrls");
    }

    static CompletableFuture<?> listSourceQueues(SqsCall call, ListSourceQueuesInput input) {
        String target = SqsNames.parseQueueUrl(input.queueUrl());
        Predicate<Queue> isSource = queue -> {
            try {
                RedrivePolicy policy = QueueConfig.readConfig(queue).redrivePolicy();
                return policy != null && policy.getTargetQueue().equals(target);
            } catch (SqsException malformedLabel) {
                return false; // Such a queue refuses every receive, so it moves no message.
            }
        };
        var listing = new QueueListings(call, isSource, input.maxResults());
        return call.getQueue(target).thenCompose(queue -> listing.readPages("", input.nextToken(), "queueUrls"));
    }

    private CompletableFuture<Object> readPages(String prefix, @Nullable String pageToken, String outputName) {
        var request = ListQueuesRequest.newBuilder()
                .setPrefix(prefix)
                .setPageSize(MAX_RESULT_COUNT)
                .setPageToken(requireNonNullElse(pageToken, ""));
        return call.executeRequest(Request.newBuilder().setListQueues(request)).thenCompose(response -> {
            ListQueuesResponse page = response.getListQueues();
            for (Queue queue : page.getQueuesList()) {
                if (SqsNames.isFifoName(queue.getQueue()) && filter.test(queue)) names.add(queue.getQueue());
            }
            if (names.size() <= maxResultCount && !page.getNextPageToken().isEmpty()) {
                call.releaseResponses();
                return readPages(prefix, page.getNextPageToken(), outputName);
            }
            Map<String, Object> output = new HashMap<>();
            output.put(
                    outputName,
                    names.stream()
                            .limit(maxResultCount)
                            .map(call::formatQueueUrl)
                            .toList());
            if (names.size() > maxResultCount) output.put("NextToken", names.get(maxResultCount - 1));
            return CompletableFuture.completedFuture(output);
        });
    }
}
