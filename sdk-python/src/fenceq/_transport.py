"""Sends single HTTP requests, and chooses the broker. See journal/python-and-go-sdks.md."""

import asyncio
import contextlib
import json
import logging
import os
import random
import re
import ssl
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from time import monotonic
from typing import Any

import aiohttp
from yarl import URL

from ._connector import Connector, start_request
from ._errors import FenceqError, OrderingKeySuspendedError
from ._options import ClientOptions

JsonObject = dict[str, Any]

logger = logging.getLogger("fenceq")

_MAX_BODY_BYTES = 8 << 20
# The response timeout restarts whenever the socket has accepted this much.
_UPLOAD_CHUNK_BYTES = 128 << 10
# A broker works on a request for 5 s, beyond its wait and its transfer.
_RESPONSE_TIMEOUT_SECONDS = 7.0
# A proxy's buffer can hide an upload's progress. For this long after a slow one, timeouts allow for the minimum rate.
_SLOW_UPLOAD_SECONDS = 60.0
_MIN_LINK_BYTES_PER_SECOND = 32 << 10
# A broker reads all of this request, and refuses it. It takes a second at the minimum rate.
_LINK_PROBE_BODY = b'{"tasks":[]}'.ljust(_MIN_LINK_BYTES_PER_SECOND)
_BODY_TIMEOUT_SECONDS = 90.0
# Above the wait of a poll, so that an idle worker sends no probes.
_SILENCE_SECONDS = 1.25
_MIN_PROBE_TIMEOUT_SECONDS = 1.0
_MAX_PROBE_TIMEOUT_SECONDS = 8.0
_TOKEN_REFRESH_SECONDS = 1.0
_ADDRESS_PATTERN = re.compile(r"([\w.-]+|\[[\da-fA-F:.]+\]):\d{1,5}", re.ASCII)

_encoder = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))


def encode_json(fields: JsonObject) -> bytes:
    return _encoder.encode({name: value for name, value in fields.items() if value is not None}).encode()


def parse_problem(problem: JsonObject) -> FenceqError:
    if problem["code"] == "UNAVAILABLE" and not problem.get("retryable"):  # The call precedes a restore.
        return OrderingKeySuspendedError("UNAVAILABLE", f"{problem.get('detail')}; resume the key")
    return FenceqError(problem["code"], problem.get("detail", ""), is_retryable=problem.get("retryable"))


@dataclass(eq=False)
class Broker:
    url: str
    request_timeouts: set[asyncio.Timeout] = field(default_factory=set)
    """One for each request in flight."""
    silence_start: float = 0.0
    probe_timeout_seconds: float = _MIN_PROBE_TIMEOUT_SECONDS
    monitor: asyncio.Task[None] | None = None

    @property
    def has_failed_probe(self) -> bool:
        return self.probe_timeout_seconds > _MIN_PROBE_TIMEOUT_SECONDS

    def record_response(self) -> None:
        self.silence_start = monotonic()
        self.probe_timeout_seconds = _MIN_PROBE_TIMEOUT_SECONDS


