import asyncio
import copy
import uuid
from collections.abc import Iterable, Mapping, Sequence
from datetime import timedelta
from time import monotonic
from typing import Any, Self

from ._attempt import AsyncHandler
from ._errors import convert_to_millis
from ._options import ClientOptions, WorkerOptions
from ._producer import Producer
from ._request import EnqueueResult, TaskRequest, decode_bytes, encode_base64, encode_task, format_path
from ._retry import call_broker
from ._transport import JsonObject, Transport
from ._worker import AsyncWorker


class AsyncClient:
    """A client for one asyncio event loop. `addresses` is a list of HOST:PORT, or one string with commas."""

    def __init__(self, addresses: str | Sequence[str], options: ClientOptions | None = None) -> None:
        self._options = options or ClientOptions()
        self._transport = Transport(addresses, self._options)
        self._producer = Producer(self._transport, self._options)
        self._workers: set[AsyncWorker] = set()
        self._calls: set[asyncio.Task[JsonObject]] = set()
        self._closing: asyncio.Task[None] | None = None
        self._accepts_calls = True

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    def enqueue_task(self, queue: str, task: TaskRequest) -> asyncio.Future[EnqueueResult]:
        """Resolves after the commit. The call, not the await, fixes the task's position in its ordering key."""
        return self._get_producer().enqueue_task(encode_task(queue, task))

    def enqueue_tasks(self, queue: str, tasks: Iterable[TaskRequest]) -> asyncio.Future[list[EnqueueResult]]:
        """Resolves to all results, or the first failure. The tasks of one ordering key are committed atomically."""
        return self._get_producer().enqueue_tasks([encode_task(queue, task) for task in tasks])

    def resume_ordering_key(self, queue: str, ordering_key: str) -> None:
        """Ends a suspension. The calls that wait behind it fail, and failed tasks stay missing or commit later."""
        self._producer.resume_key(queue, ordering_key)

    def resume_all_ordering_keys(self) -> None:
        self._producer.resume_all_keys()

    async def create_queue(
        self, queue: str, ordering_group: str, settings: Mapping[str, Any] | None = None
    ) -> JsonObject:
        """Creates the queue, or confirms an identical one. `settings` has the names of the HTTP API."""
        fields = {"orderingGroup": ordering_group, "requestId": uuid.uuid4().hex, **(settings or {})}
        return await self._call_broker("PUT", format_path(queue), fields, is_idempotent=True)

    async def get_task(
        self, queue: str, task_key: str, ordering_key: str | None = None, *, wait: timedelta | None = None
    ) -> JsonObject:
        """Returns the task's status, whose "result" is bytes. It first waits up to `wait` for the task to finish."""
        path = format_path(queue, "tasks", task_key, orderingKey=ordering_key, waitMillis=convert_to_millis(wait))
        status = await self._call_broker("GET", path, None, is_idempotent=True)
        if "result" in status or "resultBase64" in status:
            status["result"] = decode_bytes(status, "result")
        return status

    async def send_signal(
        self, queue: str, task_key: str, ordering_key: str | None, name: str, payload: bytes | str
    ) -> JsonObject:
        """Gives an unfinished task the signal `name`. Repeating the call is safe."""
        fields = {"orderingKey": ordering_key, "payloadBase64": encode_base64(payload)}
        path = format_path(queue, "tasks", task_key, "signals", name)
        return await self._call_broker("POST", path, fields, is_idempotent=True)

    async def call_api(self, method: str, path: str, fields: JsonObject | None = None) -> JsonObject:
        """Makes any request of the HTTP API, with retries. Only a GET is repeated after an unknown outcome."""
        if not path.startswith("/"):
            raise ValueError(f"path must start with '/', but is {path!r}")
        return await self._call_broker(method, path, fields, is_idempotent=method == "GET")

    def start_worker(
        self, queues: str | Sequence[str], handler: AsyncHandler, options: WorkerOptions | None = None
    ) -> AsyncWorker:
        """A normal return of `handler` completes its task. A name in `queues` can be a prefix that ends in `*`."""
        if self._closing:
            raise RuntimeError("the client is closed")
        worker = AsyncWorker(self._transport, queues, handler, options or WorkerOptions())
        self._workers.add(worker)
        worker._termination.add_done_callback(lambda _: self._workers.remove(worker))
        return worker

    async def close(self) -> None:
        """Shuts down the workers, and waits for the result of every call."""
        self._closing = self._closing or asyncio.create_task(self._close_in_order())
        await asyncio.shield(self._closing)

    async def _close_in_order(self) -> None:
        await asyncio.gather(*(worker.shutdown() for worker in self._workers), return_exceptions=True)
        self._accepts_calls = False  # Until here, handlers may make calls.
        await asyncio.gather(self._producer.close(), *self._calls, return_exceptions=True)
        await self._transport.close()

    def _require_open(self) -> None:
        if not self._accepts_calls:
            raise RuntimeError("the client is closed")

    def _get_producer(self) -> Producer:
        self._require_open()
        return self._producer

    async def _call_broker(
        self, method: str, path: str, fields: JsonObject | None, *, is_idempotent: bool
    ) -> JsonObject:
        self._require_open()
        deadline = monotonic() + self._options.call_timeout.total_seconds()
        fields = copy.deepcopy(fields)  # Each try encodes them.
        call = asyncio.create_task(
            call_broker(self._transport, deadline, method, path, fields, is_idempotent=is_idempotent)
        )
        self._calls.add(call)
        call.add_done_callback(self._calls.remove)
        return await call
