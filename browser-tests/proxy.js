// A reverse proxy that serves one broker under a path prefix, and can fail or stall requests.

import { once } from "node:events";
import { createServer } from "node:http";
import { request as sendRequest } from "node:https";

const PATH_PREFIX = "/tools/fenceq";

/** `selectFault(request, body)` may return "fail" or "stall". */
export async function startProxy(brokerOrigin, selectFault) {
  const server = createServer(async (request, response) => {
    const sendErrorPage = (status) => response.writeHead(status, { "Content-Type": "text/html" }).end("<h1>Error</h1>");
    if (!request.url.startsWith(`${PATH_PREFIX}/`)) return sendErrorPage(404);
    const body = Buffer.concat(await request.toArray());
    const fault = selectFault(request, body.toString());
    if (fault === "stall") return;
    if (fault === "fail") return sendErrorPage(502);
    const { method, headers } = request;
    const path = request.url.slice(PATH_PREFIX.length).replace(/^\/other-cluster/, "");
    const options = { method, headers, path, rejectUnauthorized: false };
    sendRequest(brokerOrigin, options, (upstream) =>
      upstream.pipe(response.writeHead(upstream.statusCode, upstream.headers)),
    )
      .on("error", () => response.destroy())
      .end(body);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    url: `http://127.0.0.1:${server.address().port}${PATH_PREFIX}/`,
    stop: () => server.close().closeAllConnections(),
  };
}
