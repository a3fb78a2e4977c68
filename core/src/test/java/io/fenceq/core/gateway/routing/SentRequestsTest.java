package io.fenceq.core.gateway.routing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SentRequestsTest {
    /** With a large stride, many IDs share a slot. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 64})
    void behavesLikeSortedMap(int stride) {
        var random = new SplittableRandom(stride);
        var requests = new SentRequests<Long>();
        var expected = new TreeMap<Long, Long>();
        long nextId = 0;
        for (int step = 0; step < 20_000; step++) {
            if (random.nextInt(100) < (step < 10_000 ? 60 : 20)) {
                nextId += (long) stride * random.nextInt(1, 4);
                requests.add(nextId, -nextId);
                expected.put(nextId, -nextId);
            } else {
                long bound = random.nextLong(nextId + 1);
                Long presentId = random.nextInt(10) == 0 ? null : expected.ceilingKey(bound);
                long id = presentId == null ? bound : presentId;
                assertEquals(expected.remove(id), requests.remove(id));
            }
            assertEquals(expected.isEmpty(), requests.isEmpty());
            if (step % 100 == 0) assertEquals(List.copyOf(expected.keySet()), requests.findIds(request -> true));
        }
    }
}
