import { readFileSync } from "node:fs";
import { X509Certificate } from "node:crypto";
import { connect, type IncomingHttpHeaders, type OutgoingHttpHeaders } from "node:http2";
import { encodeMessage, MessageReader } from "./grpc-framing.js";
import type { ClientOptions } from "./options.js";
import { type ClientFrame, Problem, ServerFrame } from "./protocol.js";
import { schedule } from "./time.js";

/** One OpenStream call. Its listener gets no event after `close`. */
export interface Link {
  /** While true, the sender should start no further large frame, and wait for `onWritable`. */
  readonly needsDrain: boolean;
  send(frame: ClientFrame): void;
  close(): void;
}

export interface LinkListener {
  /** Bytes have arrived, which may be only a part of a frame. */
  onBytesReceived(): void;
  onFrame(frame: ServerFrame): void;
  onWritable(): void;
  onClosed(reason: string): void;
}

export type LinkOpener = (address: string, listener: LinkListener) => Link;

/** How long the broker may take to end the call after this side has closed it. */
const CLOSE_TIMEOUT_MILLIS = 1_000;

/** The default of 64 KiB limits a worker to that much per round trip. See journal/typescript-sdk.md. */
const WINDOW_BYTES = 4 << 20;
/** The client's own limits bound its unsent data. At Node's default of 10 MB, that data would reset the stream. */
const MAX_SESSION_MEGABYTES = 1 << 20;
/** Beyond this, requests wait in their connection, where they can still expire unsent. */
const MAX_UNSENT_BYTES = 1 << 20;
const REQUEST_HEADERS = {
  ":method": "POST",
  ":path": "/fenceq.v1.Fenceq/OpenStream",
  "content-type": "application/grpc",
  te: "trailers",
};

export interface Credentials {
  readonly authorities?: string;
  readonly tokenFile?: string;
  /** With `tokenFile`, its latest valid content. */
  token?: string;
}

/** Reads the files of `options` at once, so that a wrong path fails when the client is created. */
export function loadCredentials(options: ClientOptions): Credentials {
  const { tlsCaFile, tokenFile } = options;
  if (options.token !== undefined && tokenFile !== undefined) throw new RangeError("set token or tokenFile, not both");
  const authorities = tlsCaFile === undefined ? undefined : loadAuthorities(tlsCaFile);
  let token = options.token === undefined ? undefined : checkToken(options.token, "token");
  if (tokenFile !== undefined) token = readToken(tokenFile);
  return { authorities, tokenFile, token };
}

export function createLinkOpener(credentials: Credentials, warn: (message: string) => void): LinkOpener {
  return (address, listener) => {
    try {
      if (credentials.tokenFile !== undefined) credentials.token = readToken(credentials.tokenFile);
    } catch (error) {
      warn(`Using the previous token: ${String(error)}`);
    }
    const { authorities, token } = credentials;
    const headers = token === undefined ? REQUEST_HEADERS : { ...REQUEST_HEADERS, authorization: `Bearer ${token}` };
    return openLink(address, authorities, headers, listener);
  };
}

function loadAuthorities(file: string): string {
  const authorities = readFileSync(file, "utf8");
  try {
    new X509Certificate(authorities);
  } catch (cause) {
    throw new RangeError(`${file} must hold certificates in PEM format`, { cause });
  }
  return authorities;
}

function readToken(file: string): string {
  return checkToken(readFileSync(file, "utf8"), `the content of ${file}`);
}

function checkToken(text: string, description: string): string {
  const token = text.trim();
  if (/^[A-Z0-9]+\.[!-~]+$/.test(token)) return token;
  throw new RangeError(`${description} must be one token of the form ID.SECRET, in UTF-8`);
}

function openLink(
  address: string,
  authorities: string | undefined,
  headers: OutgoingHttpHeaders,
  listener: LinkListener,
): Link {
  const session = connect(`${authorities ? "https" : "http"}://${address}`, {
    ca: authorities,
    rejectUnauthorized: true,
    maxSessionMemory: MAX_SESSION_MEGABYTES,
    settings: { initialWindowSize: WINDOW_BYTES, enablePush: false },
  });
  const call = session.request(headers);
  const reader = new MessageReader();
  let lastHeaders: IncomingHttpHeaders = {};
  let failure: Error | undefined;
  let wasAccepted = false;
  let isClosed = false;

  function deliverFrame(frame: ServerFrame): void {
    if (!isClosed) listener.onFrame(frame);
  }

  /** Returns undefined, and ends the call, if the peer has sent invalid data. */
  function decodeOrFail<Value>(decode: () => Value): Value | undefined {
    try {
      return decode();
    } catch (error) {
      session.destroy(error as Error);
      return undefined;
    }
  }

  function handleEnd(): void {
    session.destroy();
    const trailer = lastHeaders["fenceq-problem-bin"];
    const problem = typeof trailer === "string" && decodeOrFail(() => Problem.decode(Buffer.from(trailer, "base64")));
    // If the token that opened this stream has ended, the next stream may present its successor.
    if (problem && !(wasAccepted && problem.code === "UNAUTHENTICATED")) deliverFrame(ServerFrame.create({ problem }));
    if (isClosed) return;
    isClosed = true;
    listener.onClosed(failure?.message ?? String(lastHeaders["grpc-message"] ?? "the connection was closed"));
  }

  session.on("connect", () => session.destroyed || session.setLocalWindowSize(WINDOW_BYTES));
  for (const emitter of [session, call]) emitter.on("error", (error: Error) => (failure ??= error));
  call.on("response", (responseHeaders) => {
    lastHeaders = responseHeaders;
    const status = responseHeaders[":status"];
    if (status !== 200) call.destroy(new Error(`the response has the HTTP status ${String(status)}`));
  });
  call.on("trailers", (trailers: IncomingHttpHeaders) => (lastHeaders = trailers));
  call.on("data", (chunk: Buffer) => {
    wasAccepted = true;
    if (!isClosed) listener.onBytesReceived();
    decodeOrFail(() => reader.readFrames(chunk))?.forEach(deliverFrame);
  });
  call.on("drain", () => isClosed || listener.onWritable());
  call.on("end", handleEnd);
  call.on("close", handleEnd);

  return {
    get needsDrain() {
      return call.writableLength >= MAX_UNSENT_BYTES;
    },
    send(frame) {
      if (!isClosed) call.write(encodeMessage(frame));
    },
    close() {
      if (isClosed) return;
      isClosed = true;
      call.end();
      schedule(wasAccepted ? CLOSE_TIMEOUT_MILLIS : 0, () => session.destroy());
    },
  };
}
