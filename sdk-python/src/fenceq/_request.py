import hashlib
import re
from base64 import b64decode, b64encode
from collections.abc import Mapping
from dataclasses import KW_ONLY, dataclass, field
from datetime import UTC, datetime, timedelta
from time import monotonic
from urllib.parse import quote, urlencode

from ._errors import FenceqError, convert_to_millis
from ._transport import JsonObject, encode_json

EPOCH = datetime.fromtimestamp(0, UTC)

_TRACEPARENT_PATTERN = re.compile(
    r"(?!ff|00.{54})[0-9a-f]{2}-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}(-[!-~]{0,200})?"
)
_TRACESTATE_PATTERN = re.compile(r"[\t -~]{1,512}")


@dataclass(frozen=True, slots=True)
class TaskRequest:
    task_key: str
    """Enqueueing the same queue, ordering key and task key again creates no second task."""
    payload: bytes | str = field(repr=False)
    """A string is encoded as UTF-8."""
    _: KW_ONLY
    ordering_key: str | None = None
    """Tasks with one ordering key, in all queues of an ordering group, are handled one at a time and in order."""
    fairness_key: str | None = None
    """The ready tasks of a queue take turns by this key, such as a merchant's ID."""
    headers: Mapping[str, str] | None = field(default=None, repr=False)
    delay: timedelta | None = None
    """The task is not handed out before this delay has passed, and holds its ordering key meanwhile."""
    run_at: datetime | None = None
    """Instead of `delay`: the earliest hand-out. It must have a time zone."""
    schedule_at: datetime | None = None
    """Instead of a delay: the task joins its ordering key's order only at this time. It must have a time zone."""
    trace_context: Mapping[str, str] | None = None
    """A carrier of the W3C `traceparent` and `tracestate`. Invalid values are dropped."""


@dataclass(frozen=True, slots=True)
class EnqueueResult:
    task_id: int
    """0 for a scheduled task."""
    partition: int
    duplicate: bool
    """An earlier call, or an earlier try of this one, has created the task."""
    state: str


@dataclass(frozen=True, slots=True)
class EncodedTask:
    """A snapshot of a request. An invalid one has a `refusal`, and still suspends its ordering key."""

    queue: str
    task_key: str
    ordering_key: str | None
    json: bytes = b""
    content_digest: int | None = None
    refusal: FenceqError | None = None
    call_time: float = field(default_factory=monotonic)


def _convert_to_text(value: object) -> str:
    """Returns the characters of a string as JSON has them, whereas str() of a (str, Enum) member is "Class.MEMBER".

    A value of another type stands for the text that a corrected call would pass.
    """
    return str.__str__(value) if isinstance(value, str) else str(value)


def encode_task(queue: str, request: TaskRequest) -> EncodedTask:
    ordering_key = None if request.ordering_key is None else _convert_to_text(request.ordering_key)
    identity = _convert_to_text(queue), _convert_to_text(request.task_key), ordering_key
    try:
        payload = _encode_payload(request.payload)
        fields = {
            "queue": queue,
            "taskKey": request.task_key,
            "orderingKey": request.ordering_key,
            "fairnessKey": request.fairness_key,
            "runAt": _convert_to_epoch_millis("run_at", request.run_at),
            "scheduleAt": _convert_to_epoch_millis("schedule_at", request.schedule_at),
            **encode_content(request.headers, request.delay, request.trace_context),
        }
        digest = hashlib.sha256(len(payload).to_bytes(8) + payload + (ordering_key or "").encode()).digest()
        # The JSON encoder would scan the payload for characters to escape.
        encoded = b'{"payloadBase64":"%b",%b' % (b64encode(payload), encode_json(fields)[1:])
        return EncodedTask(*identity, encoded, int.from_bytes(digest[:8]))
    except (AttributeError, TypeError, ValueError) as error:
        # The text of a UnicodeError quotes the payload.
        detail = "a string of the task is not valid Unicode" if isinstance(error, UnicodeError) else str(error)
        return EncodedTask(*identity, refusal=FenceqError("INVALID_ARGUMENT", detail))


def _encode_payload(payload: bytes | str) -> bytes:
    if isinstance(payload, str):
        return payload.encode()
    if isinstance(payload, bytes | bytearray | memoryview):
        return bytes(payload)
    raise TypeError(f"payload must be bytes or str, but is {type(payload).__name__}")


def encode_base64(payload: bytes | str) -> str:
    return b64encode(_encode_payload(payload)).decode()


def decode_bytes(fields: JsonObject, name: str) -> bytes:
    """A response has the field `name` for valid UTF-8, and otherwise another for Base64."""
    return b64decode(fields[f"{name}Base64"]) if f"{name}Base64" in fields else fields.get(name, "").encode()


def encode_content(
    headers: Mapping[str, str] | None, delay: timedelta | None, trace_context: Mapping[str, str] | None
) -> JsonObject:
    """Returns the fields that a task and a next step have in common, except the payload."""
    return {
        "headers": {**(headers or {}), **filter_trace_context(trace_context or {})} or None,
        "delayMillis": convert_to_millis(delay),
    }


def filter_trace_context(carrier: Mapping[str, str]) -> dict[str, str]:
    """Drops invalid values, as the standard demands: they often come from other programs, and must not fail a task."""
    parent, state = carrier.get("traceparent") or "", carrier.get("tracestate") or ""
    if not _TRACEPARENT_PATTERN.fullmatch(parent):
        return {}
    return {"traceparent": parent} | ({"tracestate": state} if _TRACESTATE_PATTERN.fullmatch(state) else {})


def format_path(*segments: str, **query: object) -> str:
    """Returns the path /v1/queues/SEGMENT/..., with the query parameters that are not None."""
    texts = {name: _convert_to_text(value) for name, value in query.items() if value is not None}
    parameters = urlencode(texts, quote_via=quote)
    return "/v1/queues/" + "/".join(quote(segment, safe="") for segment in segments) + (parameters and f"?{parameters}")


def _convert_to_epoch_millis(name: str, time: datetime | None) -> int | None:
    if time is not None and time.utcoffset() is None:
        raise ValueError(f"{name} must have a time zone, but is {time}")
    return None if time is None else convert_to_millis(time - EPOCH)
