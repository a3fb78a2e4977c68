import asyncio
import itertools
from collections.abc import Awaitable, Callable
from time import monotonic

from ._errors import FenceqError, TaskFailedError, TaskReleasedError
from ._options import WorkerOptions
from ._retry import call_broker, compute_backoff_seconds
from ._task import Task
from ._transport import JsonObject, Transport, encode_json, logger

AsyncHandler = Callable[[Task], Awaitable[object]]
# The last segment of the path, and the fields beside the receipt.
_Outcome = tuple[str, JsonObject]

_MAX_CONFIRMATIONS = 3
_MAX_ERROR_LENGTH = 256


class Attempt:
    """One lease, from its hand-out until a broker has confirmed or rejected its outcome."""

    def __init__(self, transport: Transport, options: WorkerOptions, fields: JsonObject, poll_time: float) -> None:
        self._transport = transport
        self._options = options
        self._task = Task(fields)
        self._accept_lease(fields, poll_time)

    async def run(self, handler: AsyncHandler, is_stopping: Callable[[], bool]) -> None:
        if await self._confirm_lease() and not is_stopping():
            outcome = await self._run_handler(handler)
        else:
            outcome = "release", {"undelivered": True}
        await self._report_outcome(*outcome)

    def _accept_lease(self, fields: JsonObject, request_time: float) -> None:
        self._receipt: str = fields["receipt"]
        self._lease_seconds: float = fields["leaseMillis"] / 1000
        # The lease began after its request was sent, so it lasts at least until then.
        self._lease_deadline = request_time + self._lease_seconds

    async def _extend_lease(self, deadline: float, *, undelivered: bool | None = None) -> None:
        request_time = monotonic()
        fields = {"receipt": self._receipt, "undelivered": undelivered}
        self._accept_lease(
            await call_broker(self._transport, deadline, "POST", "/v1/leases/extend", fields), request_time
        )

    async def _confirm_lease(self) -> bool:
        """Returns whether half of the lease is known to remain, if need be after extensions."""
        confirmation_count = 0
        while self._lease_deadline - monotonic() < self._lease_seconds / 2:
            if confirmation_count == _MAX_CONFIRMATIONS:
                return False
            confirmation_count += 1
            try:
                await self._extend_lease(monotonic() + self._lease_seconds, undelivered=True)
            except FenceqError:
                return False
        return True

    async def _run_handler(self, handler: AsyncHandler) -> _Outcome:
        error: BaseException | None = None

        async def call_handler() -> None:
            nonlocal error
            try:
                await handler(self._task)
            except (asyncio.CancelledError, GeneratorExit, KeyboardInterrupt, SystemExit):
                raise
            except BaseException as handler_error:
                # After the shutdown timeout, nothing awaits this task, and asyncio would log the error's text.
                error = handler_error

        handler_task = asyncio.create_task(call_handler())
        renewal = asyncio.create_task(self._renew_lease())
        try:
            await asyncio.wait([handler_task, renewal], return_when=asyncio.FIRST_COMPLETED)
        finally:
            renewal.cancel()
            if not handler_task.done():
                self._task.cancellation.set()
                handler_task.cancel()
        if not handler_task.done():
            await asyncio.wait([handler_task])
        if error is None:
            error = asyncio.CancelledError() if handler_task.cancelled() else handler_task.exception()
        if error is None:
            # Also after a cancellation: an expired lease can complete until the task is leased again.
            return "complete", self._task._completion
        if renewal.done() and not renewal.cancelled():
            return renewal.result()
        return self._convert_error(_unwrap_error(error))

    async def _renew_lease(self) -> _Outcome:
        """Returns when the handler must be cancelled, with the outcome of a handler that then fails."""
        try:
            async with asyncio.timeout(self._options.attempt_timeout.total_seconds()):
                while True:
                    await asyncio.sleep(self._lease_deadline - self._lease_seconds * 2 / 3 - monotonic())
                    await self._extend_lease(self._lease_deadline)
        except TimeoutError:
            return _create_failure(f"the handler exceeded attemptTimeout={self._options.attempt_timeout}")
        except FenceqError as error:
            logger.warning("Cancelling the handler of %s, whose lease was not extended: %s", self._task, error)
            return "release", {}

    def _convert_error(self, error: BaseException) -> _Outcome:
        if isinstance(error, TaskReleasedError):
            return "release", getattr(error, "_fields", {})
        try:
            message = str(error)
        except Exception:
            message = "the message is unreadable"
        if isinstance(error, TaskFailedError):
            return _create_failure(message, **getattr(error, "_fields", {}))
        # The message may quote the payload, so it goes only to the task's history.
        logger.warning("The handler of %s raised %s", self._task, type(error).__name__)
        return _create_failure(f"{type(error).__name__}: {message}")

    async def _report_outcome(self, action: str, fields: JsonObject) -> None:
        # The tries are not combined by call_broker, which would hide a rejection behind an earlier unknown outcome.
        needs_new_receipt = False
        may_be_refused = bool(fields)
        for retry_count in itertools.count():
            try:
                if needs_new_receipt:
                    self._receipt = (await self._send_receipt("extend", {}))["receipt"]
                    needs_new_receipt = False
                await self._send_receipt(action, fields)
                return
            except FenceqError as error:
                if error.code == "STALE_EPOCH":
                    needs_new_receipt = True
                elif error.is_retryable:
                    pass
                elif may_be_refused and error.code not in ("STALE_ATTEMPT", "UNAUTHENTICATED"):
                    may_be_refused = False
                    logger.warning("%s fails, because its outcome was refused: %s", self._task, error)
                    action, fields = _create_failure(f"the request to {action} was refused: {error}")
                else:
                    logger.warning("The lease of %s is lost: %s", self._task, error)
                    return
            await asyncio.sleep(compute_backoff_seconds(retry_count))

    async def _send_receipt(self, action: str, fields: JsonObject) -> JsonObject:
        body = encode_json({"receipt": self._receipt, **fields})
        return await self._transport.send_request(self._transport.broker, "POST", f"/v1/leases/{action}", body)


def _unwrap_error(error: BaseException) -> BaseException:
    """Of an exception group, returns a permanent failure, or else any failure, or else a release."""
    if not isinstance(error, BaseExceptionGroup):
        return error
    return max(map(_unwrap_error, error.exceptions), key=_rank_error)


def _rank_error(error: BaseException) -> int:
    if isinstance(error, TaskFailedError):
        return 3 if getattr(error, "_fields", {}).get("permanent") else 2
    return 0 if isinstance(error, TaskReleasedError) else 1


def _create_failure(message: str, **fields: object) -> _Outcome:
    return "fail", {"error": message[:_MAX_ERROR_LENGTH].encode(errors="replace").decode(), **fields}
