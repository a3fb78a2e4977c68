"""Tests of the bugs in docs/known-issues.md. Each asserts the correct behavior."""

import asyncio
from contextlib import suppress
from time import monotonic, sleep

import pytest
from conftest import StubBroker, StubHandler

from fenceq import Client, FenceqError, TaskRequest
from fenceq._retry import retry_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the SDK has no retry budget")
def test_backs_off_for_a_second_once_thousands_of_calls_are_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    delays_seconds: list[float] = []

    async def record_delay(seconds: float) -> None:
        delays_seconds.append(seconds)
        raise TimeoutError

    async def refuse_try(deadline: float) -> None:
        raise FenceqError("OVERLOADED", "the queue is overloaded")

    async def make_calls() -> None:
        calls = [retry_until(monotonic() + 600, refuse_try) for _ in range(5_000)]
        await asyncio.gather(*calls, return_exceptions=True)

    monkeypatch.setattr(asyncio, "sleep", record_delay)
    asyncio.run(make_calls())

    assert max(delays_seconds) >= 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a buffered upload looks like a lost broker")
def test_upload_that_a_proxy_buffers_is_sent_once(broker: StubBroker, monkeypatch: pytest.MonkeyPatch) -> None:
    def answer_after_transfer(handler: StubHandler) -> None:
        sleep(2)
        with suppress(OSError):
            handler.send_json(
                200, {"results": [{"task": {"taskId": "1", "partition": 0, "duplicate": False, "state": "ready"}}]}
            )

    monkeypatch.setattr("fenceq._transport._RESPONSE_TIMEOUT_SECONDS", 0.2)
    broker.script = [answer_after_transfer]
    with Client(broker.address) as client:
        client.enqueue_task("q", TaskRequest("charge", bytes(1 << 20)))

    assert len(broker.requests) == 1
