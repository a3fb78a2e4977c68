export interface Lease {
  readonly receipt: string;
  readonly leaseMillis: number;
  /** The lease lasts at least until this time, on the clock of the worker's thread. */
  readonly deadlineMillis: number;
  /** The lease is not extended after this time. */
  readonly timeoutMillis: number;
  /** The task's handler has not started. */
  readonly isUndelivered: boolean;
}

const MAX_RECEIPT_BYTES = 208;
const SLOT_BYTES = 48 + MAX_RECEIPT_BYTES;

// Byte offsets within a slot. The extension fields are written by the lease thread, and the others by the worker's.
const VERSION = 0;
const EXTENSION_VERSION = 4;
const RECEIPT_LENGTH = 8;
const IS_UNDELIVERED = 12;
const LEASE_MILLIS = 16;
const DEADLINE = 24;
const TIMEOUT = 32;
const EXTENSION_DEADLINE = 40;
const RECEIPT = 48;

/**
 * A worker's leases, in memory that it shares with the lease thread, so that recording one needs no message. Each slot
 * is a seqlock: its version is odd during a write, and 0 if the slot and all later ones have never been used.
 */
export class LeaseTable {
  private readonly bytes: Buffer;
  private readonly integers: Int32Array;
  private readonly times: Float64Array;
  private readonly freeOffsets: number[] = [];
  private unusedOffset = 0;

  constructor(readonly memory: SharedArrayBuffer) {
    this.bytes = Buffer.from(memory);
    this.integers = new Int32Array(memory);
    this.times = new Float64Array(memory);
  }

  static create(slotCount: number): LeaseTable {
    return new LeaseTable(new SharedArrayBuffer(slotCount * SLOT_BYTES));
  }

  /** Returns the byte offset of a free slot, if there is one. */
  allocateSlot(): number | undefined {
    if (this.freeOffsets.length > 0 || this.unusedOffset === this.bytes.length) return this.freeOffsets.pop();
    this.unusedOffset += SLOT_BYTES;
    return this.unusedOffset - SLOT_BYTES;
  }

  freeSlot(offset: number): void {
    this.times[(offset + TIMEOUT) >> 3] = -Infinity;
    this.freeOffsets.push(offset);
  }

  writeLease(offset: number, lease: Lease): void {
    Atomics.add(this.integers, (offset + VERSION) >> 2, 1);
    const length = this.bytes.write(lease.receipt, offset + RECEIPT, MAX_RECEIPT_BYTES, "latin1");
    this.integers[(offset + RECEIPT_LENGTH) >> 2] = length;
    this.integers[(offset + IS_UNDELIVERED) >> 2] = lease.isUndelivered ? 1 : 0;
    this.times[(offset + LEASE_MILLIS) >> 3] = lease.leaseMillis;
    this.times[(offset + DEADLINE) >> 3] = lease.deadlineMillis;
    this.times[(offset + TIMEOUT) >> 3] = lease.timeoutMillis;
    Atomics.add(this.integers, (offset + VERSION) >> 2, 1);
  }

  /** Returns the lease's deadline, which the lease thread may have extended. */
  getDeadlineMillis(offset: number): number {
    const isExtended = Atomics.load(this.integers, (offset + EXTENSION_VERSION) >> 2) === this.getVersion(offset);
    return this.times[(offset + (isExtended ? EXTENSION_DEADLINE : DEADLINE)) >> 3];
  }

  /** For the lease thread: lists the leases in their last third. The worker's thread extends them at their half. */
  *listOverdueLeases(
    nowMillis: number,
  ): Generator<{ offset: number; version: number; receipt: string; isUndelivered: boolean }> {
    for (let offset = 0; offset < this.bytes.length; offset += SLOT_BYTES) {
      const version = this.getVersion(offset);
      if (version === 0) return;
      const dueMillis = this.getDeadlineMillis(offset) - this.times[(offset + LEASE_MILLIS) >> 3] / 3;
      if (nowMillis < dueMillis || nowMillis >= this.times[(offset + TIMEOUT) >> 3]) continue;
      const start = offset + RECEIPT;
      const receipt = this.bytes.toString("latin1", start, start + this.integers[(offset + RECEIPT_LENGTH) >> 2]);
      const isUndelivered = this.integers[(offset + IS_UNDELIVERED) >> 2] === 1;
      if (version % 2 === 0 && version === this.getVersion(offset)) yield { offset, version, receipt, isUndelivered };
    }
  }

  /** For the lease thread. The extension has no effect if the slot has been written since `version`. */
  recordExtension(offset: number, version: number, deadlineMillis: number): void {
    if (version !== this.getVersion(offset)) return;
    this.times[(offset + EXTENSION_DEADLINE) >> 3] = deadlineMillis;
    Atomics.store(this.integers, (offset + EXTENSION_VERSION) >> 2, version);
  }

  private getVersion(offset: number): number {
    return Atomics.load(this.integers, (offset + VERSION) >> 2);
  }
}
