"""The threads of a blocking worker.

A ThreadPoolExecutor refuses calls once the main thread has returned, and can fail to start a thread for any call. Here,
all threads start with the worker, so that no task can fail for a reason other than its handler.
"""

import asyncio
import atexit
import contextlib
import inspect
import threading
import weakref
from collections.abc import Callable
from queue import SimpleQueue

from ._task import Task


class HandlerThreads:
    """Do not create it on the event loop, which the start of many threads would block."""

    def __init__(self, handler: Callable[[Task], object], thread_count: int) -> None:
        self._handler = handler
        self._calls: SimpleQueue[tuple[Task, asyncio.Future[Exception | None]] | None] = SimpleQueue()
        self._threads: list[threading.Thread] = []
        self.stop_worker: Callable[[], None] = self.close
        """The interpreter's exit calls it, and then waits for the threads. It must lead to `close`."""
        _instances.add(self)
        try:
            for index in range(thread_count):
                thread = threading.Thread(target=self._run_calls, name=f"fenceq-handler_{index}", daemon=True)
                thread.start()
                self._threads.append(thread)
        except RuntimeError:
            self.close()
            raise

    async def run_handler(self, task: Task) -> None:
        future: asyncio.Future[Exception | None] = asyncio.get_running_loop().create_future()
        self._calls.put((task, future))
        try:
            error = await asyncio.shield(future)
        except asyncio.CancelledError:
            error = await asyncio.shield(future)  # A thread cannot be interrupted, so it keeps its slot until it ends.
        if error is not None:
            raise error

    def close(self) -> None:
        """Ends each thread after its current handler."""
        for _ in self._threads:
            self._calls.put(None)

    def _run_calls(self) -> None:
        while call := self._calls.get():
            self._run_call(*call)
            del call  # An idle thread must not keep a payload.

    def _run_call(self, task: Task, future: asyncio.Future[Exception | None]) -> None:
        error = _call_handler(self._handler, task)
        with contextlib.suppress(RuntimeError):  # The loop is closed.
            future.get_loop().call_soon_threadsafe(future.set_result, error)


def _call_handler(handler: Callable[[Task], object], task: Task) -> Exception | None:
    """Returns the handler's error, because a future cannot carry StopIteration, and SystemExit would end the loop."""
    try:
        result = handler(task)
    except Exception as error:
        return error
    except BaseException as error:
        return RuntimeError(f"the handler raised {type(error).__name__}")
    if inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
        return TypeError(f"the handler returned a {type(result).__name__}, so its work has not run")
    return None


_instances = weakref.WeakSet[HandlerThreads]()


@atexit.register
def _finish_handlers() -> None:
    instances = list(_instances)
    for instance in instances:
        instance.stop_worker()
    for instance in instances:
        for thread in instance._threads:
            thread.join()
