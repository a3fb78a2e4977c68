package io.fenceq.store.raft.state;

import static io.fenceq.store.testing.BlockingStore.retryUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.codec.WriteCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** A state machine with its resources, and an owner of shard {@link #SHARD} that commits to it. */
final class TestReplica implements AutoCloseable {
    static final int SHARD = 0xffff;
    /** Gives buffers of 32 KiB, which a few commits fill. */
    static final long SMALL_BUDGET_BYTES = 1 << 20;

    static final long LARGE_BUDGET_BYTES = 128 << 20;

    private final Path stateDirectory;
    private final StorageResources resources;
    private GroupStateMachine machine;
    private long sequence;

    TestReplica(Path directory, long memoryBudgetBytes) throws IOException {
        stateDirectory = directory.resolve("state");
        resources = new StorageResources(memoryBudgetBytes, 1, directory);
        machine = GroupStateMachine.open(stateDirectory, resources);
    }

    GroupStateMachine getMachine() {
        return machine;
    }

    Path getStateDirectory() {
        return stateDirectory;
    }

    /** Loses what is not flushed, like a crash. */
    void restart() throws IOException {
        machine.close();
        machine = GroupStateMachine.open(stateDirectory, resources);
    }

    List<WriteResult> applyEntry(List<WriteOperation> operations) {
        ByteBuf command = Unpooled.buffer();
        WriteCodec.encodeRequest(operations, command);
        List<WriteResult> results = machine.applyCommand(command.nioBuffer());
        machine.finishEntry(machine.getAppliedIndex() + 1);
        return results;
    }

    void commitMutations(long shardTimeMillis, Consumer<Mutations.Builder> content) {
        if (sequence == 0) applyEntry(List.of(new WriteOperation.AcquireLease(SHARD, 1, 0, "owner", 1)));
        Mutations.Builder mutations = new Mutations.Builder();
        content.accept(mutations);
        sequence++;
        assertEquals(
                List.of(new WriteResult.Committed(sequence)),
                applyEntry(
                        List.of(new WriteOperation.Commit(SHARD, 1, 1, sequence, shardTimeMillis, mutations.build()))));
    }

    ReadResult.Values getValues(byte[]... keys) {
        return (ReadResult.Values) machine.read(new ReadOperation.Get(SHARD, 1, 0, List.of(keys)));
    }

    ReadResult.Rows scanRows(int maxRows) {
        return (ReadResult.Rows)
                machine.read(new ReadOperation.Scan(SHARD, 1, 0, new byte[0], new byte[] {-1}, maxRows, 1 << 20));
    }

    void flushState() {
        machine.flushState().join();
    }

    void waitForKeyFilters() {
        retryUntil(() -> getStatistic("key_filter_builds_total"), count -> count == RowFamily.values().length);
    }

    long getStatistic(String name) {
        return machine.getStatistics().get(name);
    }

    @Override
    public void close() {
        machine.close();
        resources.close();
    }
}
