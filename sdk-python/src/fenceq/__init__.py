"""Producer and worker for the fenceq task queue. Use Client with threads, and AsyncClient with asyncio."""

from ._async_client import AsyncClient
from ._client import Client, Worker
from ._errors import FenceqError, OrderingKeySuspendedError, TaskFailedError, TaskReleasedError
from ._options import ClientOptions, WorkerOptions
from ._request import EnqueueResult, TaskRequest
from ._task import Signal, Task
from ._worker import AsyncWorker

__all__ = [
    "AsyncClient",
    "AsyncWorker",
    "Client",
    "ClientOptions",
    "EnqueueResult",
    "FenceqError",
    "OrderingKeySuspendedError",
    "Signal",
    "Task",
    "TaskFailedError",
    "TaskReleasedError",
    "TaskRequest",
    "Worker",
    "WorkerOptions",
]
