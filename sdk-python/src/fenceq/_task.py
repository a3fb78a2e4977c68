import threading
from base64 import b64decode, b64encode
from collections.abc import Mapping
from datetime import datetime, timedelta

from ._request import EPOCH, encode_content, encode_payload, filter_trace_context
from ._transport import JsonObject, encode_json


class Task:
    """One attempt of a task, as its handler receives it."""

    def __init__(self, fields: JsonObject) -> None:
        self.queue: str = fields["queue"]
        self.task_key: str = fields["taskKey"]
        self.ordering_key: str | None = fields.get("orderingKey")
        self.payload: bytes = _decode_payload(fields)
        self.headers: Mapping[str, str] = fields.get("headers", {})
        self.task_id: int = int(fields["taskId"])
        self.attempt: int = fields["attempt"]
        """Starts at 1. The fencing token (task_id, attempt) increases per ordering key."""
        self.idempotency_key: str = fields["idempotencyKey"]
        """The same in every attempt of a step."""
        self.partition: int = fields["partition"]
        self.step: int = fields.get("step", 1)
        self.enqueued_at: datetime = EPOCH + timedelta(milliseconds=fields["enqueuedAt"])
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
    ) -> None:
        """Sets the next step, which starts if the handler returns normally. It inherits only the trace context."""
        if "nextStep" in self._completion:
            raise RuntimeError(f"{self} already has a next step")
        trace_context = None if headers and "traceparent" in headers else self.headers
        step = {
            "queue": queue,
            "payloadBase64": b64encode(encode_payload(payload)).decode(),
            **encode_content(headers, delay, trace_context),
        }
        encode_json(step)  # An invalid argument must fail in the handler.
        self._completion["nextStep"] = step


def _decode_payload(fields: JsonObject) -> bytes:
    return b64decode(fields["payloadBase64"]) if "payloadBase64" in fields else fields.get("payload", "").encode()
