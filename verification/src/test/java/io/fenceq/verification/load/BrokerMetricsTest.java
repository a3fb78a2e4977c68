package io.fenceq.verification.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.client.ClientSecurity;
import java.util.List;
import org.junit.jupiter.api.Test;

class BrokerMetricsTest {
    @Test
    void addsIncreasesAcrossBrokersAndRestarts() {
        var metrics = new BrokerMetrics(List.of(), ClientSecurity.NONE);
        metrics.recordValues("a", "# TYPE x counter\nfenceq_uncertain_writes_total 100.0\n");
        metrics.recordValues("b", "fenceq_uncertain_writes_total{cause=\"gap\"} 1.0\n");
        metrics.recordValues("a", "fenceq_uncertain_writes_total 107.0\nfenceq_uncertain_writes_total_other 9\n");
        metrics.recordValues("a", "fenceq_uncertain_writes_total 2.0\n");
        metrics.recordValues("b", "fenceq_uncertain_writes_total{cause=\"gap\"} 2.0\n");
        assertEquals(7 + 2 + 1, metrics.getIncrease(BrokerMetrics.UNCERTAIN_WRITES));
        assertEquals(0, metrics.getIncrease(BrokerMetrics.STORE_TIMEOUTS));
    }
}
