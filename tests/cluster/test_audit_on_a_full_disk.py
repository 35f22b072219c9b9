"""A full disk hides nothing from `audit.log`."""

import subprocess
import sys

import pytest

from support import ROOT, environment

PROGRAM = """
    import contextlib, pathlib, sys
    from support import run_hopstep
    from support.machines import Machines

    top = pathlib.Path(sys.argv[1])
    machines = Machines(top, 2)
    try:
        machines.found()
        with contextlib.suppress(OSError), open(top / "n1/filler", "ab", buffering=0) as file:
            while True:
                file.write(bytes(1 << 16))
        run_hopstep("backup", top / "backup", cluster=machines.through("n1"))
        print((top / "n1/audit.log").read_text())
    finally:
        machines.kill()
"""


def test_a_backup_through_a_full_disk_is_audited(write_script, tmp_path):
    mount = 'mkdir -p "$0" && mount -t tmpfs -o size=20m none "$0" && exec "$@"'
    words = ["unshare", "-rm", "sh", "-c", mount, tmp_path / "n1"]
    if subprocess.run([*words, "true"], check=False).returncode:
        pytest.skip("this machine allows no user namespace")
    words += [sys.executable, write_script(PROGRAM), tmp_path]
    env = environment(PYTHONPATH=str(ROOT / "tests"))
    assert "takes a backup" in subprocess.check_output(words, env=env, text=True)
