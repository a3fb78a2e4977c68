"""The blocking API. It runs an AsyncClient on a thread of its own, so that busy handlers keep their leases."""

import asyncio
import contextlib
import inspect
import os
import threading
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from concurrent.futures import Future
from datetime import timedelta
from typing import Any, Self, TypeVar

from ._async_client import AsyncClient
from ._handler_threads import HandlerThreads
from ._options import ClientOptions, WorkerOptions
from ._request import EnqueueResult, TaskRequest, encode_task
from ._task import Task
from ._transport import JsonObject
from ._worker import AsyncWorker

_Result = TypeVar("_Result")


class _LoopThread:
    def __init__(self) -> None:
        self._process_id = os.getpid()
        self._loop = asyncio.new_event_loop()
        self._stopping = asyncio.Event()
        self._lock = threading.Lock()
        self._is_stopped = False
        self._submissions: list[Callable[[], None]] = []
        self._thread = threading.Thread(target=self._run_loop, name="fenceq-client", daemon=True)
        self._thread.start()

    def submit_call(self, start: Callable[[], Awaitable[_Result]]) -> Future[_Result]:
        """Calls `start` on the loop, in the order of the submissions."""
        if os.getpid() != self._process_id:
            raise RuntimeError("the client was created before a fork; create one in each process")
        future: Future[_Result] = Future()
        future.set_running_or_notify_cancel()

        def copy_outcome(source: asyncio.Future[_Result]) -> None:
            error = RuntimeError("the client is closed") if source.cancelled() else source.exception()
            future.set_result(source.result()) if error is None else future.set_exception(error)

        def start_on_loop() -> None:
            try:
                asyncio.ensure_future(start()).add_done_callback(copy_outcome)
            except Exception as error:
                future.set_exception(error)

        with self._lock:
            if self._is_stopped:
                raise RuntimeError("the client is closed")
            self._submissions.append(start_on_loop)
            if len(self._submissions) == 1:  # A wake-up of the loop costs a system call and a switch of threads.
                self._loop.call_soon_threadsafe(self._start_submissions)
        return future

    def run_call(self, start: Callable[[], Awaitable[_Result]]) -> _Result:
        if threading.current_thread() is self._thread:
            raise RuntimeError("a blocking call in the callback of a future would never return")
        return self.submit_call(start).result()

    def call_function(self, function: Callable[[], _Result]) -> _Result:
        async def call() -> _Result:
            return function()

        if threading.current_thread() is not self._thread:
            return self.run_call(call)
        self._start_submissions()  # A resume in the callback of a future must find the calls that preceded it.
        return function()

    def post_function(self, function: Callable[[], object]) -> None:
        with contextlib.suppress(RuntimeError):  # The loop is closed.
            self._loop.call_soon_threadsafe(function)

    def stop(self, close: Callable[[], Awaitable[None]]) -> None:
        try:
            self.run_call(close)
        except RuntimeError:
            if not self._is_stopped:
                raise
        with self._lock:
            self._is_stopped = True
        self.post_function(self._stopping.set)
        self._thread.join()

    def _start_submissions(self) -> None:
        with self._lock:
            submissions, self._submissions = self._submissions, []
        for start in submissions:
            start()

    def _run_loop(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._stopping.wait())


class Worker:
    """Runs each handler on a thread."""

    def __init__(self, loop_thread: _LoopThread, worker: AsyncWorker) -> None:
        self._loop_thread = loop_thread
        self._worker = worker
        self._termination = loop_thread.submit_call(worker.wait_until_terminated)

    def stop(self) -> None:
        """Begins the shutdown, and returns at once. A signal handler or a task's handler may call it."""
        self._loop_thread.post_function(self._worker.stop)

    def wait_until_connected(self) -> None:
        """Returns once a broker has answered a poll, or else ends like `wait_until_terminated`."""
        self._loop_thread.run_call(self._worker.wait_until_connected)

    def wait_until_terminated(self) -> None:
        """Raises FenceqError if a broker has refused the worker, for example for its token."""
        self._termination.result()

    def shutdown(self) -> None:
        """Takes no more tasks, releases those that have not started, and waits for the others."""
        self.stop()
        self.wait_until_terminated()


class Client:
    """A thread-safe client with blocking calls. Its methods are described at AsyncClient."""

    def __init__(self, addresses: str | Sequence[str], options: ClientOptions | None = None) -> None:
        self._client = AsyncClient(addresses, options)
        self._loop_thread = _LoopThread()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def enqueue_task(self, queue: str, task: TaskRequest) -> EnqueueResult:
        return self._loop_thread.run_call(self._prepare_enqueue(queue, task))

    def submit_task(self, queue: str, task: TaskRequest) -> Future[EnqueueResult]:
        """Like `enqueue_task`, but returns at once. The future's callbacks run on the client's thread."""
        return self._loop_thread.submit_call(self._prepare_enqueue(queue, task))

    def enqueue_tasks(self, queue: str, tasks: Iterable[TaskRequest]) -> list[EnqueueResult]:
        encoded_tasks = [encode_task(queue, task) for task in tasks]
        return self._loop_thread.run_call(lambda: self._client._get_producer().enqueue_tasks(encoded_tasks))

    def resume_ordering_key(self, queue: str, ordering_key: str) -> None:
        self._loop_thread.call_function(lambda: self._client.resume_ordering_key(queue, ordering_key))

    def resume_all_ordering_keys(self) -> None:
        self._loop_thread.call_function(self._client.resume_all_ordering_keys)

    def create_queue(self, queue: str, ordering_group: str, settings: Mapping[str, Any] | None = None) -> JsonObject:
        return self._loop_thread.run_call(lambda: self._client.create_queue(queue, ordering_group, settings))

    def get_task(
        self, queue: str, task_key: str, ordering_key: str | None = None, *, wait: timedelta | None = None
    ) -> JsonObject:
        return self._loop_thread.run_call(lambda: self._client.get_task(queue, task_key, ordering_key, wait=wait))

    def send_signal(
        self, queue: str, task_key: str, ordering_key: str | None, name: str, payload: bytes | str
    ) -> JsonObject:
        return self._loop_thread.run_call(
            lambda: self._client.send_signal(queue, task_key, ordering_key, name, payload)
        )

    def call_api(self, method: str, path: str, fields: JsonObject | None = None) -> JsonObject:
        return self._loop_thread.run_call(lambda: self._client.call_api(method, path, fields))

    def start_worker(
        self, queues: str | Sequence[str], handler: Callable[[Task], object], options: WorkerOptions | None = None
    ) -> Worker:
        if inspect.iscoroutinefunction(handler):
            raise TypeError("handler is a coroutine function, which needs an AsyncClient")
        worker_options = options or WorkerOptions()
        threads = HandlerThreads(handler, worker_options.concurrency)

        def start_on_loop() -> Worker:
            async_worker = self._client.start_worker(queues, threads.run_handler, worker_options)
            async_worker._termination.add_done_callback(lambda _: threads.close())
            worker = Worker(self._loop_thread, async_worker)
            threads.stop_worker = worker.stop
            return worker

        try:
            return self._loop_thread.call_function(start_on_loop)
        except Exception:
            threads.close()
            raise

    def close(self) -> None:
        self._loop_thread.stop(self._client.close)

    def _prepare_enqueue(self, queue: str, task: TaskRequest) -> Callable[[], Awaitable[EnqueueResult]]:
        encoded_task = encode_task(queue, task)
        return lambda: self._client._get_producer().enqueue_task(encoded_task)
