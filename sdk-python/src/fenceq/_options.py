import os
from dataclasses import dataclass, field
from datetime import timedelta


@dataclass(frozen=True, kw_only=True)
class ClientOptions:
    call_timeout: timedelta = timedelta(seconds=30)
    """Limits a call with all its retries."""
    max_pending_bytes: int = 64 << 20
    """An enqueue beyond this fails with OVERLOADED. A task counts as its encoded size plus 512 bytes."""
    preferred_address: str | None = None
    """The address to try first. By default, a random one."""
    tls_ca_file: str | os.PathLike[str] | None = None
    """Enables TLS, and trusts only the authorities in this PEM file."""
    token: str | None = field(default=None, repr=False)
    token_file: str | os.PathLike[str] | None = None
    """Instead of `token`. The file is read again every second while the client sends requests."""

    def __post_init__(self) -> None:
        _require_positive("call_timeout", self.call_timeout.total_seconds())
        _require_positive("max_pending_bytes", self.max_pending_bytes)
        if self.token is not None and self.token_file is not None:
            raise ValueError("token and token_file exclude each other")


@dataclass(frozen=True, kw_only=True)
class WorkerOptions:
    concurrency: int = 16
    """The number of handlers that may run at once."""
    lease_duration: timedelta | None = None
    """How long a task waits after its worker has died. By default, the queue's."""
    attempt_timeout: timedelta = timedelta(minutes=15)
    """Cancels the handler. The task fails unless the handler still returns normally."""
    shutdown_timeout: timedelta = timedelta(seconds=30)
    """How long a stopped worker waits for its handlers and their outcomes."""
    worker_id: str = field(default_factory=lambda: f"pid-{os.getpid()}")
    """Shown in task histories."""

    def __post_init__(self) -> None:
        _require_positive("concurrency", self.concurrency)
        _require_positive("attempt_timeout", self.attempt_timeout.total_seconds())
        _require_positive("shutdown_timeout", self.shutdown_timeout.total_seconds())


def _require_positive(name: str, value: float) -> None:
    if value <= 0:
        raise ValueError(f"{name} must be positive, but is {value}")
