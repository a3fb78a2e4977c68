"""Usage: python bench/measure.py HOST:PORT. Times enqueues, and the dispatch of their backlog, with both clients."""

import asyncio
import contextlib
import itertools
import os
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import fenceq

# The payload's bytes, the number of tasks, and the concurrency.
CASES = [(256, 10_000, 256), (16 << 10, 2_000, 64), (1 << 20, 60, 8)]


@contextlib.contextmanager
def measure_phase(name: str, task_count: int) -> Iterator[None]:
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    yield
    cpu_micros = (time.process_time() - start_cpu_time) * 1e6 / task_count
    print(f"  {name}: {task_count / (time.monotonic() - start_time):.0f}/s, {cpu_micros:.0f} us of CPU")


def create_requests(payload_bytes: int, task_count: int) -> Iterator[fenceq.TaskRequest]:
    payload = os.urandom(payload_bytes)
    return (fenceq.TaskRequest(f"task-{index}", payload, ordering_key=f"key-{index}") for index in range(task_count))


async def measure_asyncio(queue: str, payload_bytes: int, task_count: int, concurrency: int) -> None:
    requests = create_requests(payload_bytes, task_count)
    counter, drained = itertools.count(1), asyncio.Event()

    async def run_producer() -> None:
        for request in requests:
            await client.enqueue_task(queue, request)

    async def count_task(task: fenceq.Task) -> None:
        if next(counter) == task_count:
            drained.set()

    async with fenceq.AsyncClient(sys.argv[1]) as client:
        await client.create_queue(queue, queue)
        with measure_phase("AsyncClient enqueue", task_count):
            await asyncio.gather(*(run_producer() for _ in range(concurrency)))
        with measure_phase("AsyncClient dispatch", task_count):
            client.start_worker(queue, count_task, fenceq.WorkerOptions(concurrency=concurrency))
            await drained.wait()


def measure_threads(queue: str, payload_bytes: int, task_count: int, concurrency: int) -> None:
    requests = list(create_requests(payload_bytes, task_count))
    counter, drained = itertools.count(1), threading.Event()

    def run_producer(first_index: int) -> None:
        for request in requests[first_index::concurrency]:
            client.enqueue_task(queue, request)

    def count_task(task: fenceq.Task) -> None:
        if next(counter) == task_count:
            drained.set()

    with fenceq.Client(sys.argv[1]) as client, ThreadPoolExecutor(concurrency) as executor:
        client.create_queue(queue, queue)
        with measure_phase("Client enqueue", task_count):
            list(executor.map(run_producer, range(concurrency)))
        with measure_phase("Client dispatch", task_count):
            client.start_worker(queue, count_task, fenceq.WorkerOptions(concurrency=concurrency))
            drained.wait()


if __name__ == "__main__":
    for case in CASES:
        print(f"{case[0]} B x {case[2]}")
        asyncio.run(measure_asyncio(f"measure-{time.time_ns()}", *case))
        measure_threads(f"measure-{time.time_ns()}", *case)
