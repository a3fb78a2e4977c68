"""Remembers the failed enqueues of each ordering key, and decides which calls may follow them."""

import contextlib
from collections.abc import Sequence
from dataclasses import dataclass, field
from time import monotonic

from ._errors import FenceqError, OrderingKeySuspendedError
from ._request import EncodedTask, format_path
from ._retry import call_broker
from ._transport import JsonObject, Transport

_MAX_FAILED_TASKS_PER_KEY = 10_000
_MAX_FAILED_TASKS = 500_000
_MAX_CACHED_GROUPS = 200_000
_LOOKUP_TIMEOUT_SECONDS = 1.0


@dataclass(slots=True)
class _FailedTask:
    queue: str
    task_key: str
    content_digest: int | None
    call_time: float
    checked_time: float
    """When it last failed, or was found missing for a rejection. Earlier calls, which can be many, need no lookups."""
    cause_queue: str
    """The queue of the task whose failure made this one fail. Resuming that queue removes this one too."""


@dataclass(slots=True)
class _SuspendedKey:
    failed_tasks: dict[tuple[str, str], _FailedTask] = field(default_factory=dict)
    """By queue and task key, in the order of their first calls."""
    queues_to_resume: set[str] = field(default_factory=set)
    """The key's order is lost in these, by a restore or by too many failed tasks. Only a resume of each helps."""


