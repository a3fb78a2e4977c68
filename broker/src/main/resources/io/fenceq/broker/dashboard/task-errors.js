// The last error of a task, as the broker's `errorContains` matches it.

export function findLastError(task) {
  const event = task.history.findLast(({ type }) => ["failed", "expired", "continued"].includes(type));
  if (event?.type === "expired") return "The lease expired.";
  return event?.type === "failed" ? event.detail : "";
}
