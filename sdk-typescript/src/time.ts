/** A monotonic clock. */
export function getTimeMillis(): number {
  return Math.floor(performance.now());
}

/** The timer does not keep the process alive; an open connection does. */
export function schedule(delayMillis: number, action: () => void): NodeJS.Timeout {
  return setTimeout(action, delayMillis).unref();
}
