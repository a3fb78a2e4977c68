"""Tests retries, timeouts and connections."""

import asyncio
import re
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import pytest
from conftest import StubBroker, StubHandler

from fenceq import AsyncClient, Client, ClientOptions, FenceqError, TaskRequest


def close_connection(handler: StubHandler) -> None:
    time.sleep(0.05)


def send_success(handler: StubHandler) -> None:
    handler.send_json(200, {})


@pytest.fixture
def test_end() -> Iterator[threading.Event]:
    event = threading.Event()
    yield event
    event.set()


@pytest.mark.parametrize("method", ["PUT", "DELETE", "POST"])
def test_change_is_not_repeated_after_a_lost_response(broker: StubBroker, client: Client, method: str) -> None:
    broker.script = [close_connection, send_success]
    with pytest.raises(FenceqError, match="OUTCOME_UNKNOWN"):
        client.call_api(method, "/v1/queues/q", {})
    assert len(broker.requests) == 1


def test_read_reports_the_answer_after_a_lost_response(broker: StubBroker, client: Client) -> None:
    broker.script = [close_connection]
    with pytest.raises(FenceqError) as failure:
        client.get_task("q", "charge")
    assert failure.value.code == "TASK_NOT_FOUND"


def test_broker_decides_whether_an_error_is_retryable(broker: StubBroker, client: Client) -> None:
    broker.script = [lambda handler: handler.send_json(409, {"code": "PREDECESSOR_MISSING", "retryable": True})]
    assert client.call_api("POST", "/v1/queues/q/tasks", {}) == {}
    assert len(broker.requests) == 2


def test_retry_asks_for_the_rest_of_a_wait(broker: StubBroker, client: Client) -> None:
    def refuse_after_delay(handler: StubHandler) -> None:
        time.sleep(0.05)
        handler.send_json(503, {"code": "UNAVAILABLE", "retryable": True})

    broker.script = [close_connection, send_success, refuse_after_delay, send_success]
    client.get_task("q", "charge", wait=timedelta(seconds=20))
    client.call_api("POST", "/v1/leases", {"waitMillis": 20_000})
    _, (_, path, _), _, (_, _, fields) = broker.requests
    assert int(re.findall(r"waitMillis=(\d+)", path)[0]) <= 19_950
    assert fields["waitMillis"] <= 19_950


@pytest.mark.parametrize(
    ("method", "path", "fields"),
    [("GET", "/v1/groups/g/events?waitMillis=60000", None), ("POST", "/v1/leases", {"waitMillis": 60_000})],
)
def test_wait_of_call_api_extends_its_timeouts(
    broker: StubBroker, monkeypatch: pytest.MonkeyPatch, method: str, path: str, fields: dict[str, int] | None
) -> None:
    def answer_after_delay(handler: StubHandler) -> None:
        time.sleep(0.3)
        handler.send_json(200, {"hasWaited": True})

    monkeypatch.setattr("fenceq._transport._RESPONSE_TIMEOUT_SECONDS", 0.1)
    broker.script = [answer_after_delay]
    with Client(broker.address, ClientOptions(call_timeout=timedelta(seconds=0.1))) as client:
        assert client.call_api(method, path, fields) == {"hasWaited": True}


def test_arriving_body_needs_no_probe(broker: StubBroker, client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    def send_slowly(handler: StubHandler) -> None:
        monkeypatch.setattr(StubHandler, "do_GET", close_connection)
        handler.send_json(200, {})
        for _ in range(40):
            time.sleep(0.05)
            handler.wfile.write(b" ")

    broker.script = [send_slowly]
    assert client.call_api("POST", "/v1/leases", {}) == {}


def test_large_request_leaves_the_connections_to_a_lost_broker(
    broker: StubBroker, test_end: threading.Event, monkeypatch: pytest.MonkeyPatch
) -> None:
    connection_count = 16
    all_connected = threading.Barrier(connection_count)
    ignored_requests = []

    def answer_and_fall_silent(handler: StubHandler) -> None:
        all_connected.wait(60)
        handler.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
        ignored_requests.append(handler.rfile.readline())
        test_end.wait(60)

    # The responses on other connections would suppress the probes.
    monkeypatch.setattr("fenceq._transport._SILENCE_SECONDS", 60)
    broker.script = [answer_and_fall_silent] * connection_count
    with Client(broker.address) as client, ThreadPoolExecutor(connection_count) as executor:
        list(executor.map(lambda _: client.call_api("POST", "/v1/other", {}), range(connection_count)))
        monkeypatch.setattr("fenceq._transport._RESPONSE_TIMEOUT_SECONDS", 0.5)
        assert client.enqueue_task("q", TaskRequest("charge", bytes(1 << 20))).task_id == 1
    assert len([line for line in ignored_requests if line.startswith(b"POST")]) == 1


def test_upload_that_a_proxy_buffers_is_sent_once(broker: StubBroker, test_end: threading.Event) -> None:
    link_bytes_per_second = 150_000

    def answer_after_transfer(handler: StubHandler) -> None:
        test_end.wait(int(handler.headers["Content-Length"]) / link_bytes_per_second)
        handler.answer_change(next(request for _, _, request in broker.requests))

    broker.script = [answer_after_transfer] * 4
    with Client(broker.address) as client:
        client.enqueue_task("q", TaskRequest("charge", bytes(1 << 20)))

    assert len([request for _, _, request in broker.requests if request["tasks"]]) == 1


@pytest.mark.xfail(strict=True, raises=FenceqError, reason="the link probe takes the round trip for transfer time")
def test_large_request_to_a_lost_broker_is_repeated_despite_a_long_round_trip(
    broker: StubBroker, test_end: threading.Event, monkeypatch: pytest.MonkeyPatch
) -> None:
    def answer_after_round_trip(handler: StubHandler) -> None:
        test_end.wait(0.3)
        handler.answer_change(next(request for _, _, request in broker.requests))

    monkeypatch.setattr("fenceq._transport._RESPONSE_TIMEOUT_SECONDS", 6.0)
    broker.script = [lambda _: test_end.wait(60), *[answer_after_round_trip] * 4]
    with Client(broker.address, ClientOptions(call_timeout=timedelta(seconds=15))) as client:
        assert client.enqueue_task("q", TaskRequest("charge", bytes(1 << 20))).task_id == 1


def test_failure_before_the_connection_moves_to_the_next_broker(
    broker: StubBroker, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def call_api(closed_address: str) -> None:
        options = ClientOptions(preferred_address=closed_address)
        async with AsyncClient([closed_address, broker.address], options) as client:
            assert await client.call_api("POST", "/v1/other", {}) == {}

    # Like the certificate error of aiohttp 3.12, the resulting error has no attribute os_error.
    monkeypatch.delattr("aiohttp.ClientConnectorError.os_error")
    with socket.socket() as unlistening:
        unlistening.bind(("127.0.0.1", 0))
        asyncio.run(call_api(f"127.0.0.1:{unlistening.getsockname()[1]}"))


def test_token_file_may_begin_with_a_byte_order_mark(broker: StubBroker, tmp_path: Path) -> None:
    (tmp_path / "token").write_text("ID.secret\r\n", "utf-8-sig")
    broker.script = [lambda handler: handler.send_json(200, {"header": handler.headers["Authorization"]})]
    with Client(broker.address, ClientOptions(token_file=tmp_path / "token")) as client:
        assert client.call_api("GET", "/v1/status") == {"header": "Bearer ID.secret"}
