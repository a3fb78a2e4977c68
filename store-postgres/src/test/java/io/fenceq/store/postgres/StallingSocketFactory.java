package io.fenceq.store.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.concurrent.Semaphore;

/** Blocks the thread that writes {@code statementText} until it is interrupted. The driver creates it by its name. */
public final class StallingSocketFactory extends UnconnectedSocketFactory {
    static final Semaphore STALLED_WRITES = new Semaphore(0);

    private final String statementText;

    public StallingSocketFactory(String statementText) {
        this.statementText = statementText;
    }

    @Override
    public Socket createSocket() {
        return new Socket() {
            @Override
            public OutputStream getOutputStream() throws IOException {
                return new FilterOutputStream(super.getOutputStream()) {
                    @Override
                    public void write(byte[] bytes, int offset, int length) throws IOException {
                        if (new String(bytes, offset, length, ISO_8859_1).contains(statementText)) waitForInterrupt();
                        out.write(bytes, offset, length);
                    }
                };
            }
        };
    }

    private static void waitForInterrupt() throws IOException {
        STALLED_WRITES.release();
        try {
            Thread.sleep(Long.MAX_VALUE);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
        }
    }
}