class Transport:
    def __init__(self, addresses: str | Sequence[str], options: ClientOptions) -> None:
        address_list = [part.strip() for part in (addresses.split(",") if isinstance(addresses, str) else addresses)]
        if not address_list or not all(map(_ADDRESS_PATTERN.fullmatch, address_list)):
            raise ValueError(f"addresses must have the form HOST:PORT, but are {address_list}")
        if options.preferred_address not in (None, *address_list):
            raise ValueError(f"preferred_address={options.preferred_address} is not among {address_list}")
        self._tls = None if options.tls_ca_file is None else ssl.create_default_context(cafile=options.tls_ca_file)
        self._brokers = [Broker(f"{'https' if self._tls else 'http'}://{address}") for address in address_list]
        self.broker = self._brokers[address_list.index(options.preferred_address or random.choice(address_list))]
        self._token_file = options.token_file
        self._token_read_time = monotonic()
        self._headers = _create_headers(options.token if self._token_file is None else _read_token(self._token_file))
        self._slow_upload_deadline = 0.0
        self._session: aiohttp.ClientSession | None = None
        self._is_closed = False

    async def send_request(
        self,
        broker: Broker,
        method: str,
        path: str,
        body: bytes | None = None,
        wait_seconds: float = 0,
        call_headers: dict[str, str] | None = None,
    ) -> JsonObject:
        """Makes one try. After a failure that another broker might not have, `self.broker` is the next one."""
        body_bytes = len(body or b"")
        if body_bytes > _MAX_BODY_BYTES:
            raise FenceqError("PAYLOAD_TOO_LARGE", f"the request has {body_bytes} bytes, of at most {_MAX_BODY_BYTES}")
        session = self._get_session()
        timeout = asyncio.timeout(None)
        response_seconds = _RESPONSE_TIMEOUT_SECONDS + wait_seconds
        is_link_slow = monotonic() < self._slow_upload_deadline
        if is_link_slow:
            response_seconds += body_bytes / _MIN_LINK_BYTES_PER_SECOND

        def restart_timeout(seconds: float) -> None:
            if timeout in broker.request_timeouts and not timeout.expired():
                timeout.reschedule(asyncio.get_running_loop().time() + seconds)

        async def stream_body(content: bytes) -> AsyncIterator[bytes]:
            for offset in range(0, len(content), _UPLOAD_CHUNK_BYTES):
                yield content[offset : offset + _UPLOAD_CHUNK_BYTES]
                restart_timeout(response_seconds)

        async def extend_timeout_for_link() -> None:
            """Without it, a buffered upload would look like a lost broker behind a load balancer."""
            nonlocal response_seconds
            await asyncio.sleep(response_seconds / 2)
            transfer_seconds = await self._estimate_transfer_seconds(broker, body_bytes)
            response_seconds += transfer_seconds
            restart_timeout((timeout.when() or 0) - asyncio.get_running_loop().time() + transfer_seconds)

        headers = self._get_headers()
        if call_headers:
            headers = {**headers, **call_headers}
        data: bytes | AsyncIterator[bytes] | None = body
        if body and body_bytes > _UPLOAD_CHUNK_BYTES:
            data, headers = stream_body(body), {**headers, "Content-Length": str(body_bytes)}
        start_time, state = monotonic(), start_request()
        needs_link_probe = body_bytes > _MIN_LINK_BYTES_PER_SECOND and not is_link_slow
        link_probe = asyncio.create_task(extend_timeout_for_link()) if needs_link_probe else None
        try:
            async with timeout:
                self._monitor_request(broker, timeout)
                restart_timeout(response_seconds)
                url = URL(broker.url + path, encoded=True)
                async with session.request(method, url, data=data, headers=headers, allow_redirects=False) as response:
                    if not response.content.is_eof():
                        restart_timeout(_BODY_TIMEOUT_SECONDS)
                    return _parse_response(response.status, await _read_body(broker, response))
        except FenceqError as error:
            failure = error
        except Exception as error:
            if isinstance(error, TimeoutError):
                # Behind a load balancer, the idle connections can lead to the same lost broker.
                self._discard_connections()
            # Some of these errors hold the request's headers, so only the type is kept.
            reason = error if isinstance(error, aiohttp.ClientConnectorError) else type(error).__name__
            if state.is_connected:
                failure = FenceqError("OUTCOME_UNKNOWN", f"{broker.url} did not answer: {reason}")
            else:
                failure = FenceqError("UNAVAILABLE", f"cannot connect to {broker.url}: {reason}")
        finally:
            broker.request_timeouts.discard(timeout)
            if link_probe:
                link_probe.cancel()
            if body_bytes > _MIN_LINK_BYTES_PER_SECOND and monotonic() - start_time >= _RESPONSE_TIMEOUT_SECONDS:
                self._slow_upload_deadline = monotonic() + _SLOW_UPLOAD_SECONDS
        self.record_failure(broker, failure)
        raise failure

    async def _estimate_transfer_seconds(self, broker: Broker, body_bytes: int) -> float:
        """Extrapolates from a probe on a new connection. Returns 0 if that fails."""
        self._discard_connections()
        start_request()
        start_time = monotonic()
        try:
            url, headers = broker.url + "/v1/tasks", self._get_headers()
            async with self._get_session().post(url, data=_LINK_PROBE_BODY, headers=headers, allow_redirects=False):
                return min(monotonic() - start_time, 1) * body_bytes / len(_LINK_PROBE_BODY)
        except (aiohttp.ClientError, OSError, RuntimeError):
            return 0

    def record_failure(self, broker: Broker, failure: FenceqError) -> None:
        if broker is self.broker and failure.code in ("UNAVAILABLE", "OUTCOME_UNKNOWN"):
            self.broker = self._brokers[(self._brokers.index(broker) + 1) % len(self._brokers)]
            logger.info("Continuing at %s after %s", self.broker.url, failure)

    async def close(self) -> None:
        self._is_closed = True
        monitors = [broker.monitor for broker in self._brokers if broker.monitor]
        for monitor in monitors:
            monitor.cancel()
        await asyncio.gather(*monitors, return_exceptions=True)
        if self._session:
            await self._session.close()

    def _get_session(self) -> aiohttp.ClientSession:
        if self._is_closed:
            raise RuntimeError("the client is closed")
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=Connector(self._tls), timeout=aiohttp.ClientTimeout(), cookie_jar=aiohttp.DummyCookieJar()
            )
        return self._session

    def _discard_connections(self) -> None:
        if self._session and isinstance(connector := self._session.connector, Connector):
            connector.discard_connections()

    def _get_headers(self) -> dict[str, str]:
        if self._token_file is not None and monotonic() - self._token_read_time >= _TOKEN_REFRESH_SECONDS:
            self._token_read_time = monotonic()
            try:
                self._headers = _create_headers(_read_token(self._token_file))
            except (OSError, ValueError):
                logger.warning("Keeping the previous token, because %s is unreadable or invalid", self._token_file)
        return self._headers

    def _monitor_request(self, broker: Broker, timeout: asyncio.Timeout) -> None:
        if not broker.request_timeouts:
            broker.silence_start = monotonic()
        broker.request_timeouts.add(timeout)
        if broker.monitor is None or broker.monitor.done():
            broker.monitor = asyncio.create_task(self._monitor_broker(broker))

    async def _monitor_broker(self, broker: Broker) -> None:
        """Ends the requests of a broker that is silent and fails a probe, as a paused or unreachable one does."""
        while broker.request_timeouts:
            remaining_seconds = broker.silence_start + _SILENCE_SECONDS - monotonic()
            if remaining_seconds > 0:
                await asyncio.sleep(remaining_seconds)
                continue
            probe_start = monotonic()
            start_request()
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with asyncio.timeout(broker.probe_timeout_seconds):
                    async with self._get_session().get(broker.url + "/healthz", allow_redirects=False) as response:
                        await response.read()
                    if response.status < 500:
                        broker.record_response()
            if broker.silence_start < probe_start:
                # On a slow link, the requests themselves can delay the probe, so the next one gets more time.
                broker.probe_timeout_seconds = min(2 * broker.probe_timeout_seconds, _MAX_PROBE_TIMEOUT_SECONDS)
                while broker.request_timeouts:
                    if not (timeout := broker.request_timeouts.pop()).expired():
                        timeout.reschedule(0)


