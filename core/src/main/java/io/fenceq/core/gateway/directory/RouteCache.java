package io.fenceq.core.gateway.directory;

import io.fenceq.core.gateway.routing.QueueRoute;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The routes that all gateways of a broker share. Any route may be outdated, so their updates need no order. A hit writes
 * nothing, and a full cache evicts in the order of the names' hashes. Thread-safe.
 */
final class RouteCache {
    private final Map<String, QueueRoute> routesByName = new ConcurrentHashMap<>();
    final int capacity;
    private Iterator<String> evictionCursor = Collections.emptyIterator();

    RouteCache(int capacity) {
        this.capacity = capacity;
    }

    @Nullable
    QueueRoute findRoute(String name) {
        return routesByName.get(name);
    }

    void putRoute(QueueRoute route) {
        if (routesByName.size() >= capacity && !routesByName.containsKey(route.name())) evictRoute();
        routesByName.put(route.name(), route);
    }

    /** Returns the cached route with the name of {@code route}, or null if adding it would evict another. */
    @Nullable
    QueueRoute addRouteIfSpare(QueueRoute route) {
        if (routesByName.size() < capacity) routesByName.putIfAbsent(route.name(), route);
        return findRoute(route.name());
    }

    void removeRoute(String name) {
        routesByName.remove(name);
    }

    void clear() {
        routesByName.clear();
    }

    private synchronized void evictRoute() {
        while (routesByName.size() >= capacity) {
            if (!evictionCursor.hasNext())
                evictionCursor = routesByName.keySet().iterator();
            if (evictionCursor.hasNext()) routesByName.remove(evictionCursor.next());
        }
    }
}
