"""A real full disk: a small tmpfs, in a mount namespace of the test's own."""

import subprocess
import sys

import pytest

SCRIPT = """
    import contextlib, os, pathlib, time, hopstep
    hopstep.init(num_cpus=1)
    before = hopstep.submit(lambda: "before", key="before")
    before.result(timeout=30)
    ballast = pathlib.Path(os.environ["TMPDIR"], "ballast")
    try:
        ballast.write_bytes(bytes(64 << 20))
    except OSError:
        pass
    time.sleep(DELAY)
    try:
        hopstep.submit(lambda: "refused")
    except hopstep.exceptions.RefusedError as error:
        print(error)
    again = hopstep.submit(lambda: "again", key="before")  # Only an open store can answer.
    print(again.result(timeout=30), hopstep.get(hopstep.remote(lambda: "plain").remote()))
    ballast.unlink()
    while True:  # The leader learns of free space a moment later.
        with contextlib.suppress(hopstep.exceptions.RefusedError):
            print(hopstep.submit(lambda: "after").result(timeout=30))
            break
"""


@pytest.mark.parametrize("delay", [0, 1], ids=["at once", "once a checkpoint is due"])
def test_a_full_disk_refuses_new_jobs_and_nothing_else(write_script, tmp_path, delay):
    def on_small_disk(*command):
        mount = 'mount -t tmpfs -o size=64m none "$0" && TMPDIR="$0" exec "$@"'
        words = ["unshare", "-rm", "sh", "-c", mount, tmp_path / "disk", *command]
        return subprocess.run(words, capture_output=True, text=True, timeout=90, check=False)

    (tmp_path / "disk").mkdir()
    if on_small_disk("true").returncode != 0:
        pytest.skip("this machine allows no user namespace")
    run = on_small_disk(sys.executable, write_script(SCRIPT.replace("DELAY", str(delay))))
    assert run.returncode == 0, run.stderr
    refusal, *results = run.stdout.splitlines()
    assert "disk of saved jobs is full" in refusal
    assert results == ["before plain", "after"]
