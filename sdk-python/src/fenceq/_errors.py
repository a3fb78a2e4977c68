from datetime import timedelta

# For the errors that the SDK itself creates. A broker's error says whether it is retryable.
_RETRYABLE_CODES = frozenset({"OVERLOADED", "UNAVAILABLE", "OUTCOME_UNKNOWN"})


class FenceqError(Exception):
    """The final failure of a call. `code` is one of the API's error codes."""

    def __init__(self, code: str, detail: str, *, is_retryable: bool | None = None) -> None:
        super().__init__(code, detail)
        self.code = code
        self.detail = detail
        self._is_retryable = code in _RETRYABLE_CODES if is_retryable is None else is_retryable

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"

    @property
    def is_retryable(self) -> bool:
        return self._is_retryable

    @property
    def is_outcome_unknown(self) -> bool:
        """Whether the call may have been applied, or may still be."""
        return self.code == "OUTCOME_UNKNOWN"

    def _with_unknown_outcome(self) -> "FenceqError":
        return self if self.is_outcome_unknown else type(self)("OUTCOME_UNKNOWN", str(self))


class OrderingKeySuspendedError(FenceqError):
    """An earlier enqueue of the ordering key has failed. Repeat the failed calls in order, or resume the key."""

    @property
    def is_retryable(self) -> bool:
        return False


class TaskFailedError(Exception):
    """Raised by a handler. `retry_delay` replaces the queue's backoff; `permanent` blocks the ordering key."""

    def __init__(self, message: str, *, retry_delay: timedelta | None = None, permanent: bool = False) -> None:
        super().__init__(message)
        self._fields = {"permanent": permanent, "retryDelayMillis": convert_to_millis(retry_delay)}


class TaskReleasedError(Exception):
    """Raised by a handler to run the task again after `delay`. It does not count as a failure."""

    def __init__(self, delay: timedelta | None = None) -> None:
        super().__init__()
        self._fields = {"delayMillis": convert_to_millis(delay)}


def convert_to_millis(duration: timedelta | None) -> int | None:
    """Rounds up, so that no delay is shorter than requested."""
    return None if duration is None else -(-duration // timedelta(milliseconds=1))
