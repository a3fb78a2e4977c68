"""Tests of the bugs in docs/known-issues.md. Each asserts the correct behavior."""

from contextlib import suppress
from time import sleep

import pytest
from conftest import StubBroker, StubHandler

from fenceq import Client, TaskRequest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a buffered upload looks like a lost broker")
def test_upload_that_a_proxy_buffers_is_sent_once(broker: StubBroker, monkeypatch: pytest.MonkeyPatch) -> None:
    def answer_after_transfer(handler: StubHandler) -> None:
        sleep(2)
        with suppress(OSError):
            handler.send_json(
                200, {"results": [{"task": {"taskId": "1", "partition": 0, "duplicate": False, "state": "ready"}}]}
            )

    monkeypatch.setattr("fenceq._transport._RESPONSE_TIMEOUT_SECONDS", 0.2)
    broker.script = [answer_after_transfer]
    with Client(broker.address) as client:
        client.enqueue_task("q", TaskRequest("charge", bytes(1 << 20)))

    assert len(broker.requests) == 1
