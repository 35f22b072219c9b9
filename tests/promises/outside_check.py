"""The whole check from outside: all five recorded runs, in two lanes that go side by side.

python tests/promises/outside_check.py FOLDER [SEED], as root. The seed is new unless it is given.
"""

import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).parent
IN_A_NAMESPACE = {"copy_run", "actor_run"}
LIMIT = 900
"""Seconds after which a run counts as hung."""


def lanes(folder, seed):
    return [
        {
            "fault_run": ["--seeds", seed, "--episodes", 17, "--crashes", "--dir", folder],
            "store_run": [folder / "store", seed, 5],
            "mixed_run": [folder / "mixed", seed, 45],
        },
        {
            "copy_run": [folder / "copies", seed, 220],
            "actor_run": [folder / "actors", seed, 180],
        },
    ]


def holds(folder, name, arguments):
    command = ["timeout", "--foreground", LIMIT, *["unshare", "--net"] * (name in IN_A_NAMESPACE)]
    command += [sys.executable, HERE / f"{name}.py", *arguments]
    begun, report = time.monotonic(), folder / f"{name}.txt"
    with report.open("w") as file:
        code = subprocess.call(list(map(str, command)), stdout=file, stderr=file)
    verdict = "FAILED" if code else "held"
    print(f"{name}: {verdict}, in {time.monotonic() - begun:.0f} s. See {report}", flush=True)
    return not code


def main():
    folder = Path(sys.argv[1]).absolute()
    seed = int(sys.argv[2]) if sys.argv[2:] else random.randrange(1_000_000)
    folder.mkdir(parents=True)
    print(f"seed {seed}", flush=True)

    def play(lane):
        verdicts = [holds(folder, name, arguments) for name, arguments in lane.items()]
        return all(verdicts)

    with ThreadPoolExecutor() as pool:
        return all(list(pool.map(play, lanes(folder, seed))))


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
