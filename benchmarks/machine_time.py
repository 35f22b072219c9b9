"""What a machine spends its time on, sampled once a second beside its node."""

import json
import time
from collections.abc import Callable
from pathlib import Path

import psutil

METRICS = (
    *("control_lease", "control_voter", "nodes_up", "tasks_queued", "tasks_alive", "workers"),
    *("tasks_finished", "workers_started", "sent_bytes", "received_bytes", "batches_sent"),
)
COLUMNS = ("at", "user_s", "kernel_s", "stolen_s", "idle_s", "disk_s", "free_mib", *METRICS)
"""Of a sample. The node's are None while it does not answer."""


def sample(metrics: dict[str, float]) -> list[float | None]:
    cpu = psutil.cpu_times()
    kernel_s = cpu.system + cpu.irq + cpu.softirq
    seconds = (time.time(), cpu.user + cpu.nice, kernel_s, cpu.steal, cpu.idle, cpu.iowait)
    free_mib = psutil.virtual_memory().available >> 20
    return [*(round(it, 2) for it in seconds), free_mib, *map(metrics.get, METRICS)]


def record(file: Path, read_metrics: Callable[[], dict[str, float]]) -> None:
    """For as long as the process lives."""
    with file.open("a", buffering=1) as lines:
        while True:
            print(json.dumps(sample(read_metrics()), separators=(",", ":")), file=lines)
            time.sleep(1 - time.time() % 1)
