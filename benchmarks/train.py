"""Writes .cargo/hopstep.profdata: how often each branch of the extension runs, for release builds.

Both builds are trained alike, so that neither gains on the other. It needs the `llvm-profdata` of
rustc's own LLVM, from rustup's `llvm-tools` or on the PATH.
"""

import argparse
import hashlib
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import builds

PROFILE = builds.ROOT / ".cargo" / "hopstep.profdata"
CONFIG = builds.ROOT / ".cargo" / "config.toml"
STAMP = re.compile(r"(?<=trained_on_)\w+")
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


def sources() -> str:
    """A digest of all that decides whether the counts apply to a function."""
    digest = hashlib.sha256(subprocess.check_output(["rustc", "--version"]))
    files = [*builds.ROOT.glob("Cargo.*"), *builds.ROOT.glob("crates/*/src/**/*.rs")]
    for file in sorted(files):
        digest.update(file.read_bytes())
    return digest.hexdigest()[:16]


def check() -> None:
    if STAMP.findall(CONFIG.read_text()) != [sources()]:
        raise SystemExit("The profile is of other sources or another compiler. Run `make train`.")


def train() -> None:
    libraries = subprocess.check_output(["rustc", "--print", "target-libdir"], text=True)
    folders = [str(Path(libraries.strip()).parent / "bin"), *os.get_exec_path()]
    if not (merger := shutil.which("llvm-profdata", path=os.pathsep.join(folders))):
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
    CONFIG.write_text(STAMP.sub(sources(), CONFIG.read_text()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="only fail if the profile is outdated")
    check() if parser.parse_args().check else train()


if __name__ == "__main__":
    main()
