package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongNameListingTest {
    private static final String STEM = "m".repeat(200);

    private final SingleBroker broker = new SingleBroker();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5, 100})
    void listsQueuesAndRateLimitsInNameOrder(int pageSize) {
        var names = new TreeSet<>(List.of("a", STEM, "z"));
        for (int index = 0; index < 13; index++) names.addAll(List.of(STEM + index, "n".repeat(200) + index));
        for (String name : names) {
            broker.createQueue(name, "");
            broker.call("set_rate_limit {rate_limit: '" + name + "' max_dispatch_per_second: 1}");
        }
        for (String prefix : List.of("", STEM, STEM + "1", STEM + "x")) {
            List<String> expectedNames =
                    names.stream().filter(name -> name.startsWith(prefix)).toList();
            assertEquals(expectedNames, listNames("list_queues", prefix, pageSize));
            assertEquals(expectedNames, listNames("list_rate_limits", prefix, pageSize));
        }
    }

    private List<String> listNames(String operation, String prefix, int pageSize) {
        List<String> names = new ArrayList<>();
        String pageToken = "";
        do {
            Response page = broker.call("%s {prefix: '%s' page_size: %d page_token: '%s'}"
                    .formatted(operation, prefix, pageSize, pageToken));
            page.getListQueues().getQueuesList().forEach(queue -> names.add(queue.getQueue()));
            page.getListRateLimits().getRateLimitsList().forEach(limit -> names.add(limit.getRateLimit()));
            pageToken = page.getListQueues().getNextPageToken()
                    + page.getListRateLimits().getNextPageToken();
        } while (!pageToken.isEmpty());
        return names;
    }
}
