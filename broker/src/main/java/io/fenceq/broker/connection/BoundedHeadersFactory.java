package io.fenceq.broker.connection;

import io.fenceq.broker.config.ClientLimits;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Limits the number of HTTP/1 header fields, because a field of 3 bytes takes about 100 bytes once it is parsed. */
final class BoundedHeadersFactory implements HttpHeadersFactory {
    static final BoundedHeadersFactory INSTANCE = new BoundedHeadersFactory();

    private BoundedHeadersFactory() {}

    @Override
    public HttpHeaders newHeaders() {
        return new DefaultHttpHeaders() {
            // Netty's decoder calls only this overload.
            @Override
            public HttpHeaders add(CharSequence name, Object value) {
                if (size() == ClientLimits.MAX_HEADER_COUNT) {
                    throw new TooLongHttpHeaderException("more than " + ClientLimits.MAX_HEADER_COUNT + " fields");
                }
                return super.add(name, value);
            }
        };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
        return newHeaders();
    }
}
