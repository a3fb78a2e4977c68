/** The W3C trace context headers. OpenTelemetry's propagators accept this object as their carrier. */
export interface TraceContext {
  traceparent?: string;
  tracestate?: string;
}

const TRACEPARENT_PATTERN =
  /^(?!ff|00.{54})[\da-f]{2}-(?!0{32})[\da-f]{32}-(?!0{16})[\da-f]{16}-[\da-f]{2}(-[!-~]{0,200})?$/;
const TRACESTATE_PATTERN = /^[\t -~]{1,512}$/;

/** Drops invalid values, as the standard demands: they often come from other programs, and must not fail a task. */
export function filterTraceContext({ traceparent = "", tracestate = "" }: TraceContext): Record<string, string> {
  if (!TRACEPARENT_PATTERN.test(traceparent)) return {};
  return tracestate && TRACESTATE_PATTERN.test(tracestate) ? { traceparent, tracestate } : { traceparent };
}
