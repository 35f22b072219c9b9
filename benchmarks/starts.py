"""What a new worker costs: `python benchmarks/starts.py`.

For each kind of code: the first task of each of some new versions, on a node that has seen the
others; and a bare fork of an interpreter with the same libraries, which is the floor.
"""

import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

VERSIONS = 15
MODULE = "".join(f"def f{n}(x):\n    return [x + {n} for _ in range(x) if x]\n" for n in range(100))
KINDS = {
    "a script": ("", 0),
    "50 modules": ("", 50),
    "pandas, pyarrow, pydantic": ("import pandas, pyarrow, pydantic", 0),
}
CLIENT = """
import json, time, hopstep

@hopstep.remote
def first():
    {imports}
    import app
    cpu = time.process_time()
    lines = open("/proc/self/smaps_rollup").read().splitlines()
    private = sum(int(it.split()[1]) for it in lines if it.startswith("Private"))
    return cpu, private / 1024, {version}

hopstep.init({cluster!r})
hopstep.nodes()
began = time.perf_counter()
cpu, private, _ = hopstep.get(first.remote())
print(json.dumps([1000 * (time.perf_counter() - began), 1000 * cpu, private]))
"""
FLOOR = """
import gc, json, os, time
{imports}
gc.freeze()
times = []
for _ in range(30):
    read, write = os.pipe()
    began = time.perf_counter()
    if not os.fork():
        os.write(write, b".")
        os._exit(0)
    os.read(read, 1)
    times.append(1000 * (time.perf_counter() - began))
    os.wait()
print(json.dumps(times))
"""


def run(*words: object) -> str:
    command = [sys.executable, *map(str, words)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def measure(home: Path, cluster: Path, imports: str, modules: int) -> list[list[float]]:
    (home / "app").mkdir(parents=True)
    names = [f"m{index}" for index in range(modules)]
    (home / "app/__init__.py").write_text("".join(f"from . import {name}\n" for name in names))
    for name in names:
        (home / f"app/{name}.py").write_text(MODULE)
    rows = []
    for version in range(VERSIONS + 1):
        source = CLIENT.format(imports=imports, version=version, cluster=str(cluster))
        (home / "script.py").write_text(source)
        rows.append(json.loads(run(home / "script.py")))
        time.sleep(0 if version else 3)
    return rows


def main() -> None:
    print("| code | cold, ms | warm: least, median, most | CPU, ms | private MiB | bare fork, ms |")
    with tempfile.TemporaryDirectory() as folder:
        cluster = Path(folder, "cluster")
        run("-m", "hopstep", "up", "--nodes=1", "--workers=4", "--dir", cluster)
        try:
            for index, (kind, (imports, modules)) in enumerate(KINDS.items()):
                home = Path(folder, str(index))
                cold, *warm = measure(home, cluster / "cluster.json", imports, modules)
                times, cpu, private = zip(*warm, strict=True)
                floor = json.loads(run("-W", "ignore", "-c", FLOOR.format(imports=imports)))
                middle = [statistics.median(it) for it in (times, cpu, private, floor)]
                print(
                    f"| {kind} | {cold[0]:.0f} | {min(times):.1f}, {middle[0]:.1f}, "
                    f"{max(times):.1f} | {middle[1]:.1f} | {middle[2]:.1f} | {middle[3]:.1f} |"
                )
        finally:
            run("-m", "hopstep", "down", "--dir", cluster)


if __name__ == "__main__":
    main()
