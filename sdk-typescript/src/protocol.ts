import type { DeepPartial, ErrorCode, Problem, Request, Response } from "./generated/fenceq/v1/fenceq.js";

export * from "./generated/fenceq/v1/fenceq.js";

/** The name of a request's field, which is also the name of its result's field. */
export type Operation = Exclude<keyof Request, "id" | "timeoutMillis" | "expectedQueueId" | "callOrder">;

export interface OperationCaller {
  call<Name extends Operation>(
    operation: Name,
    request: DeepPartial<NonNullable<Request[Name]>> & object,
  ): Promise<NonNullable<Response[Name]>>;
}

export function createProblem(code: ErrorCode, detail: string): Problem {
  return { code, detail, retryable: code === "OVERLOADED" || code === "UNAVAILABLE" || code === "OUTCOME_UNKNOWN" };
}

export function createProblemResponse(code: ErrorCode, detail: string): Response {
  return { id: 0, problem: createProblem(code, detail) };
}

/** Returns the argument of a query that can wait. It changes nothing, so a repeat can wait for the remaining time. */
export function findWaitingQuery(request: Request): { waitMillis?: number } | undefined {
  return request.listEvents ?? request.getTask;
}
