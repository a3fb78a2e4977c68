package io.fenceq.store.raft.consensus.library;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.alipay.sofa.jraft.util.ByteBufferCollector;
import com.google.common.base.Splitter;
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

final class RaftLibraryTest {
    /** Runs in its own class loader, because other tests load the library's classes without its settings. */
    public static final class BufferPoolProbe implements IntSupplier {
        @Override
        public int getAsInt() {
            RaftLibrary.loadLibrary();
            ByteBufferCollector.allocateByRecyclers(1 << 20).recycle();
            return ByteBufferCollector.allocateByRecyclers(1).capacity();
        }
    }

    @Test
    void retainsNoRequestBuffer() throws Exception {
        List<URL> classPath = new ArrayList<>();
        for (String entry : Splitter.on(File.pathSeparator).split(System.getProperty("java.class.path"))) {
            classPath.add(Path.of(entry).toUri().toURL());
        }
        try (var loader = new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            var probe = (IntSupplier) loader.loadClass(BufferPoolProbe.class.getName())
                    .getConstructor()
                    .newInstance();
            assertEquals(1, probe.getAsInt(), "capacity of a buffer that is allocated after a large one was released");
        }
    }
}
