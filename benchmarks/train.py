"""Writes .cargo/hopstep.profdata: how often each branch of the extension runs, for release builds.

Both builds are trained alike, so that neither gains on the other. It needs rustup's `llvm-tools`.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import builds

PROFILE = builds.ROOT / ".cargo" / "hopstep.profdata"
# Workers never exit normally, so the counters live in mapped files. Those have no room for values.
FLAGS = "-Cllvm-args=-runtime-counter-relocation -Cllvm-args=-disable-vp"
# The seed is none that a published figure uses.
COMMON = "--closed --duration 6 --seed 7001"
RUNS = [
    "--nodes 6 --workers 1 --size short",
    "--nodes 2 --workers 16 --size short --sessions 0",
    "--nodes 2 --workers 4 --size none --sessions 0",
    "--nodes 3 --workers 2 --size short --sessions 0 --entry saved",
]


def main() -> None:
    libraries = subprocess.check_output(["rustc", "--print", "target-libdir"], text=True)
    merger = Path(libraries.strip()).parent / "bin" / "llvm-profdata"
    if not merger.exists():
        raise SystemExit("Run `rustup component add llvm-tools` first.")
    with tempfile.TemporaryDirectory(prefix="train-") as folder:
        builds.install(RUSTC_WRAPPER="", RUSTFLAGS=f"-Cprofile-generate={folder}/build {FLAGS}")
        settings = os.environ | {"LLVM_PROFILE_FILE": f"{folder}/%p%c.profraw"}
        for build in builds.BUILDS:
            for run in RUNS:
                command = [
                    str(builds.program(build, "hopstep")),
                    "bench",
                    *f"{run} {COMMON}".split(),
                ]
                # A build that counts is too slow for a good verdict.
                subprocess.run(command, env=settings, check=False)
        counts = Path(folder).glob("*.profraw")
        subprocess.run([merger, "merge", "--sparse", "--output", PROFILE, *counts], check=True)


if __name__ == "__main__":
    main()
