"""Programs that run as root in a namespace, so that their mounts and links go with them."""

import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

from .processes import environment
from .small_disks import PRELUDE


def run_in_namespace(kind: str, needs: str, program: str, top: Path) -> None:
    """It skips the test unless the shell command `needs` succeeds there."""
    probe = subprocess.run(["unshare", kind, "sh", "-c", needs], capture_output=True, check=False)
    if probe.returncode:
        pytest.skip(f"it needs `unshare {kind}` and `{needs}`")
    script = top / "program.py"
    script.write_text(textwrap.dedent(PRELUDE + program))
    env = environment(PYTHONPATH=str(Path(__file__).parent.parent))
    subprocess.run(["unshare", kind, sys.executable, script, top], env=env, check=True)
