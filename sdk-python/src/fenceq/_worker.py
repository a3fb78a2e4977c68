import asyncio
import contextlib
import uuid
from collections.abc import Sequence
from time import monotonic

from ._attempt import AsyncHandler, Attempt
from ._errors import FenceqError, convert_to_millis
from ._options import WorkerOptions
from ._retry import compute_backoff_seconds
from ._task_limit import TaskLimit
from ._transport import JsonObject, Transport, encode_json, logger

# Short, because the wait counts against the lease, and a stopping worker awaits the end of its poll.
_POLL_WAIT_MILLIS = 1000
_MAX_POLL_TASKS = 1000
_LIMIT_CHECK_SECONDS = 0.1
# The iterations of the event loop between the creation of an attempt and the call of its handler
_HANDLER_START_ITERATIONS = 2


class AsyncWorker:
    """Polls for as many tasks as it has free slots, and runs a handler for each."""

    def __init__(
        self, transport: Transport, queues: str | Sequence[str], handler: AsyncHandler, options: WorkerOptions
    ) -> None:
        self._transport = transport
        self._handler = handler
        self._options = options
        self._poll_fields = {
            "queues": [queues] if isinstance(queues, str) else list(queues),
            "leaseMillis": convert_to_millis(options.lease_duration),
            "workerId": options.worker_id,
        }
        self._attempts: set[asyncio.Task[None]] = set()
        self._slot_freed = asyncio.Event()
        self._stopping = asyncio.Event()
        self._connected: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._termination = asyncio.create_task(self._run_until_stopped())

    def stop(self) -> None:
        """Begins the shutdown: takes no more tasks, releases those that have not started, and awaits the others."""
        self._stopping.set()
        self._slot_freed.set()

    async def wait_until_connected(self) -> None:
        """Returns once a broker has answered a poll, or else ends like `wait_until_terminated`."""
        await asyncio.wait([self._connected, self._termination], return_when=asyncio.FIRST_COMPLETED)
        if not self._connected.done():
            await self.wait_until_terminated()

    async def wait_until_terminated(self) -> None:
        """Raises FenceqError if a broker has refused the worker, for example for its token."""
        await asyncio.shield(self._termination)

    async def shutdown(self) -> None:
        self.stop()
        await self.wait_until_terminated()

    async def _run_until_stopped(self) -> None:
        polls = asyncio.create_task(self._poll_until_stopped())
        polls.add_done_callback(lambda _: self.stop())
        try:
            await self._stopping.wait()
            async with asyncio.timeout(self._options.shutdown_timeout.total_seconds()):
                await asyncio.wait([polls])
                if self._attempts:
                    await asyncio.wait(self._attempts)
        except TimeoutError:
            logger.warning("Abandoning %d tasks at the shutdown timeout", len(self._attempts))
        finally:
            for task in [polls, *self._attempts]:
                task.cancel()
            await asyncio.wait([polls, *self._attempts])
        if not polls.cancelled():
            polls.result()

    async def _poll_until_stopped(self) -> None:
        failure_count = 0
        is_authenticated = False
        task_limit = TaskLimit(self._options.concurrency)
        while not self._stopping.is_set():
            max_tasks = min(task_limit.count_free_slots(len(self._attempts)), _MAX_POLL_TASKS)
            if max_tasks == 0:
                self._slot_freed.clear()
                is_at_concurrency = len(self._attempts) >= self._options.concurrency
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._slot_freed.wait(), None if is_at_concurrency else _LIMIT_CHECK_SECONDS)
                continue
            poll_time = monotonic()
            try:
                response = await self._poll_tasks(max_tasks)
            except FenceqError as error:
                if error.code == "UNAUTHENTICATED" and is_authenticated:
                    is_authenticated = False  # Any change of the token's scope ends a waiting poll in this way.
                elif not error.is_retryable:
                    logger.error("The worker stops, because its poll was refused: %s", error)
                    raise
                if failure_count == 0:
                    logger.warning("Polling failed, and is repeated: %s", error)
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._stopping.wait(), compute_backoff_seconds(failure_count))
                failure_count += 1
                continue
            failure_count, is_authenticated = 0, True
            if not self._connected.done():
                self._connected.set_result(None)
            for fields in response["tasks"]:
                attempt = Attempt(self._transport, self._options, fields, poll_time)
                attempt_task = asyncio.create_task(attempt.run(self._handler, self._stopping.is_set))
                self._attempts.add(attempt_task)
                attempt_task.add_done_callback(self._free_slot)
            task_limit.record_poll(is_full=len(response["tasks"]) == max_tasks)
            for _ in range(_HANDLER_START_ITERATIONS):
                await asyncio.sleep(0)

    async def _poll_tasks(self, max_tasks: int) -> JsonObject:
        wait_millis = _POLL_WAIT_MILLIS if self._connected.done() else 0
        fields = {"maxTasks": max_tasks, "waitMillis": wait_millis, "requestId": uuid.uuid4().hex}
        request = "POST", "/v1/leases", encode_json(self._poll_fields | fields), wait_millis / 1000
        broker = self._transport.broker
        try:
            return await self._transport.send_request(broker, *request)
        except FenceqError as error:
            if not error.is_outcome_unknown:
                raise
        # Only the same broker can return the leases of a lost response.
        return await self._transport.send_request(
            self._transport.broker if broker.has_failed_probe else broker, *request
        )

    def _free_slot(self, attempt_task: asyncio.Task[None]) -> None:
        self._attempts.remove(attempt_task)
        self._slot_freed.set()
