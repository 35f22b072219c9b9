"""Neither a task's child, an error nor a restore gets past a role or a revocation."""

import concurrent.futures
import multiprocessing
import os
import shutil
import subprocess
import sys

import pytest

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import HOPSTEP, PATIENCE, eventually, run_hopstep
from support.machines import Machines
from traces import until

READ = "import hopstep; print(hopstep.job({!r}).result(30))"


@pytest.fixture
def machines(tmp_path):
    """The node has `$HOPSTEP_CLUSTER`, which leads to the operator's credential."""
    machines = Machines(tmp_path, 1)
    try:
        machines.found()
        yield machines
    finally:
        machines.close()


def credential_of(machines, user):
    out = machines.dir / user
    run_hopstep("credentials", "issue", user, "--out", out, cluster=machines.file)
    return out / "cluster.json"


@hopstep.remote
def read_in_child(how, job):
    if how in ("script", "command"):
        words = [sys.executable, "-c", READ.format(job)]
        words = words if how == "script" else [*HOPSTEP, "failures"]
        return subprocess.run(words, stdout=-1, stderr=-2, text=True, check=False).stdout.strip()
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context(how)) as pool:
        future = pool.submit(hopstep.job(job).result, PATIENCE)
        return str(future.exception() or future.result())


@pytest.mark.parametrize("how", ["fork", "spawn", "forkserver", "script", "command"])
def test_a_tasks_child_connects_only_as_the_tasks_user(machines, how):
    with hopstep.init(machines.file):
        job = hopstep.submit(str.upper, "secret").id
        if how != "command":
            assert hopstep.get(read_in_child.remote(how, job)) == "SECRET"
    with hopstep.init(credential_of(machines, "bob")):
        assert "may not connect as operator" in hopstep.get(read_in_child.remote(how, job))


def test_a_tasks_pool_with_no_cluster_does_not_call_a_saved_job_unknown(cluster):
    job = hopstep.submit(str.upper, "secret").id
    assert "no cluster here" in hopstep.get(read_in_child.remote("fork", job))


def test_anothers_timeout_error_is_as_hidden_as_any_other(machines):
    def settle():
        raise GetTimeoutError("the customer's name")

    with hopstep.init(credential_of(machines, "ada")):
        job = hopstep.submit(settle)
    with hopstep.init(credential_of(machines, "bob")), pytest.raises(PermissionError) as raised:
        hopstep.get(hopstep.remote(job.result).remote(PATIENCE))
    assert "customer" not in str(raised.value)


def test_each_cancel_is_in_the_audit_log_and_so_is_its_refusal(machines, tmp_path):
    @hopstep.remote
    def hang():
        (tmp_path / hopstep.current().job_id).with_suffix(".job").touch()
        until(lambda: False)

    bob = credential_of(machines, "bob")
    with hopstep.init(credential_of(machines, "ada")):
        _running = hang.remote()
        job = eventually(lambda: list(tmp_path.glob("*.job")))[0].stem
        assert "oncall" in run_hopstep("cancel", "--user=ada", cluster=bob, check=False).stderr
        run_hopstep("cancel", job, cluster=machines.file)
    audit = (tmp_path / "n0" / "audit.log").read_text()
    assert f'"operator" asks to cancel job {job}' in audit
    assert '"bob" lacks the role to cancel all work of "ada"' in audit
    assert '"bob" cancels' not in audit


def test_a_credential_that_was_revoked_after_the_backup_stays_revoked(machines, tmp_path):
    def is_refused():
        return "revoked" in run_hopstep("status", cluster=ada, check=False).stderr

    ada = credential_of(machines, "ada")
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    # From another machine than the node's.
    laptop = shutil.copytree(machines.file.parent, tmp_path / "laptop") / "cluster.json"
    run_hopstep("credentials", "revoke", "ada", cluster=laptop)
    eventually(is_refused)
    machines.kill()
    machines.wipe("n0")
    run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "n0")
    machines.start("n0")
    machines.settle()
    assert is_refused()
    assert laptop.with_name("revoked.txt").read_text().startswith("ada of authority")


def test_new_credentials_in_the_old_ones_place_are_not_revoked(machines, tmp_path):
    run_hopstep("credentials", "revoke", "ada", cluster=machines.file)
    machines.kill()
    machines.wipe("n0")
    listed = f"--node=n0={machines.addresses['n0']}"
    run_hopstep("credentials", "create", "--dir", tmp_path / "new", listed)
    shutil.copytree(tmp_path / "new", machines.file.parent, dirs_exist_ok=True)
    machines.found()
    assert "n0" in run_hopstep("status", cluster=credential_of(machines, "ada")).stdout


def test_a_tasks_child_is_any_user_of_another_cluster(machines, cluster):
    words = [*HOPSTEP, "status", "--cluster", credential_of(machines, "ada")]
    assert hopstep.get(hopstep.remote(subprocess.call).remote(words)) == 0


def test_a_child_with_chosen_variables_is_not_the_operator(machines, tmp_path):
    @hopstep.remote
    def status(*words):
        names = ("HOPSTEP_CLUSTER", "PYTHONPATH", "LD_LIBRARY_PATH")
        env = {name: os.environ.get(name, "") for name in names}
        command = ["/bin/sh", "-c", '"$@"; exit $?', "sh", *HOPSTEP, "status", *words]
        return subprocess.run(
            command, env=env, capture_output=True, check=False, start_new_session=True
        )

    own = tmp_path / "cy" / "cluster.json"
    run_hopstep("credentials", "issue", "cy", "--out", own.parent, cluster=machines.file)
    with hopstep.init(own):
        refused, allowed = hopstep.get(
            [status.remote(), status.remote("--cluster", own)], timeout=PATIENCE
        )
    assert b"a task of cy has started this process" in refused.stderr
    assert (refused.returncode, allowed.returncode) == (1, 0)
