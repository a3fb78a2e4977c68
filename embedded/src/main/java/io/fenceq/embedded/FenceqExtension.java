package io.fenceq.embedded;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fenceq.client.FenceqClient;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolutionException;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Gives each test class a new {@link EmbeddedServer} on a free port and a temporary directory. Constructors, tests and
 * lifecycle methods can declare parameters of the types {@link EmbeddedServer} and {@link FenceqClient}. The client of
 * a test is closed after that test, and with it its workers.
 *
 * <pre>{@code
 * @ExtendWith(FenceqExtension.class)
 * class PaymentsTest {
 *     @Test
 *     void capturesCharge(FenceqClient client) { ... }
 * }
 * }</pre>
 */
public final class FenceqExtension implements BeforeAllCallback, ParameterResolver {
    private static final Namespace NAMESPACE = Namespace.create(FenceqExtension.class);

    @Override
    public void beforeAll(ExtensionContext context) {
        var unused = getServer(context);
    }

    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        Class<?> type = parameter.getParameter().getType();
        return type == EmbeddedServer.class || type == FenceqClient.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
        EmbeddedServer server = getServer(context);
        if (parameter.getParameter().getType() == EmbeddedServer.class) return server;
        return context.getStore(NAMESPACE)
                .getOrComputeIfAbsent(context.getUniqueId(), unused -> connectClient(server), Resource.class)
                .value();
    }

    private static EmbeddedServer getServer(ExtensionContext context) {
        return (EmbeddedServer) context.getStore(NAMESPACE)
                .getOrComputeIfAbsent(EmbeddedServer.class, unused -> startServer(), Resource.class)
                .value();
    }

    private static Resource connectClient(EmbeddedServer server) {
        FenceqClient client = FenceqClient.connect(server.getAddress());
        return new Resource(client, client::close);
    }

    private static Resource startServer() {
        try {
            Path directory = Files.createTempDirectory("fenceq-test-");
            var fatalError = new AtomicReference<Throwable>();
            var server = EmbeddedServer.start(directory, "127.0.0.1:0", fatalError::set);
            return new Resource(server, () -> {
                server.close();
                if (fatalError.get() != null) {
                    throw new IOException("the server failed; its data is in " + directory, fatalError.get());
                }
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            });
        } catch (IOException | InterruptedException e) {
            throw new ParameterResolutionException("the fenceq server did not start: " + e.getMessage(), e);
        }
    }

    @SuppressWarnings("deprecation") // JUnit before 5.13 closes only a CloseableResource.
    private record Resource(Object value, Closeable cleanup)
            implements AutoCloseable, ExtensionContext.Store.CloseableResource {
        @Override
        public void close() throws IOException {
            cleanup.close();
        }
    }
}
