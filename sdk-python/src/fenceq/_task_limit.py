"""Keeps handlers that compute from starving the event loop, which must extend their leases.

At each system call, the loop waits for the GIL behind every computing thread, and each lease needs several such calls.
Further handlers would add no throughput. See journal/bugs/sdks/python-computing-handlers.md.
"""

import time

_MIN_LIMIT = 16
# Four of the interpreter's default switch intervals
_MAX_GIL_WAIT_SECONDS = 0.02
# The GIL has no queue, so a single wait can be short by chance.
_SAMPLES_BEFORE_GROWTH = 5


class TaskLimit:
    """The number of tasks that a worker may hold. It grows toward `concurrency` while there is a backlog."""

    def __init__(self, concurrency: int) -> None:
        self._concurrency = concurrency
        self._min_limit = self._limit = min(concurrency, _MIN_LIMIT)
        self._has_backlog = False

    def count_free_slots(self, task_count: int) -> int:
        """Adjusts the limit, so call it once per poll, after the handlers of the previous poll have started."""
        if self._concurrency > self._min_limit:
            # At its limit, a worker makes no poll that could show a backlog.
            may_grow = (self._has_backlog or task_count >= self._limit) and self._limit < self._concurrency
            sample_count = _SAMPLES_BEFORE_GROWTH if may_grow else 1
            if any(_measure_gil_wait_seconds() > _MAX_GIL_WAIT_SECONDS for _ in range(sample_count)):
                self._limit = max(self._min_limit, self._limit // 2)
            elif may_grow:
                self._limit = min(self._concurrency, self._limit * 3 // 2)
        return max(0, self._limit - task_count)

    def record_poll(self, *, is_full: bool) -> None:
        self._has_backlog = is_full


def _measure_gil_wait_seconds() -> float:
    """Counts only the time in which other threads of the process ran, so that a throttled CPU has no effect."""
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    time.sleep(0)
    return min(time.monotonic() - start_time, time.process_time() - start_cpu_time)
