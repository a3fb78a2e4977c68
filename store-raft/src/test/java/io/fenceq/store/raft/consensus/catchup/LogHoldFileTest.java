package io.fenceq.store.raft.consensus.catchup;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.Message;
import io.fenceq.store.raft.consensus.ConsensusProto.LogHoldRecord;
import io.fenceq.store.raft.consensus.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LogHoldFileTest implements GroupIo {
    @Test
    void savesANewReaderAtOnceButNotEachOfItsPositions(@TempDir Path directory) throws IOException {
        var context = new CatchUpContext(
                0, "a", directory, new Disk(), new CatchUpLimits(10, 40, 1), new SimulatedLog(), this);
        var file = new LogHoldFile(context);
        LogHoldRecord.Builder holds = LogHoldRecord.newBuilder().putIndexesByReaderId(1, 5);
        file.onTick(holds::build);
        LogHoldRecord expected = holds.putIndexesByReaderId(2, 5).build();
        file.onReaderHold(2, holds::build);
        holds.putIndexesByReaderId(2, 6);
        file.onReaderHold(2, holds::build);

        assertEquals(expected, new LogHoldFile(context).loadHolds());
    }

    @Override
    public void sendRequest(String peerName, Message request, Consumer<Message> callback) {
        throw new AssertionError("unexpected request to peerName=" + peerName);
    }

    @Override
    public <T> void callOnDisk(String description, Callable<T> task, Consumer<T> callback) {
        callback.accept(assertDoesNotThrow(task::call));
    }
}
