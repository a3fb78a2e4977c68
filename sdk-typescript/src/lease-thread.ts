import { Worker as Thread } from "node:worker_threads";
import type { Credentials } from "./grpc-link.js";
import type { LeaseTable } from "./lease-table.js";
import type { ClientSettings } from "./options.js";
import { getClockOriginMillis } from "./time.js";

export interface TableRegistration {
  memory: SharedArrayBuffer;
  addresses: string[];
  credentials: Credentials;
  clockOriginMillis: number;
}

/** Without a `registration`, the table is removed. */
export interface TableMessage {
  tableId: number;
  registration?: TableRegistration;
}

let thread: Thread | undefined;
let lastTableId = 0;

/**
 * Lets the lease thread, which all workers share, extend the leases in `table` while handlers block the event loop.
 * Returns the function that ends this.
 */
export function watchLeases(
  table: LeaseTable,
  credentials: Credentials,
  { addresses, warn }: ClientSettings,
): () => void {
  thread ??= startThread(warn);
  const tableId = ++lastTableId;
  const registration = { memory: table.memory, addresses, credentials, clockOriginMillis: getClockOriginMillis() };
  thread.postMessage({ tableId, registration } satisfies TableMessage);
  return () => thread?.postMessage({ tableId } satisfies TableMessage);
}

function startThread(warn: (message: string) => void): Thread {
  // The thread resolves its own module, so a bundle that lacks the module causes a warning and no exception.
  const source = `import(new URL("./lease-thread-main.js", ${JSON.stringify(import.meta.url)}))`;
  const started = new Thread(source, { eval: true, execArgv: [] });
  started.on("error", (error) => warn(`Leases are extended only on the event loop: ${error.message}`));
  started.unref();
  return started;
}
