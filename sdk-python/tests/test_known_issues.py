"""Tests of the bugs in docs/known-issues.md. Each asserts the correct behavior."""

import threading
import time
from contextlib import suppress

import pytest
from conftest import StubBroker, StubHandler

from fenceq import Client, TaskRequest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the link probe waits behind the upload")
def test_upload_that_a_tunnel_buffers_is_sent_once(broker: StubBroker, monkeypatch: pytest.MonkeyPatch) -> None:
    link_bytes_per_second = 350_000
    link = threading.Lock()

    def answer_after_transfer(handler: StubHandler) -> None:
        with link:
            time.sleep(int(handler.headers["Content-Length"]) / link_bytes_per_second)
        with suppress(OSError):
            handler.answer_change(broker.requests[0][2])

    monkeypatch.setattr("fenceq._transport._RESPONSE_TIMEOUT_SECONDS", 2)
    broker.script = [answer_after_transfer] * 4
    with Client(broker.address) as client:
        client.enqueue_task("q", TaskRequest("charge", bytes(1 << 20)))

    assert len([request for _, _, request in broker.requests if request["tasks"]]) == 1
