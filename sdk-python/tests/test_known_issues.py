"""Tests of the bugs in docs/known-issues.md. Each asserts the correct behavior."""

import asyncio
from time import monotonic

import pytest

from fenceq import FenceqError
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
