package io.fenceq.client.connection;

import com.google.common.reflect.Reflection;
import io.grpc.netty.shaded.io.netty.util.internal.logging.InternalLogger;
import io.grpc.netty.shaded.io.netty.util.internal.logging.InternalLoggerFactory;
import java.lang.reflect.Method;

/**
 * Disables gRPC's frame logger on the SDK's event loops. At the level DEBUG it writes every HTTP/2 frame, with the bearer
 * token and the payloads, and gRPC has no option for it. The application's other gRPC channels and servers keep their logs.
 */
final class FrameLogFilter extends InternalLoggerFactory {
    private static final String FRAME_LOGGER_NAME = "io.grpc.netty.shaded.io.grpc.netty.NettyClientHandler";

    private final InternalLoggerFactory delegate;

    private FrameLogFilter(InternalLoggerFactory delegate) {
        this.delegate = delegate;
    }

    /** Must precede each connection, for which gRPC asks the factory for a logger. The application may have replaced it. */
    static synchronized void install() {
        InternalLoggerFactory factory = getDefaultFactory();
        if (!(factory instanceof FrameLogFilter)) setDefaultFactory(new FrameLogFilter(factory));
    }

    @Override
    protected InternalLogger newInstance(String name) {
        InternalLogger logger = createDelegateLogger(name);
        if (!name.equals(FRAME_LOGGER_NAME)) return logger;
        // The frame logger calls isEnabled before each record.
        return Reflection.newProxy(
                InternalLogger.class,
                (proxy, method, arguments) -> method.getName().equals("isEnabled") && EventLoopThread.isCurrent()
                        ? false
                        : method.invoke(logger, arguments));
    }

    /** A factory's only method is protected. */
    private InternalLogger createDelegateLogger(String name) {
        try {
            Method newInstance = InternalLoggerFactory.class.getDeclaredMethod("newInstance", String.class);
            newInstance.setAccessible(true);
            return (InternalLogger) newInstance.invoke(delegate, name);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot create Netty's logger " + name, e);
        }
    }
}
