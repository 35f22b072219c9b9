"""Four outages under load, on a running cluster of this host that has 20 nodes or more.

It kills a paused task's node, freezes a step's target, kills the control group's leader, and takes
out 5% of the nodes at once. Other options go to `hopstep bench`. It prints one line of JSON.
"""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from hopstep.kestrel.local import HOPSTEP

FLEET = [sys.executable, str(Path(__file__).with_name("fleet.py"))]
LEAD_S, WARM_UP_S, DURATION_S, FROZEN_S = 15, 10, 80, 8
PAUSED_AT, TARGET_AT, LEADER_AT, CROWD_AT = 10, 26, 42, 58
"""Seconds into the measured time."""


def status() -> Any:
    return json.loads(subprocess.check_output([*HOPSTEP, "status", "--json"]))


def start(*command: object) -> "subprocess.Popen[bytes]":
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE)


def main() -> int:
    nodes = {node["name"]: node for node in status()["nodes"]}
    paused, target, *others = (name for name, node in nodes.items() if not node["voter"])
    crowd = others[:: len(others) // (len(nodes) // 20)][: len(nodes) // 20]
    opens = time.time() + LEAD_S + WARM_UP_S
    harmed: list[str] = []

    def wait_until(second: float) -> None:
        time.sleep(max(0, opens + second - time.time()))

    def strike(second: float, killed: list[str], frozen: list[str]) -> None:
        wait_until(second)
        harmed.extend(killed + frozen)
        for name in killed + frozen:
            os.killpg(nodes[name]["pid"], signal.SIGKILL if name in killed else signal.SIGSTOP)
        wait_until(second + FROZEN_S)
        for name in frozen:
            os.killpg(nodes[name]["pid"], signal.SIGCONT)

    timing = ["--start-at", opens - WARM_UP_S, "--warmup", WARM_UP_S, "--duration", DURATION_S]
    runs = {"bench": start(*HOPSTEP, "bench", "--json", "--outside-faults", *timing, *sys.argv[1:])}
    runs["paused"] = start(*FLEET, "lose-paused", paused, opens + PAUSED_AT)
    strike(PAUSED_AT, [paused], [])
    runs["target"] = start(*FLEET, "lose-target", target, opens + TARGET_AT)
    strike(TARGET_AT, [], [target])
    strike(LEADER_AT, [status()["leader"]], [])
    strike(CROWD_AT, crowd[::2], crowd[1::2])

    result = {name: json.loads(run.communicate()[0]) for name, run in runs.items()}
    now = {node["name"]: (node["state"], node["incarnation"]) for node in status()["nodes"]}
    spared = (node for name, node in nodes.items() if name not in harmed)
    wronged = [it["name"] for it in spared if now[it["name"]] != ("up", it["incarnation"])]
    print(json.dumps(result | {"harmed": harmed, "wrongly_evicted": wronged}))
    return int(bool(wronged) or any(run.returncode for run in runs.values()))


if __name__ == "__main__":
    sys.exit(main())
