package io.fenceq.store.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/** Passes requests from the store's thread to session threads, and answers each once within the timeout. */
final class RequestQueue<O, R> {
    static final long REQUEST_TIMEOUT_MILLIS = 5_000;
    private static final int MAX_QUEUED_REQUESTS = 64;

    interface Handler<O, R> {
        /** Returns one result per operation. */
        List<R> handleOperations(List<O> operations) throws SQLException, InterruptedException;
    }

    private final ScheduledExecutorService storeThread;
    private final R indefiniteResult;
    private final BlockingQueue<Request> requests = new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS);
    private volatile boolean isClosed;

    RequestQueue(ScheduledExecutorService storeThread, R indefiniteResult) {
        this.storeThread = storeThread;
        this.indefiniteResult = indefiniteResult;
    }

    /** Runs on the store's thread. */
    void submitRequest(List<O> operations, Consumer<List<R>> callback) {
        Request request = new Request(operations, callback);
        if (!requests.offer(request)) storeThread.execute(request::fail);
    }

    /** Handles requests in order until {@code handler} throws, up to {@code maxBatchSize} of them in one call. */
    void serveRequests(int maxBatchSize, Handler<O, R> handler) throws SQLException, InterruptedException {
        while (true) {
            List<Request> batch = new ArrayList<>(List.of(requests.take()));
            requests.drainTo(batch, maxBatchSize - 1);
            List<O> operations = new ArrayList<>();
            for (Request request : batch) operations.addAll(request.operations);
            List<R> results = Collections.nCopies(operations.size(), indefiniteResult);
            try {
                results = handler.handleOperations(operations);
            } finally {
                deliverResults(batch, results);
            }
        }
    }

    /** No callback runs afterwards. */
    void close() {
        isClosed = true;
    }

    private void deliverResults(List<Request> batch, List<R> results) {
        if (isClosed) return;
        storeThread.execute(() -> {
            int offset = 0;
            for (Request request : batch) {
                int endOffset = offset + request.operations.size();
                request.complete(results.subList(offset, endOffset));
                offset = endOffset;
            }
        });
    }

    private final class Request {
        final List<O> operations;
        private final Consumer<List<R>> callback;
        private final Future<?> timeout;
        private boolean isAnswered;

        Request(List<O> operations, Consumer<List<R>> callback) {
            this.operations = operations;
            this.callback = callback;
            timeout = storeThread.schedule(this::fail, REQUEST_TIMEOUT_MILLIS, MILLISECONDS);
        }

        void fail() {
            requests.remove(this);
            complete(Collections.nCopies(operations.size(), indefiniteResult));
        }

        void complete(List<R> results) {
            timeout.cancel(false);
            if (isAnswered || isClosed) return;
            isAnswered = true;
            callback.accept(results);
        }
    }
}
