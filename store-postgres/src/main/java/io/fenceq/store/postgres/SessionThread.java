package io.fenceq.store.postgres;

import io.fenceq.store.StoreLayout;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a job on its own thread and connection, and again on a new connection after each failure, until closed. */
final class SessionThread implements AutoCloseable {
    static final long RECONNECT_INTERVAL_MILLIS = 200;
    private static final Logger LOG = LoggerFactory.getLogger(SessionThread.class);

    interface Job {
        /** Ends only by throwing. */
        void run(Session session) throws SQLException, InterruptedException;
    }

    private final Thread thread;
    private volatile boolean hasConnected;
    private volatile long disconnectedAtNanos;
    private volatile @Nullable Session session;
    private @Nullable String loggedFailure;

    SessionThread(String name, DatabaseUrl url, StoreLayout layout, Session.Check check, Job job) {
        thread = new Thread(() -> runUntilClosed(url, layout, check, job), "fenceq-postgres-" + name);
        thread.setDaemon(true);
        thread.start();
    }

    /** Returns whether this thread has a connection, or had one less than {@code durationNanos} ago. */
    boolean wasConnectedWithin(long durationNanos) {
        return session != null || (hasConnected && System.nanoTime() - disconnectedAtNanos < durationNanos);
    }

    private void runUntilClosed(DatabaseUrl url, StoreLayout layout, Session.Check check, Job job) {
        try {
            while (true) {
                try (Session opened = Session.open(url, layout, check)) {
                    session = opened;
                    if (Thread.interrupted()) return;
                    if (loggedFailure != null) LOG.info("Reconnected to {}", url);
                    loggedFailure = null;
                    job.run(opened);
                } catch (SQLException e) {
                    if (Thread.interrupted()) return;
                    if (!Objects.equals(loggedFailure, e.getMessage())) LOG.warn("{}: {}", url, e.getMessage());
                    loggedFailure = e.getMessage();
                } catch (RuntimeException e) {
                    LOG.error("Unexpected failure; reconnecting to {}", url, e);
                }
                if (session != null) {
                    disconnectedAtNanos = System.nanoTime();
                    hasConnected = true;
                    session = null;
                }
                Thread.sleep(RECONNECT_INTERVAL_MILLIS);
            }
        } catch (InterruptedException e) {
            // Closed.
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        Session current = session;
        if (current != null) current.close();
    }
}
