package io.fenceq.core.gateway.request;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.common.Paging;
import io.fenceq.core.format.HistoryRows;
import io.fenceq.core.gateway.directory.QueueDirectory;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ListKeyHistoryRequest;
import io.fenceq.protocol.v1.ListKeyHistoryResponse;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads one page of an ordering key's history: that of its present partition, followed by those of the ancestors.
 *
 * <p>A page token is that of a partition, followed by a dot and the partition's index in the key's lineage. The default index is 0.
 * So a token stays valid across a split.
 */
public final class KeyHistoryPage {
    private static final Pattern PAGE_TOKEN = Pattern.compile("([0-9a-f]*)(?:\\.([0-9]{1,2}))?");

    private final QueueDirectory directory;
    private final Call call;
    private final Request request;
    private final ListKeyHistoryRequest query;
    private final ListKeyHistoryResponse.Builder page = ListKeyHistoryResponse.newBuilder();

    public KeyHistoryPage(QueueDirectory directory, Call call, Request request) {
        this.directory = directory;
        this.call = call;
        this.request = request;
        query = request.getListKeyHistory();
    }

    static boolean isPageToken(String text) {
        Matcher token = PAGE_TOKEN.matcher(text);
        return token.matches() && HistoryRows.isPageToken(token.group(1));
    }

    public void start() {
        page.clear();
        Matcher token = PAGE_TOKEN.matcher(query.getPageToken());
        checkState(token.matches(), "pageToken=%s has not been validated", query.getPageToken());
        int index = token.group(2) == null ? 0 : Integer.parseInt(token.group(2));
        directory.resolve(call, query.getQueue(), request.getExpectedQueueId(), route -> {
            int lastIndex = getLastIndex(route);
            if (index <= lastIndex) {
                readPartition(route, query.getPageToken().isEmpty() ? lastIndex : index, token.group(1));
                return;
            }
            // The gateway that issued the token may have known a later split.
            directory.lookUp(call, query.getQueue(), queue -> {
                if (index <= getLastIndex(directory.toRoute(queue))) start();
                else
                    call.fail(
                            ErrorCode.INVALID_ARGUMENT,
                            "pageToken=" + query.getPageToken() + " is not of this history");
            });
        });
    }

    private int getLastIndex(QueueRoute route) {
        return route.listLineage(query.getOrderingKey()).size() - 1;
    }

    private void readPartition(QueueRoute route, int index, String partitionToken) {
        int pageSize = Paging.getPageSize(query.getPageSize());
        var part = query.toBuilder().setPageToken(partitionToken).setPageSize(pageSize - page.getEntriesCount());
        var subrequest = route.addQueueTo(ShardRequest.newBuilder())
                .setShard(
                        route.getShard(route.listLineage(query.getOrderingKey()).get(index)))
                .setRequest(request.toBuilder().setListKeyHistory(part));
        directory.callPartition(call, List.of(query.getQueue()), subrequest, this::start, response -> {
            ListKeyHistoryResponse entries = response.getResponse().getListKeyHistory();
            page.addAllEntries(entries.getEntriesList());
            if (!entries.getNextPageToken().isEmpty() || index == 0)
                sendPage(entries.getNextPageToken() + (index == 0 ? "" : "." + index));
            else if (page.getEntriesCount() == pageSize) sendPage("." + (index - 1));
            else readPartition(route, index - 1, "");
        });
    }

    private void sendPage(String nextPageToken) {
        call.reply(Response.newBuilder().setListKeyHistory(page.setNextPageToken(nextPageToken)));
    }
}
