import threading
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import datetime, timedelta

from ._errors import convert_to_millis
from ._request import EPOCH, decode_bytes, encode_base64, encode_content, filter_trace_context
from ._transport import JsonObject, encode_json


@dataclass(frozen=True, slots=True)
class Signal:
    name: str
    payload: bytes = field(repr=False)
    timed_out: bool
    """The step runs without the signal, and `payload` is empty."""


class Task:
    """One attempt of a task, as its handler receives it."""

    def __init__(self, fields: JsonObject) -> None:
        self.queue: str = fields["queue"]
        self.task_key: str = fields["taskKey"]
        self.ordering_key: str | None = fields.get("orderingKey")
        self.payload: bytes = decode_bytes(fields, "payload")
        self.headers: Mapping[str, str] = fields.get("headers", {})
        self.task_id: int = int(fields["taskId"])
        self.attempt: int = fields["attempt"]
        """Starts at 1. The fencing token (task_id, attempt) increases per ordering key."""
        self.idempotency_key: str = fields["idempotencyKey"]
        """The same in every attempt of a step."""
        self.partition: int = fields["partition"]
        self.step: int = fields.get("step", 1)
        self.enqueued_at: datetime = EPOCH + timedelta(milliseconds=fields["enqueuedAt"])
        self.signal: Signal | None = None
        """Present if this step has awaited a signal."""
        if signal := fields.get("signal"):
            self.signal = Signal(signal["name"], decode_bytes(signal, "payload"), signal.get("timedOut", False))
        self.cancellation = threading.Event()
        """Set when the lease may be lost, at the attempt timeout, and at the shutdown timeout."""
        self._completion: JsonObject = {}

    def __repr__(self) -> str:
        return f"Task(queue={self.queue!r}, task_id={self.task_id}, attempt={self.attempt})"

    @property
    def trace_context(self) -> dict[str, str]:
        return filter_trace_context(self.headers)

    def continue_with(
        self,
        queue: str,
        payload: bytes | str,
        *,
        headers: Mapping[str, str] | None = None,
        delay: timedelta | None = None,
        await_signal: tuple[str, timedelta] | None = None,
    ) -> None:
        """Sets the next step, which starts if the handler returns normally. It inherits only the trace context.

        `await_signal` is a name and a timeout. Instead of a delay, the step waits for that signal or for the timeout.
        """
        if "nextStep" in self._completion:
            raise RuntimeError(f"{self} already has a next step")
        trace_context = None if headers and "traceparent" in headers else self.headers
        step = {
            "queue": queue,
            "payloadBase64": encode_base64(payload),
            **encode_content(headers, delay, trace_context),
        }
        if await_signal:
            step["awaitSignal"] = {"name": await_signal[0], "timeoutMillis": convert_to_millis(await_signal[1])}
        encode_json(step)  # An invalid argument must fail in the handler.
        self._completion["nextStep"] = step

    def set_result(self, result: bytes | str) -> None:
        """Sets up to 4 KiB that are kept with the task if the handler returns normally. It excludes a next step."""
        self._completion["resultBase64"] = encode_base64(result)
