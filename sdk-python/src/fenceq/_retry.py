import asyncio
import random
import re
from collections.abc import Awaitable, Callable
from time import monotonic
from typing import TypeVar

from ._errors import FenceqError
from ._transport import JsonObject, Transport, encode_json

_Result = TypeVar("_Result")

_INITIAL_BACKOFF_SECONDS = 0.01
_MAX_BACKOFF_SECONDS = 2.0
_MAX_BACKOFF_DOUBLINGS = 16
_MIN_RETRY_COUNT_AFTER_OVERLOAD = 4
_MAX_TOKENS = 1000
_TOKENS_PER_SUCCESS = 0.2
_TOKENS_PER_SECOND = 10
# A broker refuses a longer wait at once.
_MAX_WAIT_MILLIS = 999_999
_WAIT_PATTERN = re.compile(r"(?<=[?&]waitMillis=)\d{1,6}(?=&|$)")


def compute_backoff_seconds(retry_count: int) -> float:
    return min(
        _MAX_BACKOFF_SECONDS, _INITIAL_BACKOFF_SECONDS * (1 << min(retry_count, _MAX_BACKOFF_DOUBLINGS))
    ) * random.uniform(0.5, 1)


class RetryBudget:
    """A retry costs a token, and successes and time earn tokens. An outage thus causes a bounded burst of retries."""

    def __init__(self) -> None:
        self._tokens: float = _MAX_TOKENS
        self._refill_time = monotonic()

    def record_success(self) -> None:
        self._tokens += _TOKENS_PER_SUCCESS

    def reserve_delay_seconds(self, retry_count: int) -> float:
        """Without a token, the retry waits for the maximum backoff."""
        now = monotonic()
        self._tokens = min(_MAX_TOKENS, self._tokens + (now - self._refill_time) * _TOKENS_PER_SECOND)
        self._refill_time = now
        if self._tokens < 1:
            return compute_backoff_seconds(_MAX_BACKOFF_DOUBLINGS)
        self._tokens -= 1
        return compute_backoff_seconds(retry_count)


async def retry_until(
    deadline: float,
    make_try: Callable[[float], Awaitable[_Result]],
    *,
    is_idempotent: bool = True,
    is_read_only: bool = False,
    budget: RetryBudget | None = None,
) -> _Result:
    """Repeats `make_try(deadline)` after retryable errors. A change fails with OUTCOME_UNKNOWN if any try did."""
    failure = FenceqError("UNAVAILABLE", "the call timed out before it was sent")
    may_be_applied = False
    retry_count = 0
    while monotonic() < deadline:
        try:
            result = await make_try(deadline)
        except FenceqError as error:
            failure = error
        else:
            if budget:
                budget.record_success()
            return result
        may_be_applied |= failure.is_outcome_unknown and not is_read_only
        if not failure.is_retryable or (may_be_applied and not is_idempotent):
            break
        if failure.code == "OVERLOADED":
            retry_count = max(retry_count, _MIN_RETRY_COUNT_AFTER_OVERLOAD)
        delay_seconds = budget.reserve_delay_seconds(retry_count) if budget else compute_backoff_seconds(retry_count)
        await asyncio.sleep(min(delay_seconds, deadline - monotonic()))
        retry_count += 1
    raise failure._with_unknown_outcome() if may_be_applied else failure


async def call_broker(
    transport: Transport,
    deadline: float,
    method: str,
    path: str,
    fields: JsonObject | None = None,
    *,
    is_idempotent: bool = True,
) -> JsonObject:
    """A `waitMillis` in `path` or `fields` extends `deadline`, and each try asks for the rest of that wait."""
    query_match = _WAIT_PATTERN.search(path)
    wait_millis = int(query_match[0]) if query_match else (fields or {}).get("waitMillis")
    if not isinstance(wait_millis, int) or not 0 < wait_millis <= _MAX_WAIT_MILLIS:
        wait_millis = 0
    start_time = monotonic()

    async def make_try(deadline: float) -> JsonObject:
        remaining_millis = max(0, wait_millis - int((monotonic() - start_time) * 1000))
        try_path, try_fields = path, fields
        if wait_millis and query_match:
            try_path = _WAIT_PATTERN.sub(str(remaining_millis), path)
        elif wait_millis and fields:
            try_fields = {**fields, "waitMillis": remaining_millis}
        body = None if try_fields is None else encode_json(try_fields)
        try:
            async with asyncio.timeout(deadline - monotonic()):
                return await transport.send_request(transport.broker, method, try_path, body, remaining_millis / 1000)
        except TimeoutError:
            raise FenceqError("OUTCOME_UNKNOWN", "the call timed out") from None

    return await retry_until(
        deadline + wait_millis / 1000, make_try, is_idempotent=is_idempotent, is_read_only=method == "GET"
    )
