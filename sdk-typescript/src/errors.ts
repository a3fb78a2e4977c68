import { createProblem, type ErrorCode, type Problem } from "./protocol.js";

/** The final failure of a call, after any retries. */
export class FenceqError extends Error {
  override readonly name: string = "FenceqError";
  readonly code: ErrorCode;
  /** Whether the same call can succeed later. */
  readonly isRetryable: boolean;
  /** Whether the call was, or may still be, applied. If false, it certainly was not. */
  readonly isOutcomeUnknown: boolean;

  constructor(problem: Problem) {
    super(`${problem.code}: ${problem.detail}`);
    this.code = problem.code;
    this.isRetryable = problem.retryable;
    this.isOutcomeUnknown = problem.code === "OUTCOME_UNKNOWN";
  }
}

/** Reports `problem`, or an unknown outcome if an earlier try `mayBeApplied`. */
export function createCallError(problem: Problem, mayBeApplied: boolean): FenceqError {
  if (!mayBeApplied || problem.code === "OUTCOME_UNKNOWN") return new FenceqError(problem);
  const detail = `an earlier try may have been applied; the last failed with ${problem.code}: ${problem.detail}`;
  return new FenceqError(createProblem("OUTCOME_UNKNOWN", detail));
}

export function createArgumentProblem(error: unknown): Problem {
  return createProblem("INVALID_ARGUMENT", describeError(error).message);
}

/** Returns the result of `convert`, which reads a call's arguments. Whatever it throws becomes INVALID_ARGUMENT. */
export function convertArguments<Result>(convert: () => Result): Result {
  try {
    return convert();
  } catch (error) {
    throw new FenceqError(createArgumentProblem(error));
  }
}

/**
 * An earlier enqueue with this ordering key failed. Repeat the failed and the rejected calls in their order, or call
 * `resumeOrderingKey`.
 */
export class OrderingKeySuspendedError extends FenceqError {
  override readonly name = "OrderingKeySuspendedError";

  constructor(detail: string, mayBeApplied: boolean) {
    super({ code: mayBeApplied ? "OUTCOME_UNKNOWN" : "UNAVAILABLE", retryable: false, detail });
  }
}

/** Thrown by a handler to choose what happens to its task. */
export class TaskFailedError extends Error {
  override readonly name = "TaskFailedError";

  private constructor(
    message: string,
    readonly isPermanent: boolean,
    readonly retryDelayMillis?: number,
  ) {
    super(message);
  }

  /** The task blocks its ordering key until an operator acts. */
  static permanent(message: string): TaskFailedError {
    return new TaskFailedError(message, true);
  }

  /** The task is retried after `delayMillis`, at most 365 days, instead of the queue's backoff. */
  static retryAfter(message: string, delayMillis: number): TaskFailedError {
    return new TaskFailedError(message, false, checkDelay(delayMillis));
  }
}

/** Thrown by a handler to end its attempt without a failure: it does not count toward the queue's maxAttempts. */
export class TaskReleasedError extends Error {
  override readonly name = "TaskReleasedError";

  private constructor(readonly delayMillis: number) {
    super(`the task is released with delayMillis=${delayMillis}`);
  }

  /** The next attempt starts after `delayMillis`, at most 365 days. The task holds its ordering key meanwhile. */
  static withDelay(delayMillis: number): TaskReleasedError {
    return new TaskReleasedError(checkDelay(delayMillis));
  }
}

/** Describes any thrown value, even one whose getters or proxy traps throw. */
export function describeError(error: unknown): { type: string; message: string } {
  let type: string = typeof error;
  try {
    if (!(error instanceof Error)) return { type, message: typeof error === "string" ? error : "not an Error" };
    const properties: { name: unknown; message: unknown } = error;
    type = String(properties.name);
    return { type, message: String(properties.message) };
  } catch {
    return { type, message: "the message is unreadable" };
  }
}

export function checkDelay(delayMillis: number): number {
  return checkRange("delayMillis", Math.ceil(delayMillis), 0, 365 * 86_400_000);
}

export function checkRange(name: string, value: number, min: number, max: number): number {
  if (Number.isInteger(value) && value >= min && value <= max) return value;
  throw new RangeError(`${name} must be an integer between ${min} and ${max}: ${value}`);
}
