import { FenceqAdmin } from "./admin.js";
import { convertArguments } from "./errors.js";
import { createLinkOpener, loadCredentials, type Credentials, type LinkOpener } from "./grpc-link.js";
import { watchLeases } from "./lease-thread.js";
import { resolveClientOptions, resolveWorkerOptions } from "./options.js";
import type { ClientOptions, ClientSettings, WorkerOptions } from "./options.js";
import { Producer } from "./producer.js";
import type { DeepPartial, EnqueueTaskResponse, Operation, Queue, QueueSettings } from "./protocol.js";
import type { Request, Response, SendSignalResponse, TaskStatus } from "./protocol.js";
import type { TaskHandler } from "./task.js";
import { copyPayload, measureText, toKeyText, toQueueName, type TaskRequest } from "./task-request.js";
import { Worker } from "./worker.js";
import { WorkerSession } from "./worker-session.js";

/**
 * Enqueues tasks, administers queues and starts workers; one client per process is enough. It connects at the first call,
 * sends enqueues to their owners, and fails over between the brokers. A call is retried until it has a definite result
 * or reaches the call timeout, and then rejects with a FenceqError.
 */
export class FenceqClient {
  /** Changes queues, and inspects and repairs tasks. */
  readonly admin: FenceqAdmin = new FenceqAdmin(this);
  readonly #credentials: Credentials;
  readonly #settings: ClientSettings;
  readonly #openLink: LinkOpener;
  readonly #producer: Producer;
  readonly #workers = new Set<Worker>();
  #closing?: Promise<void>;

  private constructor(options: ClientOptions) {
    this.#settings = resolveClientOptions(options);
    this.#credentials = loadCredentials(options);
    this.#openLink = createLinkOpener(this.#credentials, this.#settings.warn);
    this.#producer = new Producer(this.#settings, this.#openLink);
  }

  /** A string lists brokers as host:port, separated by commas. */
  static connect(options: string | ClientOptions): FenceqClient {
    if (typeof options !== "string") return new FenceqClient(options);
    return new FenceqClient({ addresses: options.split(",").map((address) => address.trim()) });
  }

  /**
   * Resolves after the commit. Tasks with one ordering key and ordering group are committed in call order. If one
   * fails, the later ones reject with OrderingKeySuspendedError until all earlier tasks, the rejected ones included,
   * are committed or `resumeOrderingKey` is called.
   */
  enqueueTask(queue: string, task: TaskRequest): Promise<EnqueueTaskResponse> {
    return this.#producer.enqueueTask(queue, task);
  }

  /**
   * Like successive calls of `enqueueTask`, except that the tasks with one ordering key, at most 1,000 and 4 MiB, are
   * committed atomically: if one is refused, all are. Waits for every result, and rejects with the first failure.
   */
  async enqueueTasks(queue: string, tasks: readonly TaskRequest[]): Promise<EnqueueTaskResponse[]> {
    const results = this.#producer.enqueueTasks(queue, tasks);
    await Promise.allSettled(results);
    return Promise.all(results);
  }

  /**
   * Accepts enqueues for `orderingKey` again after one to `queue` has failed. If its outcome was unknown, the failed
   * task can still be committed, after later ones.
   */
  resumeOrderingKey(queue: string, orderingKey: string): void {
    const key = toKeyText(orderingKey);
    if (key !== undefined) this.#producer.sequencer.suspensions.resumeKey(toQueueName(queue), key);
  }

  resumeAllOrderingKeys(): void {
    this.#producer.sequencer.suspensions.resumeAllKeys();
  }

  /** Creates a queue, or confirms an identical one. */
  createQueue(queue: string, orderingGroup: string, settings?: QueueSettings): Promise<Queue> {
    return this.call("createQueue", { queue, orderingGroup, settings });
  }

  getQueue(queue: string): Promise<Queue> {
    return this.call("getQueue", { queue });
  }

  /** `orderingKey` is needed to find a keyed task in a queue with several partitions. */
  getTask(queue: string, taskKey: string, orderingKey?: string): Promise<TaskStatus> {
    return this.call("getTask", { queue, taskKey, orderingKey });
  }

  /**
   * Like `getTask`, but first waits until the task is completed, cancelled or dead-lettered, or until `waitMillis`, at
   * most 60,000, have passed. The status has the task's result if the token has the action read-payload.
   */
  waitForTask(
    queue: string,
    taskKey: string,
    orderingKey: string | undefined,
    waitMillis: number,
  ): Promise<TaskStatus> {
    return this.call("getTask", { queue, taskKey, orderingKey, waitMillis });
  }

  /**
   * Gives a task the signal `name`, which it keeps until a step awaits it. Resolves after the commit. A repeat with the
   * same payload is a duplicate. See `getTask` for `orderingKey`.
   */
  async sendSignal(
    queue: string,
    taskKey: string,
    orderingKey: string | undefined,
    name: string,
    payload: Uint8Array | string,
  ): Promise<SendSignalResponse> {
    return this.call("sendSignal", {
      queue,
      taskKey,
      orderingKey,
      name,
      payload: convertArguments(() => copyPayload(payload)),
    });
  }

  /** Runs any operation of the API, with retries. An enqueue made this way is not ordered with other calls. */
  async call<Name extends Operation>(
    operation: Name,
    request: DeepPartial<NonNullable<Request[Name]>> & object,
  ): Promise<NonNullable<Response[Name]>> {
    return (await this.#producer.call(operation, request))[operation] as NonNullable<Response[Name]>;
  }

  /** `queues` are names, or prefixes ending in "*". */
  startWorker(queues: string | readonly string[], options: WorkerOptions, handler: TaskHandler): Worker {
    if (this.#closing) throw new Error("the client is closed");
    if (typeof handler !== "function") throw new TypeError("handler must be a function");
    const queueList = [queues].flat();
    if (queueList.length === 0) throw new RangeError("queues must not be empty");
    const settings = resolveWorkerOptions(options);
    for (const queue of queueList) measureText("a queue", queue);
    measureText("workerId", settings.workerId);
    let stopWatchingLeases: () => void;
    const worker = new Worker((listener) => {
      const session = new WorkerSession(this.#settings, this.#openLink, queueList, settings, handler, listener);
      stopWatchingLeases = watchLeases(session.leaseTable, this.#credentials, this.#settings);
      return session;
    });
    this.#workers.add(worker);
    const removeWorker = () => {
      stopWatchingLeases();
      this.#workers.delete(worker);
    };
    worker.whenTerminated().then(removeWorker, removeWorker);
    return worker;
  }

  /** Shuts down this client's workers, then waits for the result of every call. */
  close(): Promise<void> {
    this.#closing ??= Promise.all([...this.#workers].map((worker) => worker.shutdown())).then(() =>
      this.#producer.shutdown(),
    );
    return this.#closing;
  }
}
