"""Tests what is specific to Python. The scenarios and the order of calls are tested in system-tests."""

import asyncio
import os
import sys
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import replace
from datetime import datetime
from enum import Enum
from queue import SimpleQueue
from typing import Any

import pytest
from conftest import StubBroker, StubHandler

from fenceq import (
    AsyncClient,
    Client,
    ClientOptions,
    EnqueueResult,
    FenceqError,
    OrderingKeySuspendedError,
    Task,
    TaskRequest,
    _task_limit,
)
from fenceq._request import encode_task, format_path


@pytest.mark.parametrize(
    "fields",
    [{"payload": 12.5}, {"payload": "\ud800"}, {"task_key": uuid.uuid4()}, {"delay": 5}, {"run_at": datetime.now()}],
)
def test_invalid_task_suspends_only_its_group(client: Client, fields: dict[str, Any]) -> None:
    valid_fields: dict[str, Any] = {"task_key": "charge", "payload": "", "ordering_key": "7"}
    refund = TaskRequest("refund", "", ordering_key="7")
    with pytest.raises(FenceqError, match="INVALID_ARGUMENT"):
        client.enqueue_task("pay.charges", TaskRequest(**valid_fields | fields))
    with pytest.raises(OrderingKeySuspendedError):
        client.enqueue_task("pay.refunds", refund)
    client.enqueue_task("mail.receipts", refund)
    client.resume_ordering_key("mail.receipts", "7")
    with pytest.raises(OrderingKeySuspendedError):
        client.enqueue_task("pay.refunds", refund)
    client.resume_ordering_key("pay.charges", "7")
    client.enqueue_task("pay.refunds", refund)


def test_refusal_of_a_request_fails_only_its_cause(broker: StubBroker) -> None:
    async def enqueue_tasks() -> None:
        async with AsyncClient(broker.address) as client:
            refused, allowed = (client.enqueue_task(queue, TaskRequest("charge", "")) for queue in ("foreign", "own"))
            assert (await allowed).task_id == 1
            with pytest.raises(FenceqError, match="PERMISSION_DENIED"):
                await refused

    asyncio.run(enqueue_tasks())


def test_full_buffer_suspends_key_and_cancellation_does_not(broker: StubBroker) -> None:
    async def enqueue_tasks() -> None:
        async with AsyncClient(broker.address, ClientOptions(max_pending_bytes=2000)) as client:
            first, second, large, last = (
                client.enqueue_task("q", TaskRequest(f"task-{index}", bytes(size), ordering_key="7"))
                for index, size in enumerate([0, 0, 2000, 0])
            )
            first.cancel()
            await second
            with pytest.raises(FenceqError, match="OVERLOADED"):
                await large
            with pytest.raises(OrderingKeySuspendedError):
                await last

    asyncio.run(enqueue_tasks())


