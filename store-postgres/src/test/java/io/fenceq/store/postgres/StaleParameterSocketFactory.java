package io.fenceq.store.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;

/** Reports in_hot_standby=on for a primary, like a pooler that has cached the parameters from before its promotion. */
public final class StaleParameterSocketFactory extends UnconnectedSocketFactory {
    /** ParameterStatus messages, from the last byte of their length on. */
    private static final String PRIMARY_STATUS = "\027in_hot_standby\0off\0";

    private static final String STANDBY_STATUS = "\026in_hot_standby\0on\0";

    @Override
    public Socket createSocket() {
        return new Socket() {
            @Override
            public InputStream getInputStream() throws IOException {
                return new FilterInputStream(super.getInputStream()) {
                    @Override
                    public int read(byte[] bytes, int offset, int length) throws IOException {
                        int count = in.read(bytes, offset, length);
                        if (count <= 0) return count;
                        byte[] replaced = new String(bytes, offset, count, ISO_8859_1)
                                .replace(PRIMARY_STATUS, STANDBY_STATUS)
                                .getBytes(ISO_8859_1);
                        System.arraycopy(replaced, 0, bytes, offset, replaced.length);
                        return replaced.length;
                    }
                };
            }
        };
    }
}
