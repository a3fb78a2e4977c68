"""Runs the commands of the shared SDK scenarios (SdkScenarios.java), which arrive as lines of JSON.

The argument "asyncio" selects AsyncClient, and "threads" Client.
"""

import asyncio
import inspect
import json
import logging
import sys
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from datetime import UTC, datetime, timedelta
from typing import Any

import fenceq

Command = dict[str, Any]


class UnreadableError(Exception):
    def __str__(self) -> str:
        raise UnreadableError


FAILURES: dict[str, Callable[[], Exception]] = {
    "throw": lambda: RuntimeError("declined"),
    "retryAfter": lambda: fenceq.TaskFailedError("declined", retry_delay=timedelta(hours=1)),
    "permanent": lambda: fenceq.TaskFailedError("declined", permanent=True),
    "release": fenceq.TaskReleasedError,
    "releaseWithDelay": lambda: fenceq.TaskReleasedError(timedelta(hours=1)),
}

output_lock = threading.Lock()


def emit_event(event: dict[str, object]) -> None:
    with output_lock:
        print(json.dumps(event), flush=True)


def parse_request(fields: Command) -> fenceq.TaskRequest:
    return fenceq.TaskRequest(
        fields["taskKey"],
        fields["payload"],
        ordering_key=fields["orderingKey"],
        trace_context=fields["traceContext"],
        schedule_at=datetime.fromtimestamp(fields["scheduleAt"] / 1000, UTC) if "scheduleAt" in fields else None,
    )


async def invoke(method: Callable[..., Any], *arguments: object, **options: object) -> Any:
    """Calls a method of either client."""
    if isinstance(getattr(method, "__self__", None), fenceq.Client | fenceq.Worker):
        return await asyncio.to_thread(method, *arguments, **options)
    result = method(*arguments, **options)
    return await result if inspect.isawaitable(result) else result