async def _read_body(broker: Broker, response: aiohttp.ClientResponse) -> bytes:
    """Any byte ends a silence, because on a slow link a probe waits behind the body."""
    chunks = []
    broker.silence_start = monotonic()
    async for chunk in response.content.iter_any():
        broker.silence_start = monotonic()
        chunks.append(chunk)
    broker.record_response()
    return b"".join(chunks)


def _read_token(token_file: str | os.PathLike[str]) -> str:
    """Drops a byte order mark. The text of a UnicodeError would quote the token."""
    return Path(token_file).read_text("utf-8-sig", errors="replace")


def _create_headers(token: str | None) -> dict[str, str]:
    headers = {"Content-Type": "application/json"}
    if token is None:
        return headers
    if not re.fullmatch(r"[!-~]+", token.strip()):
        raise ValueError("the token must be one word of printable ASCII characters")
    return {**headers, "Authorization": f"Bearer {token.strip()}"}


def _parse_response(status: int, body: bytes) -> JsonObject:
    with contextlib.suppress(ValueError):
        document = json.loads(body)
        if isinstance(document, dict) and status == 200:
            return document
        if isinstance(document, dict) and "code" in document and "retryable" in document:
            raise parse_problem(document)
    is_refusal = 300 <= status < 500 and status not in (408, 429)
    detail = f"the response with HTTP status {status} is not a broker's"
    raise FenceqError("INVALID_ARGUMENT" if is_refusal else "OUTCOME_UNKNOWN", detail)
