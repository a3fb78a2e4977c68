package io.fenceq.verification.load;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
    @ParameterizedTest
    @ValueSource(doubles = {0, 4_000, 30_000, 237_000})
    void findsCapacityWithinFivePercent(double capacity) {
        var search = new RateSearch(30_000);
        while (search.hasNextRate()) {
            search.recordOutcome(search.getNextRate() <= capacity);
        }
        double rate = search.getHighestPassedRate();
        assertTrue(rate <= capacity && rate >= capacity / 1.05, "found " + rate);
    }
}
