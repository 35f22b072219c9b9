"""Programs that run while one node's folder is a small disk."""

import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

from .processes import environment

PRELUDE = """
    import contextlib, os, pathlib, subprocess, sys, time, hopstep
    from support import PATIENCE, eventually, run_hopstep
    from support.machines import Machines, connected
    from support.processes import HOPSTEP

    top = pathlib.Path(sys.argv[1])

    def fill(name):
        with contextlib.suppress(OSError), open(top / name / "filler", "ab", buffering=0) as file:
            while True:
                file.write(bytes(1 << 16))
"""


def on_small_disk(program: str, folder: Path, mebibytes: int) -> str:
    """What the program prints. Its `top` is the folder above."""
    mount = f'mkdir -p "$0" && mount -t tmpfs -o size={mebibytes}m none "$0" && exec "$@"'
    words = ["unshare", "-rm", "sh", "-c", mount, str(folder)]
    if subprocess.run([*words, "true"], check=False).returncode:
        pytest.skip("this machine allows no user namespace")
    script = folder.with_name("program.py")
    script.write_text(textwrap.dedent(PRELUDE + program))
    words += [sys.executable, str(script), str(folder.parent)]
    env = environment(PYTHONPATH=str(Path(__file__).parent.parent))
    return subprocess.check_output(words, env=env, text=True).strip()
