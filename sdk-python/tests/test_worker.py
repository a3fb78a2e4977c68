"""Tests that a task's outcome depends only on its handler."""

import asyncio
import gc
import os
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import pytest
from conftest import StubBroker, StubHandler

from fenceq import AsyncClient, Client, FenceqError, Task, TaskFailedError, TaskReleasedError, WorkerOptions

WORKER_AFTER_MAIN_THREAD = """
import sys, threading, fenceq

def run_worker(client, worker):
    threading.main_thread().join()
    client.call_api("POST", "/v1/start", {})
    worker.wait_until_terminated()

client = fenceq.Client(sys.argv[1])
worker = client.start_worker("q", lambda task: worker.stop())
threading.Thread(target=run_worker, args=(client, worker)).start()
"""

EXIT_DURING_HANDLER = """
import sys, threading, time, fenceq

is_started = threading.Event()

def handle(task):
    is_started.set()
    threading.main_thread().join()
    time.sleep(0.1)

fenceq.Client(sys.argv[1]).start_worker("q", handle)
is_started.wait()
"""


def start_program(source: str, broker: StubBroker) -> subprocess.Popen[bytes]:
    environment = {**os.environ, "PYTHONPATH": str(Path(__file__).parents[1] / "src")}
    return subprocess.Popen([sys.executable, "-c", source, f"localhost:{broker.server_port}"], env=environment)


def test_worker_runs_handlers_after_the_main_thread_has_returned(broker: StubBroker) -> None:
    tasks, broker.ready_tasks = broker.ready_tasks, []
    with start_program(WORKER_AFTER_MAIN_THREAD, broker) as program:
        try:
            assert broker.outcomes.get(timeout=60) == {}
            broker.ready_tasks = tasks
            assert broker.outcomes.get(timeout=60) == {"receipt": "r"}
            assert program.wait(60) == 0
        finally:
            program.kill()
    assert "/v1/leases/complete" in [path for _, path, _ in broker.requests]


def test_exit_of_the_interpreter_awaits_a_running_handler(broker: StubBroker) -> None:
    assert start_program(EXIT_DURING_HANDLER, broker).wait(60) == 0
    assert "/v1/leases/complete" in [path for _, path, _ in broker.requests]


def test_worker_without_threads_takes_no_task(
    broker: StubBroker, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    start_thread = threading.Thread.start

    def start_unless_handler(thread: threading.Thread) -> None:
        if thread.name.startswith("fenceq-handler"):
            raise RuntimeError("can't start new thread")
        start_thread(thread)

    monkeypatch.setattr(threading.Thread, "start", start_unless_handler)
    with pytest.raises(RuntimeError, match="new thread"):
        client.start_worker("q", print)
    assert broker.requests == []


class EmptyError(Exception):
    def __len__(self) -> int:
        return 0


@pytest.mark.parametrize(
    ("error", "action", "expected_fields"),
    [
        (EmptyError("declined"), "fail", {"error": "EmptyError: declined"}),
        (ExceptionGroup("", [TaskReleasedError(timedelta(seconds=5))]), "release", {"delayMillis": 5000}),
        (ExceptionGroup("", [TaskReleasedError(), OSError("reset")]), "fail", {"error": "OSError: reset"}),
        (
            ExceptionGroup("", [OSError(), ExceptionGroup("", [TaskFailedError("declined", permanent=True)])]),
            "fail",
            {"error": "declined", "permanent": True},
        ),
    ],
)
def test_error_decides_the_outcome(
    broker: StubBroker, client: Client, error: Exception, action: str, expected_fields: dict[str, object]
) -> None:
    def raise_error(task: Task) -> None:
        raise error

    client.start_worker("q", raise_error)
    assert broker.outcomes.get(timeout=60) == {"receipt": "r", **expected_fields}
    assert f"/v1/leases/{action}" in [path for _, path, _ in broker.requests]


@pytest.mark.parametrize("ends_with_loop", [False, True])
def test_error_after_the_shutdown_timeout_is_not_logged(
    broker: StubBroker, caplog: pytest.LogCaptureFixture, ends_with_loop: bool
) -> None:
    async def run_worker() -> None:
        async def handle(task: Task) -> None:
            worker.stop()
            for _ in range(1 + ends_with_loop):
                try:
                    await asyncio.Event().wait()
                except asyncio.CancelledError:
                    continue
            raise ValueError("card 4111")

        async with AsyncClient(broker.address) as client:
            worker = client.start_worker("q", handle, WorkerOptions(shutdown_timeout=timedelta(milliseconds=50)))
            await worker.wait_until_terminated()

    asyncio.run(run_worker())
    gc.collect()
    assert "shutdown timeout" in caplog.text
    assert "4111" not in caplog.text


def test_host_name_is_resolved_while_the_default_executor_is_full(broker: StubBroker) -> None:
    async def call_api() -> None:
        loop, is_finished = asyncio.get_running_loop(), threading.Event()
        loop.set_default_executor(ThreadPoolExecutor(1))
        loop.run_in_executor(None, is_finished.wait)
        try:
            async with AsyncClient(f"localhost:{broker.server_port}") as client:
                assert await client.call_api("POST", "/v1/other", {"text": "x" * (2 << 20)}) == {}
        finally:
            is_finished.set()

    asyncio.run(call_api())


@pytest.mark.parametrize("refusal_count", [1, 2])
def test_worker_ends_only_if_a_new_poll_is_unauthenticated_too(
    broker: StubBroker, client: Client, refusal_count: int
) -> None:
    refusals: list[Callable[[StubHandler], object]] = [
        lambda handler: handler.send_json(401, {"code": "UNAUTHENTICATED", "retryable": False})
    ]
    broker.script = [lambda handler: handler.send_json(200, {"tasks": []}), *refusals * refusal_count]
    worker = client.start_worker("q", lambda task: None)
    if refusal_count == 1:
        assert broker.outcomes.get(timeout=60) == {"receipt": "r"}
    else:
        with pytest.raises(FenceqError, match="UNAUTHENTICATED"):
            worker.wait_until_terminated()


@pytest.mark.parametrize(("gil_wait_seconds", "expected_task_count"), [(0, 64), (0.1, 16)])
def test_worker_takes_more_tasks_only_while_it_gets_the_gil(
    broker: StubBroker, monkeypatch: pytest.MonkeyPatch, gil_wait_seconds: float, expected_task_count: int
) -> None:
    measurements, started_handlers, test_end = threading.Semaphore(0), threading.Semaphore(0), threading.Event()

    def measure_gil_wait_seconds() -> float:
        measurements.release()
        return gil_wait_seconds

    def hand_out_tasks(handler: StubHandler) -> None:
        handler.send_json(200, {"tasks": broker.ready_tasks * broker.requests[-1][2]["maxTasks"]})

    def handle(task: Task) -> None:
        started_handlers.release()
        test_end.wait(60)

    monkeypatch.setattr("fenceq._task_limit._measure_gil_wait_seconds", measure_gil_wait_seconds)
    broker.script = [hand_out_tasks] * 64
    with Client(broker.address) as client:
        client.start_worker("q", handle, WorkerOptions(concurrency=64))
        assert all(started_handlers.acquire(timeout=60) for _ in range(expected_task_count))
        assert all(measurements.acquire(timeout=60) for _ in range(5))
        task_count = sum(fields["maxTasks"] for _, _, fields in broker.requests)
        broker.script = []
        test_end.set()
    assert task_count == expected_task_count
