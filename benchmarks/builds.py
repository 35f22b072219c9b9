"""Optimised builds of hopstep with and without the debugger, each in an environment of its own."""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FOLDER = ROOT / "target" / "overhead"
BUILDS = {"debugger": "", "plain": "--no-default-features"}
CONTROL = "control"
"""A copy of "plain", of which only `python` is its own."""


def program(build: str, name: str) -> Path:
    return FOLDER / build / "bin" / name


def _install(build: str, variables: dict[str, str]) -> None:
    subprocess.run([sys.executable, "-m", "venv", "--clear", FOLDER / build], check=True)
    settings = {
        "MATURIN_PEP517_ARGS": BUILDS[build],
        "CARGO_TARGET_DIR": str(FOLDER / f"{build}-cargo"),
    }
    command = [str(program(build, "pip")), "install", "--quiet", str(ROOT)]
    subprocess.run(command, env=os.environ | settings | variables, check=True)


def install(**variables: str) -> None:
    print("Building with and without the debugger...", file=sys.stderr)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda build: _install(build, variables), BUILDS))
    # Files of its own, as where the kernel has put a build's pages can matter by some percent.
    shutil.rmtree(FOLDER / CONTROL, ignore_errors=True)
    shutil.copytree(FOLDER / "plain", FOLDER / CONTROL, symlinks=True)
