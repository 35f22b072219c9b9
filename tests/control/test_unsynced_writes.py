"""Power cuts that drop all that was not synced. Each disk is an image, copied while mounted."""

import subprocess
import sys
from pathlib import Path

import pytest

from support import environment

POWER_CUTS = """
    import contextlib, pathlib, signal, subprocess, sys, uuid, hopstep
    from support import PATIENCE
    from support.machines import Machines, connected

    def run(*words):
        subprocess.run(words, cwd=folder, check=True)

    def cut_power():
        machines.reboot()
        for name in machines.names:
            (folder / name / "unsynced").write_text("lost")
            run("cp", "--sparse=always", f"{name}.img", "as-cut.img")
            run("umount", "--lazy", name)
            run("mv", "as-cut.img", f"{name}.img")
            run("mount", "-o", "loop,commit=600", f"{name}.img", name)

    def has_dropped_a_write(name):
        file = folder / name / "unsynced"
        text = file.exists() and file.read_text()
        file.unlink(missing_ok=True)
        return not text

    folder, confirmed, drops = pathlib.Path(sys.argv[1]), {}, 0
    with contextlib.closing(Machines(folder, int(sys.argv[2]))) as machines:
        for name in machines.names:
            (folder / name).mkdir()
            run("mkfs.ext4", "-q", f"{name}.img", "128m")
            run("mount", "-o", "loop,commit=600", f"{name}.img", name)
        machines.found()
        for turn in range(3):
            with connected(machines.file):
                for key in (f"{turn} {number}" for number in range(20)):
                    confirmed[key] = hopstep.submit(uuid.uuid4, key=key).result(PATIENCE)
                machines.signal(signal.SIGSTOP, *machines.names)
                cut_power()
            drops += sum(map(has_dropped_a_write, machines.names))
            machines.start(*machines.names)
            machines.settle()
            with connected(machines.file):
                for key, value in confirmed.items():
                    assert hopstep.submit(uuid.uuid4, key=key).result(PATIENCE) == value, key
    assert drops, "no cut dropped a write that was not synced"
"""


@pytest.mark.parametrize("count", [1, 3])
def test_confirmed_results_outlast_power_cuts_with_no_operator(write_script, tmp_path, count):
    probe = "mkdir probe && mkfs.ext4 -q probe.img 8m && unshare -m mount -o loop probe.img probe"
    if subprocess.run(probe, shell=True, cwd=tmp_path, check=False).returncode:
        pytest.skip("it needs root, mkfs.ext4 and loop devices")
    words = ["unshare", "-m", sys.executable, write_script(POWER_CUTS), tmp_path, str(count)]
    try:
        env = environment(PYTHONPATH=str(Path(__file__).parent.parent))
        subprocess.run(words, env=env, check=True)
    finally:
        for image in tmp_path.glob("*.img"):
            image.unlink()
