package io.fenceq.store.raft.consensus.library;

import com.alipay.sofa.jraft.core.NodeImpl;
import java.lang.reflect.Method;
import java.util.logging.Level;
import java.util.logging.Logger;

/** The process-wide settings of the Raft library, which must be in place before its classes load. */
public final class RaftLibrary {
    /** Held here because java.util.logging keeps loggers, and their levels, only weakly. */
    private static final Logger PROTOBUF_LOGGER = Logger.getLogger("com.google.protobuf.GeneratedMessage");

    private RaftLibrary() {}

    public static void loadLibrary() {
        // The library sizes its timer and callback pools by this value. They carry only heartbeats and elections.
        System.setProperty("jraft.available_processors", "2");
        // By default each thread pools 256 request buffers, and each keeps the size of its largest request, up to 4
        // MiB.
        System.setProperty("jraft.max_collector_size_per_thread", "0");
        // Protobuf warns about each of the library's old generated classes.
        PROTOBUF_LOGGER.setLevel(Level.SEVERE);
        try {
            Class.forName(LibraryInternals.class.getName()); // Refuses another release before the node starts.
            loadNodeClassKeepingSignalHandler();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Loading the Raft library failed", e);
        }
    }

    /**
     * The library takes over SIGUSR2 to dump its state to files. HotSpot suspends threads with that signal, for Flight
     * Recorder's samples among other things, so its handler is put back.
     */
    private static void loadNodeClassKeepingSignalHandler() throws ReflectiveOperationException {
        Class<?> signalClass = Class.forName("sun.misc.Signal");
        Class<?> handlerClass = Class.forName("sun.misc.SignalHandler");
        Method setHandler = signalClass.getMethod("handle", signalClass, handlerClass);
        Object signal = signalClass.getConstructor(String.class).newInstance("USR2");
        Object originalHandler =
                setHandler.invoke(null, signal, handlerClass.getField("SIG_IGN").get(null));
        Class.forName(NodeImpl.class.getName());
        setHandler.invoke(null, signal, originalHandler);
    }
}