def test_key_with_too_many_failed_tasks_needs_a_resume(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("fenceq._suspensions._MAX_FAILED_TASKS_PER_KEY", 1)
    requests = [TaskRequest(task_key, "", ordering_key="7") for task_key in ("charge", "refund")]
    with pytest.raises(FenceqError, match="PERMISSION_DENIED"):
        client.enqueue_tasks("foreign", requests)
    with pytest.raises(OrderingKeySuspendedError, match="many enqueues"):
        client.enqueue_task("foreign", requests[0])
    client.resume_ordering_key("foreign", "7")
    client.enqueue_tasks("own", requests)


def test_lost_order_suspends_only_its_group(broker: StubBroker, client: Client) -> None:
    broker.script = [lambda handler: handler.send_json(503, {"code": "UNAVAILABLE", "retryable": False})]
    request = TaskRequest("charge", "", ordering_key="7")
    for queue in ("pay.charges", "pay.charges", "pay.refunds"):
        with pytest.raises(OrderingKeySuspendedError):
            client.enqueue_task(queue, request)
    client.enqueue_task("mail.receipts", request)
    client.resume_ordering_key("pay.fees", "7")
    client.enqueue_task("pay.charges", request)


@pytest.mark.parametrize("resumes_all", [False, True])
def test_resume_fails_the_calls_behind_the_failed_one(broker: StubBroker, resumes_all: bool) -> None:
    async def enqueue_tasks() -> None:
        async with AsyncClient(broker.address) as client:
            charge, refund = (
                client.enqueue_task(queue, TaskRequest(task_key, "", ordering_key="7"))
                for queue, task_key in (("foreign", "charge"), ("pay.refunds", "refund"))
            )
            with pytest.raises(FenceqError, match="PERMISSION_DENIED"):
                await charge
            client.resume_all_ordering_keys() if resumes_all else client.resume_ordering_key("foreign", "7")
            await client.enqueue_task("pay.charges", TaskRequest("charge", "", ordering_key="7"))
            with pytest.raises(OrderingKeySuspendedError):
                await refund

    asyncio.run(enqueue_tasks())


def test_call_after_a_resume_outlasts_failed_lookups(
    broker: StubBroker, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    with pytest.raises(FenceqError, match="INVALID_ARGUMENT"):
        client.enqueue_task("pay.refunds", TaskRequest("refund", "\ud800", ordering_key="7"))
    monkeypatch.setattr("fenceq._lookups._LOOKUP_TIMEOUT_SECONDS", 0.1)
    broker.script = [lambda handler: handler.send_json(503, {"code": "UNAVAILABLE", "retryable": True})] * 12
    client.resume_ordering_key("pay.charges", "7")
    assert client.enqueue_task("pay.charges", TaskRequest("charge", "", ordering_key="7")).task_id == 1


def test_resume_in_a_callback_fails_a_call_that_was_just_submitted(broker: StubBroker, client: Client) -> None:
    has_callback = threading.Event()
    refunds: SimpleQueue[Future[EnqueueResult]] = SimpleQueue()

    def refuse_charge(handler: StubHandler) -> None:
        has_callback.wait(60)
        handler.send_json(409, {"code": "TASK_KEY_CONFLICT", "retryable": False})

    def submit_and_resume(charge: object) -> None:
        refunds.put(client.submit_task("q", TaskRequest("refund", "", ordering_key="7")))
        client.resume_ordering_key("q", "7")

    broker.script = [refuse_charge]
    client.submit_task("q", TaskRequest("charge", "", ordering_key="7")).add_done_callback(submit_and_resume)
    has_callback.set()
    with pytest.raises(OrderingKeySuspendedError):
        refunds.get(timeout=60).result()


@pytest.mark.parametrize(
    ("handler", "expected_error"),
    [
        (lambda task: sys.exit(), "SystemExit"),
        (lambda task: next(iter(())), "StopIteration"),
        (lambda task: (yield), "its work has not run"),
        (lambda task: task.payload.decode(), "0xff"),
    ],
)
def test_unusual_handler_fails_its_task(
    broker: StubBroker, client: Client, handler: Callable[[Task], object], expected_error: str
) -> None:
    client.start_worker("q", handler)
    assert expected_error in broker.outcomes.get(timeout=30)["error"]


def test_closed_or_forked_client_refuses_calls(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as child:
        child.setattr(os, "getpid", lambda: 0)
        with pytest.raises(RuntimeError, match="fork"):
            client.enqueue_task("q", TaskRequest("charge", ""))
    pending = client.submit_task("q", TaskRequest("charge", bytes(1 << 20)))
    client.close()
    assert pending.result(0).task_id == 1
    with pytest.raises(RuntimeError, match="closed"):
        client.enqueue_task("q", TaskRequest("charge", ""))


def test_token_appears_in_no_text() -> None:
    options = ClientOptions(token="ID.secret\nX: y")
    with pytest.raises(ValueError, match="token") as refusal:
        AsyncClient("127.0.0.1:1", options)
    assert "secret" not in f"{options} {refusal.value}"


class Name(str, Enum):  # noqa: UP042  # Unlike that of a StrEnum, str() of a member is not its value.
    QUEUE = "q"
    TASK_KEY = "charge"
    ORDERING_KEY = "account"


def test_enum_members_name_the_same_task_as_their_values(client: Client) -> None:
    def fail_enqueue() -> None:
        request = TaskRequest(Name.TASK_KEY, "", ordering_key=Name.ORDERING_KEY, run_at=datetime(2030, 1, 1))
        with pytest.raises(FenceqError, match="time zone"):
            client.enqueue_task(Name.QUEUE, request)

    successor = TaskRequest("refund", "", ordering_key="account")
    fail_enqueue()
    with pytest.raises(OrderingKeySuspendedError):
        client.enqueue_task("q", successor)
    client.enqueue_task("q", TaskRequest("charge", "", ordering_key="account"))
    assert client.enqueue_task("q", successor).task_id == 1

    fail_enqueue()
    client.resume_ordering_key(Name.QUEUE, Name.ORDERING_KEY)
    assert client.enqueue_task("q", successor).task_id == 1


def test_path_has_the_values_of_enum_members() -> None:
    path = format_path(Name.QUEUE, "tasks", Name.TASK_KEY, orderingKey=Name.ORDERING_KEY, waitMillis=5)
    assert path == "/v1/queues/q/tasks/charge?orderingKey=account&waitMillis=5"


def test_retry_states_its_age_and_the_history_id_of_its_refusal(broker: StubBroker, client: Client) -> None:
    headers = []

    def refuse_enqueue(handler: Any) -> None:
        headers.append(handler.headers)
        time.sleep(0.15)
        handler.send_json(200, {"results": [{"problem": {"code": "UNAVAILABLE", "retryable": True, "historyId": "7"}}]})

    broker.script = [refuse_enqueue, refuse_enqueue]
    client.enqueue_task("mail", TaskRequest("receipt", ""))

    assert [sorted(each["Fenceq-Known-History-Ids"].split(",")) for each in headers] == [["0"], ["0", "7"]]
    assert int(headers[1]["Fenceq-Retry-Age-Millis"]) >= 150
    assert "Fenceq-Call-Age-Millis" not in headers[1]


def test_each_task_of_a_repeated_batch_states_its_own_age(broker: StubBroker) -> None:
    async def send_tasks() -> None:
        async with AsyncClient(broker.address) as client:
            now = time.monotonic()
            tasks = [encode_task("q", TaskRequest(name, "", ordering_key="k")) for name in ("payout", "charge")]
            await client._producer.enqueue_tasks([replace(tasks[0], call_time=now - 200), tasks[1]])

    def confirm_tasks(handler: Any) -> None:
        created = {"task": {"taskId": "1", "partition": 0, "duplicate": False, "state": "ready"}}
        handler.send_json(200, {"results": [created, created]})

    broker.script = [confirm_tasks]
    asyncio.run(send_tasks())

    assert [task["ageMillis"] // 100_000 for task in broker.requests[-1][2]["tasks"]] == [2, 0]


def test_calls_of_different_ages_share_no_request(broker: StubBroker) -> None:
    finished = {"task": {"taskId": "1", "partition": 0, "duplicate": True, "state": "completed"}}
    ages_millis = []

    def confirm_tasks(handler: Any) -> None:
        ages_millis.append(int(handler.headers["Fenceq-Retry-Age-Millis"]))
        handler.send_json(200, {"results": [finished, finished]})

    broker.script = [confirm_tasks, confirm_tasks]

    async def send_tasks() -> list[bool]:
        async with AsyncClient(broker.address) as client:
            now = time.monotonic()
            batcher = client._producer._batcher
            calls = [batcher.send_tasks([b'{"queue": "q"}'], [now - age], False, now + 30) for age in (200, 1, 200, 1)]
            return [results[0].duplicate for results in await asyncio.gather(*calls)]

    assert asyncio.run(send_tasks()) == [True] * 4
    assert sorted(age // 100_000 for age in ages_millis) == [0, 2]


def test_task_limit_grows_again_without_a_poll(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_task_limit, "_measure_gil_wait_seconds", lambda: 0.0)
    task_limit = _task_limit.TaskLimit(200)
    task_limit.record_poll(is_full=False)

    assert task_limit.count_free_slots(20) > 0
