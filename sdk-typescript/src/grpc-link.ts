import { readFileSync } from "node:fs";
import { X509Certificate } from "node:crypto";
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { Client, credentials, Metadata, type ChannelCredentials, type StatusObject } from "@grpc/grpc-js";
import type { ClientOptions } from "./options.js";
import { ClientFrame, Problem, ServerFrame } from "./protocol.js";
import { schedule } from "./time.js";

/** One OpenStream call. Its listener gets no event after `close`. */
export interface Link {
  send(frame: ClientFrame): void;
  close(): void;
}

export interface LinkListener {
  onFrame(frame: ServerFrame): void;
  onClosed(reason: string): void;
}

export type LinkOpener = (address: string, listener: LinkListener) => Link;

/** How long the broker may take to end the call after this side has closed it. */
const CLOSE_TIMEOUT_MILLIS = 1_000;

const CHANNEL_OPTIONS = {
  "grpc.use_local_subchannel_pool": 1,
  "grpc.enable_retries": 0,
  "grpc.enable_http_proxy": 0,
  "grpc.service_config_disable_resolution": 1,
  "grpc.max_receive_message_length": 64 << 20,
  // The default of 64 KiB limits a worker to that much per round trip. See journal/typescript-sdk.md.
  "grpc-node.flow_control_window": 4 << 20,
};

/** Reads the files of `options` at once, so that a wrong path fails when the client is created. */
export function createLinkOpener(options: ClientOptions, warn: (message: string) => void): LinkOpener {
  const { tlsCaFile, tokenFile } = options;
  if (options.token !== undefined && tokenFile !== undefined) throw new RangeError("set token or tokenFile, not both");
  const channelCredentials = tlsCaFile === undefined ? credentials.createInsecure() : loadAuthorities(tlsCaFile);
  let token = options.token === undefined ? undefined : checkToken(options.token, "token");
  if (tokenFile !== undefined) token = readToken(tokenFile);
  return (address, listener) => {
    try {
      if (tokenFile !== undefined) token = readToken(tokenFile);
    } catch (error) {
      warn(`Using the previous token: ${String(error)}`);
    }
    const metadata = new Metadata();
    if (token !== undefined) metadata.set("authorization", `Bearer ${token}`);
    return openLink(new Client(`dns:${address}`, channelCredentials, CHANNEL_OPTIONS), metadata, listener);
  };
}

function loadAuthorities(file: string): ChannelCredentials {
  const authorities = readFileSync(file);
  try {
    new X509Certificate(authorities);
  } catch (cause) {
    throw new RangeError(`${file} must hold certificates in PEM format`, { cause });
  }
  return credentials.createSsl(authorities);
}

function readToken(file: string): string {
  return checkToken(readFileSync(file, "utf8"), `the content of ${file}`);
}

function checkToken(text: string, description: string): string {
  const token = text.trim();
  if (/^[A-Z0-9]+\.[!-~]+$/.test(token)) return token;
  throw new RangeError(`${description} must be one token of the form ID.SECRET, in UTF-8`);
}

/** Shared, so that its buffer grows only once. */
const frameWriter = new BinaryWriter();

function encodeFrame(frame: ClientFrame): Buffer {
  const bytes = ClientFrame.encode(frame, frameWriter).finish();
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
}

function decodeFrame(bytes: Buffer): ServerFrame {
  return ServerFrame.decode(bytes);
}

function openLink(channel: Client, metadata: Metadata, listener: LinkListener): Link {
  const call = channel.makeBidiStreamRequest("/fenceq.v1.Fenceq/OpenStream", encodeFrame, decodeFrame, metadata);
  let wasAccepted = false;
  let isClosed = false;

  function deliverFrame(frame: ServerFrame): void {
    if (!isClosed) listener.onFrame(frame);
  }

  function handleEnd(status: StatusObject): void {
    channel.close();
    const trailer = status.metadata.get("fenceq-problem-bin").at(0);
    const problem = trailer instanceof Buffer ? Problem.decode(trailer) : undefined;
    // If the token that opened this stream has ended, the next stream may present its successor.
    if (problem && !(wasAccepted && problem.code === "UNAUTHENTICATED")) deliverFrame(ServerFrame.create({ problem }));
    if (isClosed) return;
    isClosed = true;
    listener.onClosed(status.details || "the connection was closed");
  }

  call.on("data", (frame: ServerFrame) => {
    wasAccepted = true;
    deliverFrame(frame);
  });
  call.on("error", () => undefined); // "status" reports the same failure.
  // Deferred, so that frames that the stream has buffered are delivered first.
  call.on("status", (status: StatusObject) => setImmediate(handleEnd, status));
  return {
    send(frame) {
      if (!isClosed) call.write(frame);
    },
    close() {
      if (isClosed) return;
      isClosed = true;
      call.end();
      schedule(wasAccepted ? CLOSE_TIMEOUT_MILLIS : 0, () => call.cancel());
    },
  };
}
