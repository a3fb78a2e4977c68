"""Remembers the failed enqueues of each ordering key, and decides which calls may follow them."""

import itertools
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from time import monotonic
from typing import TypeVar

from ._errors import FenceqError, OrderingKeySuspendedError
from ._lookups import Lookups
from ._request import EncodedTask
from ._transport import Transport

_MAX_FAILED_TASKS_PER_KEY = 10_000
_MAX_FAILED_TASKS = 500_000


@dataclass(slots=True)
class _Resume:
    """A resume as one failure sees it. It is pending while a group is unknown. See journal/resume-scope.md."""

    index: int
    queue: str | None
    """None resumes all queues."""
    follows_resumed_failure: bool
    """Whether the resume applies to an earlier failure. That decides if a lookup is refused."""
    repeat: tuple[int, float] | None = None
    """The index and time of the task's first call after the resume. If the resume applies, that is its position."""


@dataclass(slots=True, kw_only=True)
class _Failure:
    queue: str
    cause_queue: str
    """The queue of the task whose failure made this one fail. Resuming that queue removes this one too."""
    resumes: list[_Resume] = field(default_factory=list)


_SomeFailure = TypeVar("_SomeFailure", bound=_Failure)


@dataclass(slots=True, kw_only=True)
class _FailedTask(_Failure):
    task_key: str
    index: int
    call_time: float
    content_digest: int | None = None
    checked_time: float = 0.0
    """When it last failed, or was found missing for a rejection. Earlier calls, which can be many, need no lookups."""
    requires_resume: bool = False
    """The order behind this task is lost, by a restore or by too many failed tasks, so its commit does not help."""

    @property
    def is_repeatable(self) -> bool:
        return not self.requires_resume and not self.resumes


@dataclass(slots=True, kw_only=True)
class OrderedCall:
    """A call without a result. Its tasks share a queue and an ordering key."""

    tasks: Sequence[EncodedTask]
    deadline: float
    is_sent: bool = False
    rejection: _Failure | None = None
    """Set if a resume has found the call behind a failure. It then fails at its turn."""

    @property
    def queue(self) -> str:
        return self.tasks[0].queue


