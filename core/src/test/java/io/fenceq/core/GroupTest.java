package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Group;
import org.junit.jupiter.api.Test;

class GroupTest {
    private final SingleBroker broker = new SingleBroker();

    @Test
    void existsWhileItHasAQueue() {
        broker.assertFails(ErrorCode.GROUP_NOT_FOUND, "get_group {group: 'payments'}");
        broker.call("create_queue {queue: 'charges' ordering_group: 'payments' partition_count: 3}");
        Group group = broker.call("get_group {group: 'payments'}").getGetGroup();
        assertEquals(3, group.getPartitionCount());
        assertEquals(1, group.getQueueCount());
        broker.call("delete_queue {queue: 'charges'}");
        broker.assertFails(ErrorCode.GROUP_NOT_FOUND, "update_group {group: 'payments'}");
    }

    @Test
    void copyOfAnUpdateIgnoresALaterGroup() {
        String update = "update_group {group: 'payments' request_id: 'update-1'}";
        broker.createQueue("charges", "");
        broker.call(update);
        broker.call("delete_queue {queue: 'charges'}");
        broker.createQueue("charges", "");
        broker.assertFails(ErrorCode.GROUP_NOT_FOUND, update);
    }
}
