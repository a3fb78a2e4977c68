"""Commits the tasks of each ordering key in call order, with at most one unresolved request per key."""

import asyncio
import functools
import itertools
from collections import deque
from collections.abc import Coroutine, Sequence
from dataclasses import dataclass, replace
from time import monotonic
from typing import Any

from ._batcher import MAX_BATCH_BYTES, MAX_BATCH_TASKS, Batcher
from ._errors import FenceqError
from ._options import ClientOptions
from ._request import EncodedTask, EnqueueResult
from ._retry import RetryBudget, retry_until
from ._suspensions import OrderedCall, Suspensions
from ._transport import Transport

Outcome = list[EnqueueResult] | FenceqError

_TASK_OVERHEAD_BYTES = 512


@dataclass(slots=True, kw_only=True)
class _Call(OrderedCall):
    """Tasks of one queue and ordering key that are committed together or not at all."""

    byte_count: int
    refusal: FenceqError | None
    outcome: asyncio.Future[Outcome]
    may_be_applied: bool = False
    must_be_sent_alone: bool = False


class Producer:
    def __init__(self, transport: Transport, options: ClientOptions) -> None:
        self._suspensions = Suspensions(transport)
        self._options = options
        self._batcher = Batcher(transport)
        self._retry_budget = RetryBudget()
        self._calls_by_key: dict[str, deque[_Call]] = {}
        self._senders: set[asyncio.Task[None]] = set()
        self._pending_bytes = 0

    def enqueue_tasks(self, tasks: Sequence[EncodedTask]) -> asyncio.Future[list[EnqueueResult]]:
        """Fixes the positions of `tasks` before it returns. Cancelling the future does not cancel the enqueue."""
        indexes_by_key: dict[str | int, list[int]] = {}
        for index, task in enumerate(tasks):
            indexes_by_key.setdefault(index if task.ordering_key is None else task.ordering_key, []).append(index)
        outcomes = [self._add_call([tasks[index] for index in indexes]) for indexes in indexes_by_key.values()]

        async def collect_results() -> list[EnqueueResult]:
            results: dict[int, EnqueueResult] = {}
            for indexes, outcome in zip(indexes_by_key.values(), await asyncio.gather(*outcomes), strict=True):
                if isinstance(outcome, FenceqError):
                    raise outcome
                results.update(zip(indexes, outcome, strict=True))
            return [results[index] for index in range(len(tasks))]

        return asyncio.ensure_future(collect_results())

    def enqueue_task(self, task: EncodedTask) -> asyncio.Future[EnqueueResult]:
        result: asyncio.Future[EnqueueResult] = asyncio.get_running_loop().create_future()

        def set_result(future: asyncio.Future[Outcome]) -> None:
            if not result.cancelled():
                outcome = future.result()
                result.set_exception(outcome) if isinstance(outcome, FenceqError) else result.set_result(outcome[0])

        self._add_call([task]).add_done_callback(set_result)
        return result

    def resume_key(self, queue: str, key: str) -> None:
        self._suspensions.resume_key(queue, key, self._calls_by_key.get(key, ()))

    def resume_all_keys(self) -> None:
        self._suspensions.resume_all_keys(self._calls_by_key)

    async def close(self) -> None:
        while self._senders:
            await asyncio.wait(self._senders)
        await self._batcher.close()

    def _add_call(self, tasks: Sequence[EncodedTask]) -> asyncio.Future[Outcome]:
        byte_count = sum(len(task.json) + _TASK_OVERHEAD_BYTES for task in tasks)
        refusal = next((task.refusal for task in tasks if task.refusal), None)
        if self._pending_bytes > 0 and self._pending_bytes + byte_count > self._options.max_pending_bytes:
            detail = f"the pending enqueues exceed max_pending_bytes={self._options.max_pending_bytes}"
            refusal = refusal or FenceqError("OVERLOADED", detail)
        if refusal:  # It waits for its turn too, because its failure must keep its position.
            tasks, byte_count = [replace(task, json=b"") for task in tasks], 0
        self._pending_bytes += byte_count
        deadline = monotonic() + self._options.call_timeout.total_seconds()
        outcome: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        call = _Call(tasks=tasks, byte_count=byte_count, deadline=deadline, refusal=refusal, outcome=outcome)
        key = tasks[0].ordering_key
        if key in self._calls_by_key:
            self._calls_by_key[key].append(call)
        else:
            calls = deque([call])
            if key is not None:
                self._calls_by_key[key] = calls
            self._start_sender(self._send_calls(key, calls))
        return call.outcome

    def _start_sender(self, coroutine: Coroutine[Any, Any, None]) -> None:
        sender = asyncio.create_task(coroutine)
        self._senders.add(sender)
        sender.add_done_callback(self._senders.remove)

    async def _send_calls(self, key: str | None, calls: deque[_Call]) -> None:
        """A call stays in `calls` until it has its result, so that a resume finds it."""
        while calls:
            first = calls[0]
            if first.refusal and not first.rejection:
                self._fail_call(calls.popleft(), first.refusal)
            elif key is None or not (first.rejection or self._suspensions.may_be_suspended(key)):
                await self._send_together(_select_batch(calls), calls)
            elif rejection := await self._suspensions.check_call(key, first):
                self._finish_call(calls.popleft(), first.refusal or rejection)
            else:
                await self._send_together([first], calls)
        if key is not None:
            del self._calls_by_key[key]

    async def _send_together(self, batch: list[_Call], calls: deque[_Call]) -> None:
        """`batch` begins `calls`, where those stay for which a failure need not be final."""
        for call in batch:
            call.is_sent = True
        tasks = [task for call in batch for task in call.tasks]
        key = tasks[0].ordering_key
        first_call_times = [tasks[0].call_time] if key is None else self._suspensions.get_first_call_times(key, tasks)
        make_try = functools.partial(
            self._batcher.send_tasks, [task.json for task in tasks], first_call_times, key is not None
        )
        try:
            results = iter(await retry_until(batch[0].deadline, make_try, budget=self._retry_budget))
        except FenceqError as error:
            for call in batch:
                call.may_be_applied |= error.is_outcome_unknown
                call.is_sent, call.must_be_sent_alone = False, True
            # Before the deadline, any one call can have caused the failure, so each gets its own answer.
            if len(batch) == 1 or monotonic() >= batch[0].deadline:
                self._fail_call(calls.popleft(), error)
            return
        for call in batch:
            if key is not None:
                self._suspensions.record_success(key, call.tasks)
            self._finish_call(calls.popleft(), [next(results) for _ in call.tasks])

    def _fail_call(self, call: _Call, error: FenceqError) -> None:
        if (key := call.tasks[0].ordering_key) is not None:
            self._suspensions.record_failure(key, call, error)
        self._finish_call(call, error)

    def _finish_call(self, call: _Call, outcome: Outcome) -> None:
        self._pending_bytes -= call.byte_count
        if isinstance(outcome, FenceqError) and call.may_be_applied:
            outcome = outcome._with_unknown_outcome()
        if not call.outcome.cancelled():
            call.outcome.set_result(outcome)


def _select_batch(calls: deque[_Call]) -> list[_Call]:
    """Returns the first call, and those of its queue behind it that fit into the same atomic request."""
    first = calls[0]
    batch = [first]
    task_count, byte_count = len(first.tasks), first.byte_count
    for call in () if first.must_be_sent_alone else itertools.islice(calls, 1, None):
        task_count += len(call.tasks)
        byte_count += call.byte_count
        is_full = task_count > MAX_BATCH_TASKS or byte_count > MAX_BATCH_BYTES
        if is_full or call.refusal or call.rejection or call.queue != first.queue:
            break
        batch.append(call)
    return batch
