"""Saved jobs that an upgrade of the nodes' packages overtakes."""

import contextlib
import os

import pytest

from support import PATIENCE, eventually, run_hopstep, run_script
from support.machines import Machines

SCRIPT = """
import os, sys, time, hopstep

def version():
    import tariffs
    return tariffs.VERSION

def quote(go):
    while not os.path.exists(go):
        time.sleep(0.02)
    return CALL

job = hopstep.submit(hopstep.remote(quote), os.environ["GO"], key="quote")
if os.path.exists(os.environ["GO"]):
    try:
        print(job.result())
    except hopstep.exceptions.VersionMismatchError:
        print("spoiled")
"""


@pytest.fixture
def install(write_script, tmp_path):
    def install(version):
        write_script(f"VERSION = {version}", f"{version}/site-packages/tariffs.py")
        about = f"tariffs-{version}.dist-info/RECORD"
        write_script(f"{about},,\ntariffs.py,,\n", f"{version}/site-packages/{about}")
        return str(tmp_path / version / "site-packages")

    return install


@pytest.mark.parametrize("call", ["version()", "hopstep.get(hopstep.remote(version).remote())"])
def test_a_saved_job_waits_for_a_package_that_only_a_helper_imports(
    make_cluster, write_script, tmp_path, monkeypatch, install, call
):
    def restart(site):
        cluster.kill("n0")
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", site, prepend=":")
            cluster.up()

    old, new, script = (
        install("1.0"),
        install("2.0"),
        write_script(SCRIPT.replace("CALL", call), "app/main.py"),
    )
    cluster = make_cluster(1, 1, connect=False)
    env = {"PYTHONPATH": old, "GO": str(tmp_path / "go")}
    run_script(script, cluster=cluster, env=env)
    restart(new)
    (tmp_path / "go").touch()
    eventually(lambda: "tariffs" in run_hopstep("failures", cluster=cluster).stdout, PATIENCE)
    # On the one slot, this ends after that attempt, and so is saved after any result of it.
    run_script(write_script("import hopstep; hopstep.submit(abs, 1).result()"), cluster=cluster)
    restart(old)
    assert run_script(script, cluster=cluster, env=env).stdout == "1.0\n"


def test_a_job_with_no_retries_tries_every_node_before_it_waits(write_script, tmp_path, install):
    def having(site):
        return "env", f"PYTHONPATH={site}:{os.environ.get('PYTHONPATH', site)}"

    text = SCRIPT.replace("CALL", "version()").replace("(quote)", "(max_retries=0)(quote)")
    text = text.replace("    while", "    open(go + '.began', 'w').close()\n    while")
    old, script, began = install("1.0"), write_script(text, "app/main.py"), tmp_path / "go.began"
    env = {"PYTHONPATH": old, "GO": str(tmp_path / "go")}
    with contextlib.closing(Machines(tmp_path, 2, listed=1)) as machines:
        machines.start("n0", options=("--found",), before=having(old))
        machines.settle()
        run_script(script, cluster=machines.file, env=env)
        eventually(began.exists, PATIENCE)
        machines.kill()
        began.unlink()
        machines.start("n0", before=having(install("2.0")))
        eventually(began.exists, PATIENCE)
        machines.start("n1", before=having(old))
        machines.settle()
        (tmp_path / "go").touch()
        assert run_script(script, cluster=machines.file, env=env).stdout == "1.0\n"
