import json
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from queue import SimpleQueue
from typing import Any

import pytest

from fenceq import Client

LEASED_TASK = {
    "queue": "q",
    "taskKey": "charge",
    "taskId": "1",
    "attempt": 1,
    "partition": 0,
    "idempotencyKey": "i",
    "payloadBase64": "/w==",
    "enqueuedAt": 0,
    "leaseMillis": 60_000,
    "receipt": "r",
}


class StubBroker(ThreadingHTTPServer):
    """Commits every enqueue, refuses requests that name the queue "foreign", and hands out one task."""

    request_queue_size = 128

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), StubHandler)
        self.address = f"127.0.0.1:{self.server_port}"
        self.ready_tasks = [LEASED_TASK]
        self.outcomes: SimpleQueue[dict[str, Any]] = SimpleQueue()
        self.requests: list[tuple[str, str, Any]] = []
        self.script: list[Callable[[StubHandler], object]] = []
        """Answers the next requests instead. A function that sends nothing closes the connection."""


class StubHandler(BaseHTTPRequestHandler):
    server: StubBroker

    def do_GET(self) -> None:
        if self.path == "/healthz":
            self.send_json(200, {})
            return
        request = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null")
        self.server.requests.append((self.command, self.path, request))
        if self.server.script:
            self.server.script.pop(0)(self)
        elif self.command == "GET":
            self.answer_lookup()
        else:
            self.answer_change(request)

    do_POST = do_PUT = do_DELETE = do_GET  # noqa: N815

    def answer_lookup(self) -> None:
        if "/tasks/" in self.path:
            self.send_json(404, {"code": "TASK_NOT_FOUND", "retryable": False})
        elif "/foreign" in self.path:
            self.send_json(403, {"code": "PERMISSION_DENIED", "retryable": False})
        else:
            self.send_json(200, {"orderingGroup": self.path.split("/")[-1].split(".")[0]})

    def answer_change(self, request: dict[str, Any]) -> None:
        if self.path == "/v1/leases":
            tasks, self.server.ready_tasks = self.server.ready_tasks, []
            self.send_json(200, {"tasks": tasks})
        elif self.path != "/v1/tasks":
            self.server.outcomes.put(request)
            self.send_json(200, {})
        elif any(task["queue"] == "foreign" for task in request["tasks"]):
            self.send_json(403, {"code": "PERMISSION_DENIED", "retryable": False})
        else:
            result = {"task": {"taskId": "1", "partition": 0, "duplicate": False, "state": "ready"}}
            self.send_json(200, {"results": [result] * len(request["tasks"])})

    def send_json(self, status: int, document: object) -> None:
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(document).encode())


@pytest.fixture
def broker() -> Iterator[StubBroker]:
    with StubBroker() as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


@pytest.fixture
def client(broker: StubBroker) -> Iterator[Client]:
    with Client(broker.address) as client:
        yield client
