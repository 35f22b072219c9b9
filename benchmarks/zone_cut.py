"""Cuts the leader's zone off under load, and lets it back. It needs root and `ip`.

Each of three zones is a network namespace on one bridge. The client is outside them all.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import hopstep

HOPSTEP = [sys.executable, "-m", "hopstep"]
WARM_UP_S = 6


@hopstep.remote
def leg(number: int) -> int:
    time.sleep(0.002)
    return number


@hopstep.remote
def quote(number: int) -> int:
    spread = leg.options(scheduling_strategy="SPREAD")
    return sum(hopstep.get([spread.remote(number + step) for step in range(4)]))


def shell(lines: str) -> None:
    subprocess.run(["sh", "-ec", lines], check=True)


def wire_up() -> None:
    shell("""mount -t tmpfs none /run; ip link set lo up
             ip link add hub type bridge; ip addr add 10.9.0.100/24 dev hub; ip link set hub up""")
    for zone in range(3):
        shell(f"""ip netns add z{zone}; ip link add z{zone} type veth peer eth0 netns z{zone}
                  ip link set z{zone} master hub up; ip -n z{zone} link set lo up
                  ip -n z{zone} addr add 10.9.0.{zone + 1}/24 dev eth0
                  ip -n z{zone} link set eth0 up""")


def status() -> Any:
    done = subprocess.run([*HOPSTEP, "status", "--json"], capture_output=True)
    return json.loads(done.stdout or '{"nodes": []}')


def until_whole(nodes: int) -> float:
    began = time.monotonic()
    while True:
        up = [row for row in status()["nodes"] if row["state"] == "up"]
        votes = Counter(row["zone"] for row in up if row["voter"])
        if len(up) == nodes and sorted(votes.values()) == [1, 2, 2]:
            return time.monotonic() - began
        time.sleep(0.2)


def play(args: argparse.Namespace) -> bool:
    now = status()
    zone = next(int(row["zone"][1:]) for row in now["nodes"] if row["name"] == now["leader"])
    hopstep.init(node=next(it["name"] for it in now["nodes"][::-1] if it["zone"] == f"z{zone}"))
    cut_at = time.monotonic() + WARM_UP_S
    rows: list[tuple[str, float, float]] = []

    def job(number: int, due: float) -> bool:
        if number % 4:
            answer, kind = hopstep.get(quote.remote(number), timeout=60), "plain"
        else:
            saved = hopstep.submit(quote, number)
            rows.append(("submit", due - cut_at, time.monotonic() - due))
            answer, kind = saved.result(timeout=60), "saved"
        rows.append((kind, due - cut_at, time.monotonic() - due))
        return bool(answer == 4 * number + 6)

    def outage() -> float:
        time.sleep(WARM_UP_S)
        shell(f"ip link set z{zone} nomaster")
        time.sleep(args.cut_s)
        shell(f"ip link set z{zone} master hub")
        return until_whole(args.nodes)

    with ThreadPoolExecutor(1000) as pool:
        healing, due = pool.submit(outage), time.monotonic()
        jobs: list[Any] = []
        while not healing.done():
            due += random.expovariate(args.jobs_per_s)
            time.sleep(max(0, due - time.monotonic()))
            jobs.append(pool.submit(job, len(jobs), due))
    wrong = sum(bool(it.exception()) or not it.result() for it in jobs)
    print(
        f"{len(jobs)} jobs, {wrong} failed or wrong. Whole {healing.result():.1f} s after it ended"
    )
    print("the slowest, in ms, of the jobs that were due in these seconds after the cut began")
    for start, end in (-2, -1), (-1, 2), (2, 5), (5, 10), (10, args.cut_s), (args.cut_s, 999):
        slowest = {
            kind: round(
                1e3 * max([0, *(t for k, at, t in rows if k == kind and start <= at < end)])
            )
            for kind in ("plain", "submit", "saved")
        }
        print(f"{start:3} to {end:3}: {slowest}")
    return not wrong


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=18)
    parser.add_argument("--jobs-per-s", type=float, default=80)
    parser.add_argument("--cut-s", type=int, default=15)
    parser.add_argument("--unshared", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.unshared:
        os.execlp("unshare", "unshare", "--net", "--mount", sys.executable, *sys.argv, "--unshared")
    wire_up()
    zones = [index * 3 // args.nodes for index in range(args.nodes)]
    listed = [f"--node=n{at}=10.9.0.{zone + 1}:{7000 + at}" for at, zone in enumerate(zones)]
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        create = [*HOPSTEP, "credentials", "create", "--no-witness", "--dir", folder, *listed]
        subprocess.run(create, check=True, stdout=subprocess.DEVNULL)
        os.environ["HOPSTEP_CLUSTER"] = f"{folder}/cluster.json"
        for index, zone in enumerate(zones):
            words = ["ip", "netns", "exec", f"z{zone}", *HOPSTEP, "node", f"--name=n{index}"]
            words += [f"--zone=z{zone}", "--workers=1", f"--data-dir={Path(folder, str(index))}"]
            node = subprocess.Popen(words + ["--found"] * (index == 0), stderr=subprocess.DEVNULL)
            cleanup.callback(node.wait)
            cleanup.callback(node.send_signal, signal.SIGKILL)
            time.sleep(0.1)
        until_whole(args.nodes)
        cleanup.callback(hopstep.shutdown)
        sys.exit(not play(args))


if __name__ == "__main__":
    main()
