package io.fenceq.store.raft.consensus.library;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.Utils;
import com.lmax.disruptor.EventHandler;
import com.lmax.disruptor.RingBuffer;
import com.lmax.disruptor.WaitStrategy;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Properties;
import java.util.function.Predicate;

/**
 * Every use of the Raft library's private members. They time elections and speed up each entry; journal/raft-library.md
 * has the gains. A release can change their meaning without renaming them, so this class refuses all but one.
 */
public final class LibraryInternals {
    static final String SUPPORTED_VERSION = "1.4.1";

    private static final String VERSION_RESOURCE = "/META-INF/maven/com.alipay.sofa/jraft-core/pom.properties";

    static {
        checkVersion(readVersion());
    }

    private static final Constructor<?> TASK_CONSTRUCTOR = findConstructor(NodeImpl.class, "LogEntryAndClosure");
    private static final Field TASK_ENTRY = findField(TASK_CONSTRUCTOR.getDeclaringClass(), "entry");
    private static final Field TASK_DONE = findField(TASK_CONSTRUCTOR.getDeclaringClass(), "done");
    private static final Field TASK_EXPECTED_TERM = findField(TASK_CONSTRUCTOR.getDeclaringClass(), "expectedTerm");
    private static final Method EXECUTE_TASKS =
            openMember(() -> NodeImpl.class.getDeclaredMethod("executeApplyingTasks", List.class));
    private static final Method HANDLE_ELECTION_TIMEOUT =
            openMember(() -> NodeImpl.class.getDeclaredMethod("handleElectionTimeout"));
    private static final Field LAST_LEADER_TIMESTAMP = findField(NodeImpl.class, "lastLeaderTimestamp");
    private static final Field REPLICATOR_GROUP = findField(NodeImpl.class, "replicatorGroup");
    private static final Field LAST_RPC_SEND_TIMESTAMP = findField(Replicator.class, "lastRpcSendTimestamp");

    /**
     * The library's names for one of a node's queues.
     *
     * @param frequentEventType the type of the event that each entry causes
     */
    record QueueKind(
            String threadName, String ownerField, String queueField, String handlerClass, String frequentEventType) {
        static final QueueKind LOG =
                new QueueKind("raft-log", "logManager", "diskQueue", "StableClosureEventHandler", "OTHER");
        static final QueueKind APPLY =
                new QueueKind("raft-apply", "fsmCaller", "taskQueue", "ApplyTaskHandler", "COMMITTED");
    }

    /** A queue that the library fills but no longer consumes, with the library's handler of its events. */
    record DetachedQueue(RingBuffer<Object> events, EventHandler<Object> handler, Predicate<Object> isFrequentEvent) {}

    private interface Access<T> {
        T run() throws ReflectiveOperationException;
    }

    private LibraryInternals() {}

    private static String readVersion() {
        try (InputStream input = NodeImpl.class.getResourceAsStream(VERSION_RESOURCE)) {
            Properties properties = new Properties();
            if (input != null) properties.load(input);
            return properties.getProperty("version", "an unknown version");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void checkVersion(String version) {
        if (!version.equals(SUPPORTED_VERSION)) {
            throw new LinkageError(
                    "The store needs jraft-core " + SUPPORTED_VERSION + ", but the class path has " + version);
        }
    }

    /**
     * Appends on the calling thread, and never runs the task's closure from inside this call. {@link NodeImpl#apply} passes
     * the entry to a thread whose only job is batching, which the caller has already done.
     */
    public static void appendEntry(NodeImpl node, Task task) {
        LogEntry entry = new LogEntry();
        entry.setData(task.getData());
        runAccess(() -> {
            Object event = TASK_CONSTRUCTOR.newInstance();
            TASK_ENTRY.set(event, entry);
            TASK_DONE.set(event, task.getDone());
            TASK_EXPECTED_TERM.setLong(event, task.getExpectedTerm());
            return EXECUTE_TASKS.invoke(node, List.of(event));
        });
    }

    /** Does now what the election timer does at its next expiry. It can wait for the disk. */
    static void checkElectionTimeout(NodeImpl node) {
        runAccess(() -> HANDLE_ELECTION_TIMEOUT.invoke(node));
    }

    /** Restarts a follower's election timeout. The field is volatile. */
    static void recordLeaderActivity(NodeImpl node) {
        setToCurrentTime(LAST_LEADER_TIMESTAMP, node);
    }

    /** Makes a leader count {@code follower} as alive. This invalidates the library's lease reads, which the store does not use. */
    static void recordFollowerActivity(NodeImpl node, PeerId follower) {
        ThreadId replicator =
                runAccess(() -> (ReplicatorGroup) REPLICATOR_GROUP.get(node)).getReplicator(follower);
        if (replicator != null) setToCurrentTime(LAST_RPC_SEND_TIMESTAMP, replicator.getData());
    }

    private static void setToCurrentTime(Field timestamp, Object owner) {
        runAccess(() -> {
            timestamp.setLong(owner, Utils.monotonicMs());
            return owner;
        });
    }

    /** Call it while {@code node} initializes: after it has created the queue, and before it uses it. */
    @SuppressWarnings("unchecked") // The event classes are private.
    static DetachedQueue detachQueue(NodeImpl node, QueueKind kind, WaitStrategy signal) {
        return runAccess(() -> {
            Object owner = findField(NodeImpl.class, kind.ownerField()).get(node);
            Field queueField = findField(owner.getClass(), kind.queueField());
            RingBuffer<Object> original = (RingBuffer<Object>) queueField.get(owner);
            checkState(
                    original.getCursor() == RingBuffer.INITIAL_CURSOR_VALUE, "%s is already in use", kind.queueField());
            long[] nextSlot = {0};
            RingBuffer<Object> events =
                    RingBuffer.createMultiProducer(() -> original.get(nextSlot[0]++), original.getBufferSize(), signal);
            queueField.set(owner, events);
            Field typeField = findField(events.get(0).getClass(), "type");
            Object handler = findConstructor(owner.getClass(), kind.handlerClass(), owner.getClass())
                    .newInstance(owner);
            return new DetachedQueue(
                    events,
                    (EventHandler<Object>) handler,
                    event -> runAccess(() -> (Enum<?>) typeField.get(event))
                            .name()
                            .equals(kind.frequentEventType()));
        });
    }

    private static Field findField(Class<?> type, String name) {
        return openMember(() -> type.getDeclaredField(name));
    }

    private static Constructor<?> findConstructor(Class<?> outerClass, String nestedName, Class<?>... parameterTypes) {
        return openMember(
                () -> Class.forName(outerClass.getName() + "$" + nestedName).getDeclaredConstructor(parameterTypes));
    }

    private static <T extends AccessibleObject> T openMember(Access<T> lookup) {
        T member = runAccess(lookup);
        member.setAccessible(true);
        return member;
    }

    private static <T> T runAccess(Access<T> access) {
        try {
            return access.run();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Using a private member of the Raft library failed", e);
        }
    }
}
