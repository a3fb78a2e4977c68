import asyncio
import random
from collections.abc import Awaitable, Callable
from time import monotonic
from typing import TypeVar

from ._errors import FenceqError
from ._transport import JsonObject, Transport

_Result = TypeVar("_Result")

_INITIAL_BACKOFF_SECONDS = 0.01
_MAX_BACKOFF_SECONDS = 2.0
_MIN_RETRY_COUNT_AFTER_OVERLOAD = 4


def compute_backoff_seconds(retry_count: int) -> float:
    return min(_MAX_BACKOFF_SECONDS, _INITIAL_BACKOFF_SECONDS * (1 << min(retry_count, 16))) * random.uniform(0.5, 1)


async def retry_until(
    deadline: float, make_try: Callable[[float], Awaitable[_Result]], *, is_idempotent: bool = True
) -> _Result:
    """Repeats `make_try(deadline)` after retryable errors. The failure is OUTCOME_UNKNOWN if that of any try was."""
    failure = FenceqError("UNAVAILABLE", "the call timed out before it was sent")
    may_be_applied = False
    retry_count = 0
    while monotonic() < deadline:
        try:
            return await make_try(deadline)
        except FenceqError as error:
            failure = error
        may_be_applied |= failure.is_outcome_unknown
        if not failure.is_retryable or (may_be_applied and not is_idempotent):
            break
        if failure.code == "OVERLOADED":
            retry_count = max(retry_count, _MIN_RETRY_COUNT_AFTER_OVERLOAD)
        await asyncio.sleep(min(compute_backoff_seconds(retry_count), deadline - monotonic()))
        retry_count += 1
    raise failure._with_unknown_outcome() if may_be_applied else failure


async def call_broker(
    transport: Transport,
    deadline: float,
    method: str,
    path: str,
    body: bytes | None = None,
    *,
    wait_seconds: float = 0,
    is_idempotent: bool = True,
) -> JsonObject:
    async def make_try(deadline: float) -> JsonObject:
        try:
            async with asyncio.timeout(deadline - monotonic()):
                return await transport.send_request(transport.broker, method, path, body, wait_seconds)
        except TimeoutError:
            raise FenceqError("OUTCOME_UNKNOWN", "the call timed out") from None

    return await retry_until(deadline, make_try, is_idempotent=is_idempotent)
