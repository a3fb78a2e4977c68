package io.fenceq.broker.monitoring;

import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.http.HttpProblems;
import io.fenceq.broker.http.HttpResponses;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the web dashboard's static files. They need no token, because all data comes from the HTTP API. */
public final class Dashboard {
    public static final String ASSET_PREFIX = "/assets/";

    private static final String RESOURCE_DIRECTORY = "/io/fenceq/broker/dashboard/";

    /** Trusted Types without any policy makes the browser refuse every way of turning a string into markup or code. */
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'; trusted-types 'none'";

    private static final Pattern FILE_NAME = Pattern.compile("[a-z0-9-]+\\.(?<extension>[a-z]+)");
    private static final Map<String, String> CONTENT_TYPES_BY_EXTENSION = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "svg", "image/svg+xml");

    /** The files that have been requested and exist. All responses share their arrays. */
    private static final Map<String, byte[]> CONTENTS_BY_NAME = new ConcurrentHashMap<>();

    private Dashboard() {}

    /** The path of {@code exchange} is "/", or starts with {@link #ASSET_PREFIX}. */
    public static void serveFile(Exchange exchange) {
        exchange.sendResponse(renderFile(exchange));
    }

    private static FullHttpResponse renderFile(Exchange exchange) {
        Matcher name = FILE_NAME.matcher(
                exchange.path.equals("/") ? "index.html" : exchange.path.substring(ASSET_PREFIX.length()));
        String contentType = name.matches() ? CONTENT_TYPES_BY_EXTENSION.get(name.group("extension")) : null;
        if (contentType == null) return HttpProblems.renderMissingRoute(exchange, List.of());
        byte[] content = CONTENTS_BY_NAME.computeIfAbsent(name.group(), Dashboard::readFile);
        if (content == null) return HttpProblems.renderMissingRoute(exchange, List.of());
        FullHttpResponse response = HttpResponses.createResponse(HttpResponseStatus.OK, contentType, content);
        response.headers()
                .add(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .add("x-content-type-options", "nosniff")
                .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE);
        return response;
    }

    private static byte @Nullable [] readFile(String name) {
        try (InputStream file = Dashboard.class.getResourceAsStream(RESOURCE_DIRECTORY + name)) {
            return file == null ? null : file.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
