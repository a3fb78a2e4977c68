"""Looks up the ordering groups of queues, and whether tasks are committed."""

from collections.abc import Collection
from time import monotonic

from ._errors import FenceqError
from ._request import format_path
from ._retry import call_broker
from ._transport import JsonObject, Transport

_MAX_CACHED_GROUPS = 200_000
_LOOKUP_TIMEOUT_SECONDS = 1.0


class Lookups:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._groups_by_queue: dict[str, str] = {}

    def share_group(self, queue: str, other_queue: str) -> bool | None:
        """Returns None if a group is unknown."""
        if queue == other_queue:
            return True
        group, other_group = self._groups_by_queue.get(queue), self._groups_by_queue.get(other_queue)
        return None if group is None or other_group is None else group == other_group

    def may_share_group(self, queue: str, other_queue: str) -> bool:
        return self.share_group(queue, other_queue) is not False

    async def look_up_groups(self, queues: Collection[str], deadline: float) -> set[str]:
        """Returns the queues whose lookup was refused, for example because they do not exist."""
        if len(self._groups_by_queue) > _MAX_CACHED_GROUPS:
            self._groups_by_queue.clear()
        refused_queues = set()
        for queue in queues if len(queues) > 1 else ():
            if queue not in self._groups_by_queue:
                response = await self._look_up(deadline, queue, omitPartitions="true")
                if isinstance(response, dict) and "orderingGroup" in response:
                    self._groups_by_queue[queue] = response["orderingGroup"]
                elif isinstance(response, dict) or not response.is_retryable:
                    refused_queues.add(queue)
        return refused_queues

    async def is_committed(self, key: str, queue: str, task_key: str, digest: int | None, deadline: float) -> bool:
        if digest is None:
            return False
        response = await self._look_up(deadline, queue, "tasks", task_key, orderingKey=key, contentDigest=digest)
        return not isinstance(response, FenceqError) and bool(response)

    async def _look_up(self, deadline: float, *segments: str, **query: object) -> JsonObject | FenceqError:
        lookup_deadline = min(deadline, monotonic() + _LOOKUP_TIMEOUT_SECONDS)
        try:
            return await call_broker(self._transport, lookup_deadline, "GET", format_path(*segments, **query))
        except FenceqError as error:
            return error
        except UnicodeError:
            return FenceqError("INVALID_ARGUMENT", "a name is not valid Unicode")
