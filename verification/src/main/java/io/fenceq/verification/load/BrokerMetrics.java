package io.fenceq.verification.load;

import com.google.common.base.Splitter;
import io.fenceq.client.ClientSecurity;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Adds up the increase of some counters at the brokers' /metrics endpoints, across restarts. Thread-safe. */
final class BrokerMetrics {
    static final String STORE_TIMEOUTS = "fenceq_store_write_timeouts_total";
    static final String UNCERTAIN_WRITES = "fenceq_uncertain_writes_total";
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private record Series(String address, String name) {}

    private final HttpClient http;
    private final ClientSecurity security;
    private final List<String> addresses;
    private final Map<Series, Long> latestValues = new HashMap<>();
    private final Map<String, Long> increasesByName = new HashMap<>();
    private CompletableFuture<?> latestScrape = CompletableFuture.completedFuture(null);

    BrokerMetrics(List<String> addresses, ClientSecurity security) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT);
        Optional.ofNullable(security.getHttpSslContext()).ifPresent(builder::sslContext);
        this.http = builder.build();
        this.security = security;
        this.addresses = addresses;
    }

    /** Reads all brokers, unless the previous scrape is still running. Brokers that do not answer are skipped. */
    synchronized CompletableFuture<?> startScrape() {
        if (latestScrape.isDone()) {
            latestScrape = CompletableFuture.allOf(
                    addresses.stream().map(this::scrapeBroker).toArray(CompletableFuture[]::new));
        }
        return latestScrape;
    }

    synchronized boolean hasAnswered() {
        return !latestValues.isEmpty();
    }

    synchronized long getIncrease(String name) {
        return increasesByName.getOrDefault(name, 0L);
    }

    private CompletableFuture<?> scrapeBroker(String address) {
        HttpRequest.Builder request = HttpRequest.newBuilder(security.createHttpUri(address, "/metrics"))
                .timeout(TIMEOUT);
        security.getHttpHeaders().forEach(request::header);
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenAccept(response -> {
                    if (response.statusCode() == 200) {
                        recordValues(address, response.body());
                    }
                })
                .exceptionally(error -> null);
    }

    synchronized void recordValues(String address, String exposition) {
        for (String name : List.of(STORE_TIMEOUTS, UNCERTAIN_WRITES)) {
            long value = Splitter.on('\n')
                    .splitToStream(exposition)
                    .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                    .sum();
            Long previous = latestValues.put(new Series(address, name), value);
            if (previous != null) {
                // A lower value means that the broker restarted.
                increasesByName.merge(name, value >= previous ? value - previous : value, Long::sum);
            }
        }
    }
}
