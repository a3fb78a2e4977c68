package io.fenceq.broker.sqs;

import static io.fenceq.broker.sqs.SqsException.quoteText;

import io.fenceq.broker.sqs.SqsModel.BatchInput;
import io.fenceq.broker.sqs.SqsModel.BatchResult;
import io.fenceq.broker.sqs.SqsModel.Entry;
import io.fenceq.broker.sqs.SqsModel.EntryFailure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The rules that the three batch actions share. */
final class Batches {
    static final int MAX_ENTRY_COUNT = 10;

    private Batches() {}

    static <E extends Entry> List<E> checkEntries(BatchInput<E> batch) {
        List<E> entries = batch.entries();
        if (entries == null || entries.isEmpty()) {
            throw new SqsException(SqsError.EMPTY_BATCH_REQUEST, "Entries must not be empty");
        }
        if (entries.size() > MAX_ENTRY_COUNT) {
            throw new SqsException(
                    SqsError.TOO_MANY_ENTRIES,
                    "Entries has " + entries.size() + " elements; the limit is " + MAX_ENTRY_COUNT);
        }
        Set<String> ids = new HashSet<>();
        for (E entry : entries) {
            String id = SqsException.requireParameter("Id", entry.id());
            if (entry.queueUrl() != null) throw SqsException.createInvalidParameter("an entry cannot have a QueueUrl");
            if (id.isEmpty() || id.length() > SqsNames.MAX_NAME_LENGTH || !SqsNames.NAME_CHARACTERS.matchesAllOf(id)) {
                throw new SqsException(
                        SqsError.INVALID_BATCH_ENTRY_ID,
                        "Id=" + quoteText(id) + " must be 1 to " + SqsNames.MAX_NAME_LENGTH
                                + " characters of A-Z a-z 0-9 _ -");
            }
            if (!ids.add(id)) {
                throw new SqsException(SqsError.BATCH_ENTRY_IDS_NOT_DISTINCT, "Id=" + quoteText(id) + " is repeated");
            }
        }
        return entries;
    }

    /**
     * Starts {@code action} for each entry, in order.
     *
     * <p>Only an error in an entry's own parameters goes into the result. Any other fails the whole request: SDKs retry
     * a request but never an entry, and a program that ignores Failed would lose the message. A retry repeats the entries
     * that succeeded, which is harmless because each is idempotent.
     */
    static <E extends Entry> CompletableFuture<BatchResult> runEntries(
            List<E> entries, Function<E, CompletableFuture<?>> action) {
        List<CompletableFuture<Object>> outcomes = new ArrayList<>(entries.size());
        for (E entry : entries) {
            CompletableFuture<?> outcome;
            try {
                outcome = action.apply(entry);
            } catch (SqsException e) {
                outcome = CompletableFuture.failedFuture(e);
            }
            outcomes.add(
                    outcome.handle((result, failure) -> failure == null ? result : describeFailure(entry, failure)));
        }
        return SqsCall.collectResults(outcomes).thenApply(results -> {
            var batch = new BatchResult(new ArrayList<>(results.size()), new ArrayList<>());
            for (Object result : results) {
                if (result instanceof EntryFailure failure) batch.failed().add(failure);
                else batch.successful().add(result);
            }
            return batch;
        });
    }

    private static EntryFailure describeFailure(Entry entry, Throwable failure) {
        SqsException exception = SqsException.unwrapFailure(failure);
        SqsError error = exception.error;
        if (error.isRetryable() || error == SqsError.QUEUE_DOES_NOT_EXIST || error == SqsError.ACCESS_DENIED) {
            throw exception;
        }
        return new EntryFailure(entry.id(), /* senderFault= */ true, error.code, exception.getMessage());
    }
}
