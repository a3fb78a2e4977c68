// The lease thread extends the leases that their worker has not extended in time. It connects only when it finds one.
import { parentPort } from "node:worker_threads";
import { createLinkOpener } from "./grpc-link.js";
import { LeaseTable } from "./lease-table.js";
import type { TableMessage, TableRegistration } from "./lease-thread.js";
import type { FenceqError } from "./errors.js";
import { resolveClientOptions } from "./options.js";
import { Producer } from "./producer.js";
import { getClockOriginMillis, getTimeMillis } from "./time.js";

const SCAN_INTERVAL_MILLIS = 50;

class LeaseExtender {
  private readonly table: LeaseTable;
  private readonly producer: Producer;
  private readonly clockOffsetMillis: number;
  /** The slots' versions whose extension is in flight, or was refused. */
  private readonly handledVersionsByOffset = new Map<number, number>();

  constructor({ memory, addresses, credentials, clockOriginMillis }: TableRegistration) {
    // The worker's own connection reports the same failures.
    const settings = resolveClientOptions({ addresses, onWarning: () => undefined });
    this.table = new LeaseTable(memory);
    this.producer = new Producer(settings, createLinkOpener(credentials, settings.warn));
    this.clockOffsetMillis = getClockOriginMillis() - clockOriginMillis;
  }

  extendOverdueLeases(): void {
    const nowMillis = Math.floor(getTimeMillis() + this.clockOffsetMillis);
    for (const { offset, version, receipt, isUndelivered } of this.table.listOverdueLeases(nowMillis)) {
      if (this.handledVersionsByOffset.get(offset) === version) continue;
      this.handledVersionsByOffset.set(offset, version);
      this.producer.call("extendLease", { receipt, undelivered: isUndelivered || undefined }).then(
        ({ extendLease }) => {
          this.table.recordExtension(offset, version, nowMillis + (extendLease?.leaseMillis ?? 0));
          this.handledVersionsByOffset.delete(offset);
        },
        (error: unknown) => {
          if ((error as FenceqError).isRetryable) this.handledVersionsByOffset.delete(offset);
        },
      );
    }
  }

  close(): void {
    void this.producer.shutdown();
  }
}

const extendersByTableId = new Map<number, LeaseExtender>();
let scanTimer: NodeJS.Timeout | undefined;

function scanTables(): void {
  for (const extender of extendersByTableId.values()) extender.extendOverdueLeases();
  scanTimer = extendersByTableId.size > 0 ? setTimeout(scanTables, SCAN_INTERVAL_MILLIS) : undefined;
}

parentPort?.on("message", ({ tableId, registration }: TableMessage) => {
  if (registration) {
    extendersByTableId.set(tableId, new LeaseExtender(registration));
    if (!scanTimer) scanTables();
  } else {
    extendersByTableId.get(tableId)?.close();
    extendersByTableId.delete(tableId);
  }
});
