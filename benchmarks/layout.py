"""Writes crates/python/layout.txt: the extension's functions that a cluster runs, for the linker.

Both builds run under Callgrind, as an embedded node and as a cluster under Kestrel's load. No
session is opened, so the debugger's code is left out. Valgrind must know `pidfd_open`.
"""

import argparse
import contextlib
import json
import re
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby
from pathlib import Path

import builds
import psutil

HERE = Path(__file__).parent
LAYOUT = builds.ROOT / "crates" / "python" / "layout.txt"
HOT_CALLS = 200
"""A function is on a task's path if one process calls it this often under load."""
LOAD_S = 6
PIPE = subprocess.PIPE

Function = tuple[str, str]
"""The crate whose object file holds it, and a pattern for its symbol."""
Calls = dict[Function, int]


def profiled(folder: Path, build: str, program: str, *words: object) -> list[str]:
    command = ["valgrind", "--tool=callgrind", "--trace-children=yes", "--demangle=no"]
    command += ["--compress-strings=no", "--fair-sched=yes", "--separate-recs=1"]
    command += [f"--callgrind-out-file={folder}/%p", f"--log-file={folder}/%p.log"]
    return [*command, str(builds.program(build, program)), *map(str, words)]


def processes(folder: Path) -> Iterator[psutil.Process]:
    for log in folder.glob("*.log"):
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(int(log.stem))
            if f"--log-file={folder}/%p.log" in process.cmdline():
                yield process


def dump(folder: Path) -> None:
    for process in processes(folder):
        words = ["vgdb", f"--pid={process.pid}", "dump"]
        subprocess.run(words, capture_output=True, timeout=60, check=False)


def stop(folder: Path) -> None:
    """`hopstep down` does not recognise a node under Valgrind."""
    for process in processes(folder):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


def ask(client: subprocess.Popen[str], line: object) -> None:
    print(json.dumps(line), file=client.stdin, flush=True)
    if not client.stdout or not client.stdout.readline():
        raise SystemExit("A client has failed.")


def run_embedded(folder: Path, build: str) -> None:
    command = profiled(folder, build, "python", HERE / "instructions_client.py")
    with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, text=True) as client:
        ask(client, 5)
        time.sleep(LOAD_S)
        dump(folder)
        ask(client, 300)
        dump(folder)


def run_cluster(folder: Path, build: str) -> None:
    place = ["--dir", str(folder / "cluster")]
    setup = {"cluster": f"{place[1]}/cluster.json", "node": "n0", "share": [0, 1], "seed": 0}
    setup |= {"median_steps": 6, "session": False}
    generator = profiled(folder, build, "python", HERE / "slice_generator.py", json.dumps(setup))
    with contextlib.ExitStack() as stack:
        stack.callback(stop, folder)
        up = profiled(folder, build, "hopstep", "up", "--nodes", 3, "--workers", 1, *place)
        subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
        client = stack.enter_context(
            subprocess.Popen(generator, stdin=PIPE, stdout=PIPE, text=True)
        )
        assert client.stdout and client.stdout.readline()
        for seconds in (2, LOAD_S):
            now = time.monotonic()
            times = {"starts": now, "opens": now, "closes": now + seconds}
            ask(client, {"seed": 0, "rate": None, "depth": 4, **times})
            dump(folder)


def pattern(symbol: str) -> str:
    """Without its hashes, which change from build to build."""
    if symbol.startswith("_R"):
        symbol = re.sub(r"Cs[0-9a-zA-Z]{9,11}_", "Cs*_", symbol)
    return re.sub(r"17h[0-9a-f]{16}E.*|\.llvm\.\d+$", "*", symbol)


def functions_of(build: str) -> dict[str, Function]:
    """By symbol. Only the crate tells the copies of a generic function apart."""
    [library] = (builds.FOLDER / build).glob("lib/*/site-packages/hopstep/_core*.so")
    table = subprocess.check_output(["readelf", "--syms", "--wide", library], text=True)
    functions, crate = {}, "*"
    for kind, name in re.findall(r" (FILE|FUNC) +LOCAL .* (\S+)$", table, re.MULTILINE):
        if kind == "FILE":
            crate = name.partition(".")[0] if "-cgu." in name else "*"
        else:
            functions[name] = (crate, pattern(name))
    return functions


def calls_in(profile: Path, functions: dict[str, Function]) -> Calls:
    """Each function of the extension that ran, and how often it was called."""
    ran, calls, callee = set(), Counter[str](), ""
    for line in profile.read_text().splitlines():
        key, _, value = line.partition("=")
        if key == "fn":
            ran.add(value)
        elif key == "cfn":
            callee = value
        elif key == "calls":
            calls[callee] += int(value.split()[0])
    in_order = sorted(ran & functions.keys(), key=lambda symbol: calls[symbol])
    return {functions[symbol]: calls[symbol] for symbol in in_order}


def profiles(build: str) -> list[tuple[Calls, bool]]:
    """Each dump, and whether it was taken under load."""
    with tempfile.TemporaryDirectory(prefix="layout-") as root:
        for run in (run_embedded, run_cluster):
            run(Path(tempfile.mkdtemp(dir=root)), build)
        functions, dumps = functions_of(build), Path(root).glob("*/*.[12]")
        return [(calls_in(each, functions), each.suffix == ".2") for each in dumps]


def render(tiers: dict[str, set[Function]]) -> str:
    lines = ["# Written by `make layout`, and read by build.rs."]
    for title, functions in tiers.items():
        for crate, group in groupby(sorted(functions), key=lambda function: function[0]):
            lines += ["", f"{crate} # {title}", *(name for _, name in group)]
    return "\n".join(lines) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--no-build", action="store_true", help="reuse the last builds")
    if not parser.parse_args().no_build:
        builds.install()
    in_workers, elsewhere, rest = set[Function](), set[Function](), set[Function]()
    with ThreadPoolExecutor() as pool:
        for dumps in pool.map(profiles, builds.BUILDS):
            for calls, is_loaded in dumps:
                hot = {each for each, count in calls.items() if is_loaded and count >= HOT_CALLS}
                is_worker = any("6worker4task3run" in name for _, name in hot)
                (in_workers if is_worker else elsewhere).update(hot)
                rest.update(calls)
    tiers = {
        "a task's path in a worker": in_workers,
        "a task's path in a node or a client": elsewhere - in_workers,
        "starting and idling": rest - elsewhere - in_workers,
    }
    LAYOUT.write_text(render(tiers))


if __name__ == "__main__":
    main()