class Suspensions:
    """A task's first call fixes its position in its key, until the task is committed or the key is resumed."""

    def __init__(self, transport: Transport) -> None:
        self._lookups = Lookups(transport)
        # The inner keys are queues and task keys, in the order of the tasks' indexes.
        self._failed_tasks_by_key: dict[str, dict[tuple[str, str], _FailedTask]] = {}
        self._failed_task_count = 0
        self._are_all_keys_suspended = False
        self._indexes = itertools.count()

    def may_be_suspended(self, key: str) -> bool:
        return self._are_all_keys_suspended or key in self._failed_tasks_by_key

    async def check_call(self, key: str, call: OrderedCall) -> FenceqError | None:
        """Records and returns a rejection if `call` would overtake an uncommitted task."""
        unconfirmed = {task.task_key: task for task in call.tasks}
        refused_queues: Collection[str] = ()
        has_looked_up_groups = False
        while not call.rejection:
            if self._are_all_keys_suspended:
                return self._reject(key, call, call.queue, "too many enqueues have failed; resume all ordering keys")
            conflict = self._find_conflict(self._get_failed_tasks(key).values(), unconfirmed.values())
            if not conflict:
                return None
            task, failed = conflict
            needs_groups = failed.resumes or self._lookups.share_group(call.queue, failed.queue) is None
            if needs_groups and (not has_looked_up_groups or (failed.resumes and monotonic() < call.deadline)):
                refused_queues, has_looked_up_groups = await self._look_up_groups(key, call), True
                continue
            # A late try or another client may have committed the failed task. A duplicate overtakes nothing.
            may_look_up, lookup_time = failed.is_repeatable and task.call_time >= failed.checked_time, monotonic()
            if may_look_up and await self._is_committed(key, failed, call.deadline):
                self.record_success(key, [failed])
            elif may_look_up and await self._is_committed(key, task, call.deadline):
                self.record_success(key, [unconfirmed.pop(task.task_key)])
            elif not call.rejection:
                if may_look_up:
                    failed.checked_time = lookup_time
                cause_queue = self._get_cause_queue(call.queue, failed, refused_queues)
                return self._reject(key, call, cause_queue, _describe_suspension(failed))
        if not self._is_resumed(call.rejection, refused_queues):
            self._record_tasks(key, call, call.rejection)
        return _create_rejection(key, "an earlier enqueue failed, and this call preceded the resume")

    def get_first_call_times(self, key: str, tasks: Sequence[EncodedTask]) -> list[float]:
        failed_tasks = self._get_failed_tasks(key)
        return [(failed_tasks.get((task.queue, task.task_key)) or task).call_time for task in tasks]

    def record_success(self, key: str, tasks: Iterable[EncodedTask | _FailedTask]) -> None:
        if failed_tasks := self._get_failed_tasks(key):
            for task in tasks:
                if (failed := failed_tasks.get((task.queue, task.task_key))) and not failed.requires_resume:
                    self._remove_task(key, failed)

    def record_failure(self, key: str, call: OrderedCall, error: FenceqError) -> None:
        for failed in self._record_tasks(key, call, _Failure(queue=call.queue, cause_queue=call.queue)):
            failed.cause_queue = call.queue
            failed.requires_resume |= isinstance(error, OrderingKeySuspendedError)

    def resume_key(self, queue: str | None, key: str, calls: Iterable[OrderedCall]) -> None:
        """Gives up the failed tasks of the group of `queue`, and those of the pending `calls` that are behind them."""
        index, follows_resumed_failure = next(self._indexes), False
        for failure in self._stop_calls(key, calls):
            failure.resumes.append(_Resume(index, queue, follows_resumed_failure))
            follows_resumed_failure |= self._is_resumed(failure)
        self._decide_resumes(key)

    def resume_all_keys(self, calls_by_key: Mapping[str, Iterable[OrderedCall]]) -> None:
        for key in {*self._failed_tasks_by_key, *calls_by_key}:
            self.resume_key(None, key, calls_by_key.get(key, ()))
        self._are_all_keys_suspended = False

    def _stop_calls(self, key: str, calls: Iterable[OrderedCall]) -> list[_Failure]:
        """Rejects the calls behind a failure. Returns the failed tasks that no call repeats, and the rejections."""
        failed_tasks = dict(self._get_failed_tasks(key))
        rejections: list[_Failure] = []
        rejections_by_queue: dict[str, _Failure] = {}
        for call in calls:
            if not call.is_sent and not call.rejection:
                tasks = {task.task_key: task for task in call.tasks}.values()
                conflict = self._find_conflict(failed_tasks.values(), tasks)
                causes = [conflict[1]] if conflict else self._filter_group(rejections_by_queue.values(), call.queue)
                if cause := next(iter(causes), None):
                    call.rejection = _Failure(queue=call.queue, cause_queue=self._get_cause_queue(call.queue, cause))
                elif self._are_all_keys_suspended:
                    call.rejection = _Failure(queue=call.queue, cause_queue=call.queue)
            if not call.rejection:
                for task in call.tasks:
                    failed_tasks.pop((task.queue, task.task_key), None)
            elif not self._is_resumed(call.rejection):
                rejections.append(call.rejection)
                rejections_by_queue.setdefault(call.queue, call.rejection)
        return [*failed_tasks.values(), *rejections]

    def _decide_resumes(self, key: str, refused_queues: Collection[str] = ()) -> None:
        """Applies or drops each resume whose groups are no longer unknown."""
        has_moved_task = False
        for failed in [each for each in self._get_failed_tasks(key).values() if each.resumes]:
            resumes, failed.resumes = failed.resumes, []
            for resume in resumes:
                applies = self._applies_to(resume, failed, refused_queues)
                if applies is None:
                    failed.resumes.append(resume)
                elif applies and resume.repeat is None:
                    self._remove_task(key, failed)
                    break
                elif applies and resume.repeat and resume.repeat[0] > failed.index:
                    failed.index, failed.call_time = resume.repeat
                    failed.requires_resume, has_moved_task = False, True
        if has_moved_task and (failed_tasks := self._get_failed_tasks(key)):
            self._failed_tasks_by_key[key] = dict(sorted(failed_tasks.items(), key=lambda item: item[1].index))

    def _applies_to(self, resume: _Resume, failure: _Failure, refused_queues: Collection[str]) -> bool | None:
        if resume.queue is None or resume.queue == failure.cause_queue:
            return True
        shares_group = self._lookups.share_group(resume.queue, failure.queue)
        is_refused = resume.queue in refused_queues or failure.queue in refused_queues
        return resume.follows_resumed_failure if shares_group is None and is_refused else shares_group

    def _is_resumed(self, failure: _Failure, refused_queues: Collection[str] = ()) -> bool:
        return any(
            resume.repeat is None and self._applies_to(resume, failure, refused_queues) for resume in failure.resumes
        )

    def _find_conflict(
        self, failed_tasks: Iterable[_FailedTask], tasks: Collection[EncodedTask]
    ) -> tuple[EncodedTask, _FailedTask] | None:
        """Returns the first of `tasks` that cannot take the position of the next failed task, and that task."""
        queue = next((task.queue for task in tasks), "")
        for task, failed in zip(tasks, self._filter_group(failed_tasks, queue), strict=False):
            if (failed.queue, failed.task_key) != (queue, task.task_key) or not failed.is_repeatable:
                return task, failed
        return None

    def _filter_group(self, failures: Iterable[_SomeFailure], queue: str) -> Iterable[_SomeFailure]:
        """A queue whose group is unknown is assumed to share that of every other, which is always safe."""
        return (each for each in failures if self._lookups.may_share_group(each.queue, queue))

    def _get_cause_queue(self, queue: str, cause: _Failure, refused_queues: Collection[str] = ()) -> str:
        """While a later lookup can still show another group, a resume of `cause` must not give up the task."""
        is_refused = queue in refused_queues or cause.queue in refused_queues
        return cause.cause_queue if is_refused or self._lookups.share_group(queue, cause.queue) else queue

    def _reject(self, key: str, call: OrderedCall, cause_queue: str, reason: str) -> FenceqError:
        self._record_tasks(key, call, _Failure(queue=call.queue, cause_queue=cause_queue))
        return _create_rejection(key, reason)

    def _record_tasks(self, key: str, call: OrderedCall, failure: _Failure) -> list[_FailedTask]:
        """Returns the records of the tasks of `call`. Beyond the limit, an earlier one stands for the new tasks."""
        records = []
        for task in call.tasks:
            self._are_all_keys_suspended |= self._failed_task_count >= _MAX_FAILED_TASKS
            if self._are_all_keys_suspended:
                break
            failed_tasks = self._failed_tasks_by_key.setdefault(key, {})
            index = next(self._indexes)
            if failed := failed_tasks.get((task.queue, task.task_key)):
                for resume in failed.resumes:
                    if not failure.resumes or resume.index < failure.resumes[0].index:
                        resume.repeat = resume.repeat or (index, task.call_time)
            elif len(failed_tasks) >= _MAX_FAILED_TASKS_PER_KEY and (
                failed := next((each for each in failed_tasks.values() if _may_stand_for(each, task)), None)
            ):
                failed.requires_resume = True
                continue
            else:
                failed = failed_tasks[task.queue, task.task_key] = _FailedTask(
                    queue=task.queue,
                    cause_queue=failure.cause_queue,
                    resumes=[replace(resume) for resume in failure.resumes],
                    task_key=task.task_key,
                    index=index,
                    call_time=task.call_time,
                )
                self._failed_task_count += 1
            failed.content_digest, failed.checked_time = task.content_digest, monotonic()
            records.append(failed)
        return records

    def _remove_task(self, key: str, task: _FailedTask) -> None:
        failed_tasks = self._failed_tasks_by_key[key]
        del failed_tasks[task.queue, task.task_key]
        self._failed_task_count -= 1
        if not failed_tasks:
            del self._failed_tasks_by_key[key]

    def _get_failed_tasks(self, key: str) -> Mapping[tuple[str, str], _FailedTask]:
        return self._failed_tasks_by_key.get(key, {})

    async def _look_up_groups(self, key: str, call: OrderedCall) -> set[str]:
        """Also decides the pending resumes. Returns the queues whose lookup was refused."""
        failures = self._get_failed_tasks(key).values()
        resumed_queues = {resume.queue for each in failures for resume in each.resumes if resume.queue is not None}
        queues = {call.queue, *(each.queue for each in failures), *resumed_queues}
        refused_queues = await self._lookups.look_up_groups(queues, call.deadline)
        self._decide_resumes(key, refused_queues)
        return refused_queues

    async def _is_committed(self, key: str, task: EncodedTask | _FailedTask, deadline: float) -> bool:
        return await self._lookups.is_committed(key, task.queue, task.task_key, task.content_digest, deadline)


def _may_stand_for(failed: _FailedTask, dropped_task: EncodedTask) -> bool:
    return failed.queue == dropped_task.queue and not failed.resumes


def _describe_suspension(failed: _FailedTask) -> str:
    if failed.resumes:
        return f"the group of queue {failed.queue!r} or of the resumed one is not yet known; repeat the call"
    if failed.requires_resume:
        return f"too many enqueues have failed, or one precedes a restore; resume the key in queue {failed.queue!r}"
    subject = f"the enqueue of task_key {failed.task_key!r} to queue {failed.queue!r}"
    return f"{subject} failed; repeat it or resume the key"


def _create_rejection(key: str, reason: str) -> FenceqError:
    return OrderingKeySuspendedError("UNAVAILABLE", f"ordering_key {key!r} is suspended: {reason}")
