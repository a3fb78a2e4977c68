package io.fenceq.store.raft.consensus;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.Task;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;

/**
 * Appends an entry on the calling thread. {@link NodeImpl#apply} passes it through a queue and a thread whose only job is
 * batching, which {@link ProposalBatcher} has already done. The method behind that queue is private, so a release of the
 * library that renames it fails here, in every test. See journal/raft-library.md.
 */
final class DirectAppend {
    private static final Constructor<?> EVENT_CONSTRUCTOR;
    private static final Field ENTRY;
    private static final Field DONE;
    private static final Field EXPECTED_TERM;
    private static final Method EXECUTE_TASKS;

    static {
        try {
            Class<?> eventClass = Class.forName(NodeImpl.class.getName() + "$LogEntryAndClosure");
            EVENT_CONSTRUCTOR = eventClass.getDeclaredConstructor();
            ENTRY = eventClass.getDeclaredField("entry");
            DONE = eventClass.getDeclaredField("done");
            EXPECTED_TERM = eventClass.getDeclaredField("expectedTerm");
            EXECUTE_TASKS = NodeImpl.class.getDeclaredMethod("executeApplyingTasks", List.class);
            List.of(EVENT_CONSTRUCTOR, ENTRY, DONE, EXPECTED_TERM, EXECUTE_TASKS)
                    .forEach(member -> member.setAccessible(true));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This release of the Raft library is not supported", e);
        }
    }

    private DirectAppend() {}

    /** Never runs the task's closure from inside this call. */
    static void appendEntry(NodeImpl node, Task task) {
        LogEntry entry = new LogEntry();
        entry.setData(task.getData());
        try {
            Object event = EVENT_CONSTRUCTOR.newInstance();
            ENTRY.set(event, entry);
            DONE.set(event, task.getDone());
            EXPECTED_TERM.setLong(event, task.getExpectedTerm());
            EXECUTE_TASKS.invoke(node, List.of(event));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Appending a log entry failed", e);
        }
    }
}
