import asyncio
import copy
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from time import monotonic

from ._errors import FenceqError, OrderingKeySuspendedError
from ._request import EnqueueResult
from ._transport import JsonObject, Transport, parse_problem

MAX_BATCH_TASKS = 1000
MAX_BATCH_BYTES = 4 << 20
_MAX_CONCURRENT_REQUESTS = 32
# No restore or recovery is faster, and no task key's retention is this exact.
_AGE_RESOLUTION_SECONDS = 0.1


@dataclass(slots=True)
class _Entry:
    tasks: Sequence[bytes]
    first_call_times: Sequence[float]
    has_ordering_key: bool
    outcome: asyncio.Future[list[EnqueueResult] | FenceqError]
    is_sent: bool = False
    must_be_sent_alone: bool = False

    @property
    def first_call_time(self) -> float:
        return min(self.first_call_times)


class Batcher:
    """Combines the concurrent enqueues of different ordering keys into one request.

    The check against a restore has one age per request, so its calls began within the same `_AGE_RESOLUTION_SECONDS`.
    """

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._entries_by_period: dict[int, deque[_Entry]] = {}
        self._senders: set[asyncio.Task[None]] = set()
        self._is_sender_starting = False
        self._known_history_ids = {0}

    async def send_tasks(
        self, tasks: Sequence[bytes], first_call_times: Sequence[float], has_ordering_key: bool, deadline: float
    ) -> list[EnqueueResult]:
        """Makes one try for tasks that are committed together or not at all."""
        entry = _Entry(tasks, first_call_times, has_ordering_key, asyncio.get_running_loop().create_future())
        self._add_entry(entry)
        self._start_sender()
        try:
            async with asyncio.timeout(deadline - monotonic()):
                outcome = await entry.outcome
        except TimeoutError:
            raise FenceqError("OUTCOME_UNKNOWN" if entry.is_sent else "UNAVAILABLE", "the call timed out") from None
        if isinstance(outcome, FenceqError):
            raise copy.copy(outcome)  # A shared exception would collect every traceback.
        return outcome

    async def close(self) -> None:
        self._entries_by_period.clear()
        for sender in self._senders:
            sender.cancel()
        await asyncio.gather(*self._senders, return_exceptions=True)

    def _add_entry(self, entry: _Entry) -> None:
        period = int(entry.first_call_time / _AGE_RESOLUTION_SECONDS)
        self._entries_by_period.setdefault(period, deque()).append(entry)

    def _start_sender(self) -> None:
        if self._entries_by_period and not self._is_sender_starting and len(self._senders) < _MAX_CONCURRENT_REQUESTS:
            self._is_sender_starting = True
            sender = asyncio.create_task(self._send_batch())
            self._senders.add(sender)
            sender.add_done_callback(self._finish_sender)

    def _finish_sender(self, sender: asyncio.Task[None]) -> None:
        self._senders.remove(sender)
        self._start_sender()

    def _take_batch(self) -> list[_Entry]:
        batch: list[_Entry] = []
        task_count = byte_count = 0
        period = next(iter(self._entries_by_period))
        entries = self._entries_by_period[period]
        while entries:
            entry = entries[0]
            if not entry.outcome.cancelled():
                task_count += len(entry.tasks)
                byte_count += sum(map(len, entry.tasks))
                is_full = task_count > MAX_BATCH_TASKS or byte_count > MAX_BATCH_BYTES
                if batch and (is_full or entry.must_be_sent_alone or batch[0].must_be_sent_alone):
                    break
                entry.is_sent = True
                batch.append(entry)
            entries.popleft()
        if not entries:
            del self._entries_by_period[period]
        return batch

    async def _send_batch(self) -> None:
        batch = self._take_batch()
        self._is_sender_starting = False
        self._start_sender()
        if not batch:
            return
        now = monotonic()
        body = b'{"tasks":[%b]}' % b",".join(_encode_tasks(batch, now))
        broker = self._transport.broker
        outcomes: list[list[EnqueueResult] | FenceqError]
        is_refused = False
        try:
            response = await self._transport.send_request(
                broker, "POST", "/v1/tasks", body, call_headers=self._create_headers(batch, now)
            )
            outcomes = _parse_outcomes(batch, response, self._known_history_ids)
        except FenceqError as error:
            outcomes, is_refused = [error] * len(batch), not error.is_retryable
        failures = [outcome for outcome in outcomes if isinstance(outcome, FenceqError)]
        if len(failures) == len(batch):
            self._transport.record_failure(broker, failures[0])
        for entry, outcome in zip(batch, outcomes, strict=True):
            if len(batch) > 1 and (is_refused or isinstance(outcome, OrderingKeySuspendedError)):
                # Another entry can be the cause, by its age or by a queue beyond the token's scope.
                entry.is_sent, entry.must_be_sent_alone = False, True
                self._add_entry(entry)
            elif not entry.outcome.cancelled():
                entry.outcome.set_result(outcome)

    def _create_headers(self, batch: list[_Entry], now: float) -> dict[str, str]:
        headers = {"Fenceq-Known-History-Ids": ",".join(map(str, self._known_history_ids))}
        for entry in sorted(batch, key=lambda entry: -entry.first_call_time):
            if now - entry.first_call_time >= _AGE_RESOLUTION_SECONDS:
                name = "Fenceq-Call-Age-Millis" if entry.has_ordering_key else "Fenceq-Retry-Age-Millis"
                headers[name] = str(int((now - entry.first_call_time) * 1000))
        return headers


def _encode_tasks(batch: list[_Entry], now: float) -> list[bytes]:
    """If the headers state the age of the oldest task, each task states its own."""
    if all(now - entry.first_call_time < _AGE_RESOLUTION_SECONDS for entry in batch):
        return [task for entry in batch for task in entry.tasks]
    return [
        b'{"ageMillis":%d,%b' % ((now - call_time) * 1000, task[1:])
        for entry in batch
        for task, call_time in zip(entry.tasks, entry.first_call_times, strict=True)
    ]


def _parse_outcomes(
    batch: list[_Entry], response: JsonObject, history_ids: set[int]
) -> list[list[EnqueueResult] | FenceqError]:
    """Adds the history IDs that the refusals name to `history_ids`."""
    outcomes: list[list[EnqueueResult] | FenceqError] = []
    try:
        results = iter(response["results"])
        for entry in batch:
            entry_results = [next(results) for _ in entry.tasks]
            problem = next((result["problem"] for result in entry_results if "problem" in result), None)
            if problem and "historyId" in problem:
                history_ids.add(int(problem["historyId"]))
            outcomes.append(
                parse_problem(problem) if problem else [_parse_task(each["task"]) for each in entry_results]
            )
    except (KeyError, StopIteration, TypeError, ValueError):
        raise FenceqError("OUTCOME_UNKNOWN", "the response lacks the result of a task") from None
    return outcomes


def _parse_task(fields: JsonObject) -> EnqueueResult:
    return EnqueueResult(int(fields["taskId"]), fields["partition"], fields["duplicate"], fields["state"])