class Driver:
    client: fenceq.Client | fenceq.AsyncClient
    worker: fenceq.Worker | fenceq.AsyncWorker
    latest_task: fenceq.Task

    def __init__(self) -> None:
        self.outcomes_by_task_key: dict[str, Future[str]] = {}
        self.is_closing = False

    def start_task(self, task: fenceq.Task) -> tuple[dict[str, object], Future[str]]:
        if task.payload in (b"throwUnreadable", b"rejectUnreadable"):
            raise UnreadableError
        self.latest_task = task
        outcome = self.outcomes_by_task_key[task.task_key] = Future()
        if self.is_closing:
            outcome.set_result("releaseWithDelay")
        event = {
            "taskKey": task.task_key,
            "attempt": task.attempt,
            "idempotencyKey": task.idempotency_key,
            "traceContext": task.trace_context,
            "taskId": str(task.task_id),
            "payload": task.payload.decode(),
        }
        if task.signal:
            event["signal"] = f"{task.signal.name} {task.signal.timed_out} {task.signal.payload.hex()}".lower()
        emit_event(event)
        return event, outcome

    def handle_on_thread(self, task: fenceq.Task) -> None:
        event, outcome = self.start_task(task)
        while not outcome.done():
            if task.cancellation.wait(0.005):
                emit_event({**event, "isCancelled": True})
                raise InterruptedError
        if outcome.result() in FAILURES:
            raise FAILURES[outcome.result()]()

    async def handle_on_loop(self, task: fenceq.Task) -> None:
        event, outcome = self.start_task(task)
        try:
            await asyncio.shield(asyncio.wrap_future(outcome))
        except asyncio.CancelledError:
            emit_event({**event, "isCancelled": True})
            raise
        if outcome.result() in FAILURES:
            raise FAILURES[outcome.result()]()

    async def run_command(self, command: Command) -> str:
        match command["type"]:
            case "connect":
                options = fenceq.ClientOptions(
                    call_timeout=timedelta(milliseconds=command["callTimeoutMillis"]),
                    preferred_address=command["addresses"][0],
                    tls_ca_file=command.get("tlsCaFile"),
                    token_file=command.get("tokenFile"),
                )
                client_type = fenceq.AsyncClient if sys.argv[1] == "asyncio" else fenceq.Client
                self.client = client_type(command["addresses"], options)
            case "enqueueTask":
                result: Awaitable[fenceq.EnqueueResult]
                if isinstance(self.client, fenceq.Client):
                    result = asyncio.wrap_future(self.client.submit_task(command["queue"], parse_request(command)))
                else:
                    result = self.client.enqueue_task(command["queue"], parse_request(command))
                return "DUPLICATE" if (await result).duplicate else "OK"
            case "enqueueTasks":
                await invoke(self.client.enqueue_tasks, command["queue"], map(parse_request, command["tasks"]))
            case "resumeOrderingKey":
                await invoke(self.client.resume_ordering_key, command["queue"], command["orderingKey"])
            case "startWorker":
                worker_options = fenceq.WorkerOptions(
                    concurrency=command["concurrency"],
                    lease_duration=timedelta(milliseconds=command["leaseMillis"]),
                    attempt_timeout=timedelta(milliseconds=command["attemptTimeoutMillis"]),
                )
                handler = self.handle_on_thread if isinstance(self.client, fenceq.Client) else self.handle_on_loop
                self.worker = await invoke(self.client.start_worker, command["queue"], handler, worker_options)
                await invoke(self.worker.wait_until_connected)
            case "continueTask":
                signal = None
                if "signal" in command:
                    signal = command["signal"], timedelta(milliseconds=command["timeoutMillis"])
                self.latest_task.continue_with(command["queue"], command["payload"], await_signal=signal)
            case "sendSignal":
                arguments = [command[name] for name in ("queue", "taskKey", "orderingKey", "signal")]
                response = await invoke(self.client.send_signal, *arguments, bytes.fromhex(command["hex"]))
                return "DUPLICATE" if response["duplicate"] else "OK"
            case "setResult":
                self.latest_task.set_result(bytes.fromhex(command["hex"]))
            case "waitForTask":
                arguments = [command[name] for name in ("queue", "taskKey", "orderingKey")]
                status = await invoke(self.client.get_task, *arguments, wait=timedelta(minutes=1))
                return f"{status['state']} {status['result'].hex()}"
            case "runTaskNow" | "rescheduleTask" as action:
                repair = {"action": "runNow"} if action == "runTaskNow" else {"action": "reschedule", "scheduleAt": 1}
                path = f"/v1/queues/{command['queue']}/tasks/{command['taskKey']}/repair"
                await invoke(self.client.call_api, "POST", path, repair)
            case "finishTask":
                if not (outcome := self.outcomes_by_task_key[command["taskKey"]]).done():
                    outcome.set_result(command["outcome"])
            case "shutdownWorker":
                await invoke(self.worker.shutdown)
            case unknown_type:
                raise ValueError(f"unknown command {unknown_type}")
        return "OK"

    async def answer_command(self, command: Command) -> None:
        try:
            result = await self.run_command(command)
        except fenceq.OrderingKeySuspendedError:
            result = "SUSPENDED"
        except fenceq.FenceqError as error:
            result = error.code
        except Exception as error:
            result = repr(error)
        emit_event({"id": command["id"], "result": result})

    async def run_commands(self) -> None:
        lines = asyncio.StreamReader(limit=64 << 20)
        await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
        async with asyncio.TaskGroup() as commands:
            async for line in lines:
                commands.create_task(self.answer_command(json.loads(line)))
            self.is_closing = True
            for outcome in list(self.outcomes_by_task_key.values()):
                if not outcome.done():
                    outcome.set_result("releaseWithDelay")
            await invoke(self.client.close)


if __name__ == "__main__":
    logging.basicConfig(level=logging.DEBUG)
    asyncio.run(Driver().run_commands())
