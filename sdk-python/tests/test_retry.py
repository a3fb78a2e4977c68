import asyncio

import pytest
from conftest import StubBroker

from fenceq import AsyncClient, FenceqError, TaskRequest, _retry


def test_backs_off_for_a_second_once_thousands_of_enqueues_are_refused(
    broker: StubBroker, monkeypatch: pytest.MonkeyPatch
) -> None:
    delays_seconds: list[float] = []
    tried_tasks: set[bytes] = set()

    async def record_delay(seconds: float) -> None:
        delays_seconds.append(seconds)

    async def refuse_first_try(batcher: object, tasks: list[bytes], *arguments: object) -> list[None]:
        if tasks[0] in tried_tasks:
            return [None]
        tried_tasks.add(tasks[0])
        raise FenceqError("OVERLOADED", "the queue is overloaded")

    async def enqueue_tasks() -> None:
        async with AsyncClient(broker.address) as client:
            await asyncio.gather(*(client.enqueue_task("q", TaskRequest(f"task-{index}", "")) for index in range(5000)))

    monkeypatch.setattr("fenceq._batcher.Batcher.send_tasks", refuse_first_try)
    monkeypatch.setattr(asyncio, "sleep", record_delay)
    monkeypatch.setattr(_retry, "_TOKENS_PER_SECOND", 0)
    asyncio.run(enqueue_tasks())

    assert len(delays_seconds) == 5000
    assert 1000 <= sum(delay < 1 for delay in delays_seconds) <= 2000


def test_time_and_successes_refill_the_budget(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_retry, "monotonic", lambda: 0.0)
    budget = _retry.RetryBudget()

    def count_fast_retries() -> int:
        return sum(budget.reserve_delay_seconds(0) < 1 for _ in range(2000))

    assert count_fast_retries() == 1000
    for _ in range(52):
        budget.record_success()
    assert count_fast_retries() == 10
    monkeypatch.setattr(_retry, "monotonic", lambda: 3.0)
    assert count_fast_retries() == 30