class Suspensions:
    """A task's first call fixes its position in its key, until the task is committed or the key is resumed."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._keys: dict[str, _SuspendedKey] = {}
        self._failed_task_count = 0
        self._are_all_keys_suspended = False
        self._groups_by_queue: dict[str, str] = {}

    def may_be_suspended(self, key: str) -> bool:
        return self._are_all_keys_suspended or key in self._keys

    async def check_call(self, key: str, tasks: Sequence[EncodedTask], deadline: float) -> FenceqError | None:
        """Records and returns a rejection if `tasks`, which share a queue, would overtake an uncommitted task."""
        queue = tasks[0].queue
        unconfirmed = {task.task_key: task for task in tasks}
        await self._look_up_groups(key, queue, deadline)
        while True:
            suspended = self._keys.get(key) or _SuspendedKey()
            if self._are_all_keys_suspended:
                return self._reject(key, tasks, queue, "too many enqueues have failed; resume all ordering keys")
            if suspended.queues_to_resume:
                reason = "too many enqueues have failed, or one precedes a restore; resume the key"
                return self._reject(key, tasks, min(suspended.queues_to_resume), reason)
            failed_tasks = (
                each for each in suspended.failed_tasks.values() if self._may_share_group(each.queue, queue)
            )
            for task, failed in zip(unconfirmed.values(), failed_tasks, strict=False):
                if (failed.queue, failed.task_key) != (queue, task.task_key):
                    break
            else:
                return None
            # A late try or another client may have committed the failed task. A duplicate overtakes nothing.
            may_look_up, lookup_time = task.call_time >= failed.checked_time, monotonic()
            if may_look_up and await self._is_committed(key, failed, deadline):
                self._remove_task(key, failed)
            elif may_look_up and await self._is_committed(key, task, deadline):
                self._remove_task(key, unconfirmed.pop(task.task_key))
            elif (failed.queue, failed.task_key) in suspended.failed_tasks:  # Otherwise the key was resumed meanwhile.
                if may_look_up:
                    failed.checked_time = lookup_time
                subject = f"the enqueue of task_key {failed.task_key!r} to queue {failed.queue!r}"
                return self._reject(key, tasks, failed.cause_queue, f"{subject} failed; repeat it or resume the key")

    def get_first_call_time(self, key: str, tasks: Sequence[EncodedTask]) -> float:
        failed_tasks = self._keys[key].failed_tasks if key in self._keys else {}
        return min((failed_tasks.get((task.queue, task.task_key)) or task).call_time for task in tasks)

    def require_resume(self, key: str, queue: str) -> None:
        self._keys.setdefault(key, _SuspendedKey()).queues_to_resume.add(queue)

    def record_success(self, key: str, tasks: Sequence[EncodedTask]) -> None:
        for task in tasks:
            self._remove_task(key, task)

    def record_failure(self, key: str, tasks: Sequence[EncodedTask], cause_queue: str) -> None:
        for task in tasks:
            self._are_all_keys_suspended |= self._failed_task_count >= _MAX_FAILED_TASKS
            if self._are_all_keys_suspended:
                return
            suspended = self._keys.setdefault(key, _SuspendedKey())
            if failed := suspended.failed_tasks.get((task.queue, task.task_key)):
                failed.content_digest, failed.checked_time = task.content_digest, monotonic()
            elif len(suspended.failed_tasks) == _MAX_FAILED_TASKS_PER_KEY:
                suspended.queues_to_resume.add(cause_queue)
            else:
                failed = _FailedTask(
                    task.queue, task.task_key, task.content_digest, task.call_time, monotonic(), cause_queue
                )
                suspended.failed_tasks[task.queue, task.task_key] = failed
                self._failed_task_count += 1

    def resume_key(self, queue: str, key: str) -> None:
        if suspended := self._keys.get(key):
            group = self._groups_by_queue.get(queue)
            suspended.queues_to_resume -= {
                other for other in suspended.queues_to_resume if other == queue or self._is_in_group(other, group)
            }
            for failed in list(suspended.failed_tasks.values()):
                if queue in (failed.queue, failed.cause_queue) or self._is_in_group(failed.queue, group):
                    self._remove_task(key, failed)
            self._remove_key_if_empty(key)

    def resume_all_keys(self) -> None:
        for suspended in self._keys.values():
            suspended.failed_tasks.clear()
        self._keys.clear()
        self._failed_task_count = 0
        self._are_all_keys_suspended = False

    def _reject(self, key: str, tasks: Sequence[EncodedTask], cause_queue: str, reason: str) -> FenceqError:
        self.record_failure(key, tasks, cause_queue)
        return OrderingKeySuspendedError("UNAVAILABLE", f"ordering_key {key!r} is suspended: {reason}")

    def _remove_task(self, key: str, task: EncodedTask | _FailedTask) -> None:
        if key in self._keys and (task.queue, task.task_key) in self._keys[key].failed_tasks:
            del self._keys[key].failed_tasks[task.queue, task.task_key]
            self._failed_task_count -= 1
            self._remove_key_if_empty(key)

    def _remove_key_if_empty(self, key: str) -> None:
        if self._keys.get(key) == _SuspendedKey():
            del self._keys[key]

    def _is_in_group(self, queue: str, group: str | None) -> bool:
        return group is not None and self._groups_by_queue.get(queue) == group

    def _may_share_group(self, queue: str, other_queue: str) -> bool:
        group, other_group = self._groups_by_queue.get(queue), self._groups_by_queue.get(other_queue)
        return group == other_group or group is None or other_group is None

    async def _look_up_groups(self, key: str, queue: str, deadline: float) -> None:
        """A queue whose group stays unknown is assumed to share that of every other, which is always safe."""
        failed_tasks = self._keys[key].failed_tasks if key in self._keys else {}
        queues = {queue, *(failed_queue for failed_queue, _ in failed_tasks)}
        if len(self._groups_by_queue) > _MAX_CACHED_GROUPS:
            self._groups_by_queue.clear()
        for unknown_queue in queues if len(queues) > 1 else ():
            if unknown_queue not in self._groups_by_queue:
                response = await self._look_up(deadline, unknown_queue, omitPartitions="true")
                if response and "orderingGroup" in response:
                    self._groups_by_queue[unknown_queue] = response["orderingGroup"]

    async def _is_committed(self, key: str, task: EncodedTask | _FailedTask, deadline: float) -> bool:
        return task.content_digest is not None and bool(
            await self._look_up(
                deadline, task.queue, "tasks", task.task_key, orderingKey=key, contentDigest=task.content_digest
            )
        )

    async def _look_up(self, deadline: float, *segments: str, **query: object) -> JsonObject | None:
        lookup_deadline = min(deadline, monotonic() + _LOOKUP_TIMEOUT_SECONDS)
        with contextlib.suppress(FenceqError, UnicodeError):
            return await call_broker(self._transport, lookup_deadline, "GET", format_path(*segments, **query))
        return None
