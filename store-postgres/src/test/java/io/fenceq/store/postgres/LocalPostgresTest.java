package io.fenceq.store.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalPostgresTest {
    /** Without reservations, two of this many servers share a port with a probability of 99%. */
    private static final int SERVER_COUNT = 300;

    @Test
    void assignsDistinctPortsToServersThatAreNotRunning() throws IOException {
        List<LocalPostgres> servers = new ArrayList<>();
        try {
            while (servers.size() < SERVER_COUNT) servers.add(new LocalPostgres());
            assertEquals(
                    SERVER_COUNT,
                    servers.stream().map(LocalPostgres::getPort).distinct().count());
        } finally {
            servers.forEach(LocalPostgres::close);
        }
    }
}
