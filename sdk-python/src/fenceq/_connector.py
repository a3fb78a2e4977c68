"""Adapts aiohttp's connection pool and name resolution to the SDK's guarantees."""

import asyncio
import socket
import ssl
import threading
import weakref
from concurrent.futures import Future
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

import aiohttp
from aiohttp.abc import AbstractResolver, ResolveResult
from aiohttp.connector import Connection


@dataclass(slots=True)
class RequestState:
    is_connected: bool = False
    """If false, no byte of the request has been sent."""


_request_state: ContextVar[RequestState] = ContextVar("request_state")


def start_request() -> RequestState:
    """The current asyncio task must call this before each request of a Connector."""
    state = RequestState()
    _request_state.set(state)
    return state


class Connector(aiohttp.TCPConnector):
    """Gives a request at most one connection, because aiohttp would repeat a PUT or DELETE after a disconnection."""

    def __init__(self, tls: ssl.SSLContext | None) -> None:
        # The callers limit their requests. A limit here would let waiting polls delay lease extensions.
        super().__init__(limit=0, ssl=tls or True, resolver=_Resolver())
        self._generation = 0
        self._generations_by_protocol = weakref.WeakKeyDictionary[Any, int]()

    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        state = _request_state.get()
        if state.is_connected:
            raise aiohttp.ServerDisconnectedError
        while True:
            connection = await super().connect(*arguments, **options)
            if self._generations_by_protocol.setdefault(connection.protocol, self._generation) == self._generation:
                state.is_connected = True
                return connection
            connection.close()

    def discard_connections(self) -> None:
        """Makes later requests use new connections. Those in flight continue."""
        self._generation += 1


class _Resolver(AbstractResolver):
    """Avoids the loop's default executor, which handlers can fill, and which ends with the main thread."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        future: Future[list[ResolveResult]] = Future()
        future.set_running_or_notify_cancel()

        def run_lookup() -> None:
            try:
                future.set_result(_look_up_host(host, port, family))
            except Exception as error:
                future.set_exception(error)

        try:
            threading.Thread(target=run_lookup, name="fenceq-resolver", daemon=True).start()
        except RuntimeError:  # The process is at its limit of threads, or Python 3.12 is exiting.
            run_lookup()
        return await asyncio.wrap_future(future)

    async def close(self) -> None:
        pass


def _look_up_host(host: str, port: int, family: socket.AddressFamily) -> list[ResolveResult]:
    return [
        ResolveResult(
            hostname=host,
            host=socket.getnameinfo(address, socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)[0],
            port=port,
            family=address_family,
            proto=protocol,
            flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
        )
        for address_family, _, protocol, _, address in socket.getaddrinfo(host, port, family, socket.SOCK_STREAM)
    ]
