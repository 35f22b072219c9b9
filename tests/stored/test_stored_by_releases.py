"""What a release left on disk opens whole. `record.py` made each archive, and has its jobs."""

import contextlib
import functools
import json
import re
import shutil
import socket
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import HOPSTEP, PATIENCE, Cluster, environment, eventually, run_hopstep
from support.machines import connected

# 0.1.0 to 0.3.0 wrote format 1 of the store, 0.4.0 format 2, 0.5.0 format 3 and da515c39 format 4.
# dbaa961f wrote format 5, 7fa9dcc3 format 6, 842785cd format 7, e6ce7673 format 8,
# and c2f59661 and 0.7.0 format 9. Format 10's archive is from the commit that brought it in.
ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))
# From format 4 each also has a backup.
WITH_BACKUPS = [it for it in ARCHIVES if not re.match(r"0\.[1-5]\.", it.name)]
# From format 8 it has a recorded job that was kept in a file.
WITH_KEPT_JOBS = [
    it for it in ARCHIVES if it.name.startswith(("e6ce7673", "c2f59661", "0.7.0", "format-10"))
]


@contextlib.contextmanager
def node_on(folder):
    """Starts the recorded node on a port of our own, with new credentials, and connects to it."""
    file = folder / "cluster.json"
    (recorded,) = json.loads(file.read_text())["nodes"]
    with socket.socket() as port:
        port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{port.getsockname()[1]}"
        run_hopstep("credentials", "create", "--dir", folder / "new", f"--node=n0={address}")
        for credential in (folder / "new").glob("*.pem"):
            credential.rename(folder / credential.name)
        for text in (file, folder / "n0/control/voters"):
            text.write_text(text.read_text().replace(recorded["address"], address))
        words = ["node", "--name=n0", "--data-dir", folder / "n0", "--retention=100years"]
        command = [*HOPSTEP, *words, "--workers=2"]
        if (folder / "n0/control/store/stamp").exists():
            command.append(token_for_a_copy(command, env=environment(file), cwd=folder))
        with subprocess.Popen(command, env=environment(file), cwd=folder) as node:
            try:
                eventually(lambda: '"up"' in status(file), PATIENCE)
                hopstep.init(str(file))
                yield
            finally:
                hopstep.shutdown()
                node.kill()
    shutil.rmtree(folder / "n0")


def token_for_a_copy(command, **options):
    """From format 3 a single node can tell that its folder is a copy, and asks for a token."""
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, **options) as node:
        try:
            found = (re.search(r"--accept-data-loss=\w+", line) for line in node.stderr)
            return next(it[0] for it in found if it)
        finally:
            node.kill()


def status(file):
    return run_hopstep("status", "--json", cluster=file, check=False).stdout


def result(job_id):
    return hopstep.job(job_id).result(timeout=PATIENCE)


def check_data(batch, jobs):
    assert result(jobs["script"]) == 73
    assert result(jobs["marked"]) == {"price": 28}
    again = hopstep.submit(lambda: "another job", key=f"order {batch}")
    assert (again.id, result(again.id)) == (jobs["keyed"], {"price": 21})
    with pytest.raises(LookupError, match=r'(?s)no route on A7.*raise NoRoute\("A7"\)') as raised:
        result(jobs["raised"])
    assert raised.value.lane == "A7"
    if "from a task" in jobs:
        assert result(jobs["from a task"]) == {"price": 35}
    if "table" in jobs:
        assert result(jobs["table"]).tolist() == [km % 7 + 5 for km in range(50_000)]


def check_listing(record, file, can_run_its_code):
    listed = json.loads(run_hopstep("jobs", "--saved", "--json", cluster=file).stdout)["jobs"]
    rows = {row["job_id"]: row for row in listed}
    assert len(rows) == len(listed)
    for batch, jobs in record["jobs"].items():
        raised, keyed = rows[jobs["raised"]], rows[jobs["keyed"]]
        assert set(jobs.values()) <= rows.keys()
        if batch.startswith("finished") or can_run_its_code:
            assert (raised["state"], keyed["state"]) == ("failed", "succeeded")
            assert "no route on A7" in raised["error"]
        if batch.startswith("unfinished"):
            assert (raised["function"], keyed["function"]) == ("refuse", "quote")
        assert hopstep.job(key=f"order {batch}").id == jobs["keyed"]
    # From format 9.
    for batch, jobs in record.get("retries", {}).items():
        key, failed = f"failed {batch}", rows[jobs["failed"]]
        assert (failed["state"], failed["key"], failed["labels"]) == ("failed", key, {"order": key})
        assert rows[jobs["retried"]]["retried_as"] == jobs["retry"]
        again = hopstep.submit(lambda: "another job", key=f"retried {batch}")
        assert (again.id, result(again.id)) == (jobs["retry"], {"price": 56})
        if can_run_its_code:
            assert result(hopstep.job(key=key).retry().id) == {"booked": 42}


def check_jobs(record, file):
    can_run_its_code = tuple(record["python"]) == sys.version_info[:2]
    assert len(record["jobs"]) == 4
    for batch, jobs in record["jobs"].items():
        if can_run_its_code:
            check_data(batch, jobs)
            leg, boxed = result(jobs["instance"])
            assert (leg.miles(), hopstep.get(boxed)) == (10, "boxed")
        elif batch.startswith("finished"):
            check_data(batch, jobs)
        else:
            # They wait for a node with their own Python.
            for job_id in jobs.values():
                eventually(functools.partial(was_declined, job_id, file))
                with pytest.raises(GetTimeoutError):
                    hopstep.job(job_id).result(timeout=0.1)
            assert hopstep.submit(lambda: "another job", key=f"order {batch}").id == jobs["keyed"]
    check_listing(record, file, can_run_its_code)


def was_declined(job_id, file):
    return "they must match" in run_hopstep("failures", job_id, cluster=file, check=False).stdout


def unpack(archive, folder):
    with tarfile.open(archive) as tar:
        tar.extractall(folder, filter="data")
    return json.loads((folder / "jobs.json").read_text())


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_results_are_served_and_unfinished_jobs_run(archive, tmp_path):
    record = unpack(archive, tmp_path)
    with node_on(tmp_path):
        check_jobs(record, tmp_path / "cluster.json")


def test_an_engineers_unfinished_jobs_keep_their_keys_and_their_packages_data(tmp_path):
    record = unpack(Path(__file__).parent / "engineers/0.3.0.tar.xz", tmp_path)
    if tuple(record["python"]) != sys.version_info[:2]:
        pytest.skip("the jobs' code is for another Python")

    def connect_as(user):
        words = ["credentials", "issue", user, "--role=engineer", "--out", tmp_path / user]
        run_hopstep(*words, cluster=tmp_path / "cluster.json")
        hopstep.shutdown()
        hopstep.init(tmp_path / user / "cluster.json")

    with node_on(tmp_path):
        connect_as("ada")
        for key, job_id in record["jobs"].items():
            again = hopstep.submit(lambda: "another job", key=key)
            assert again.id == job_id
        assert result(record["jobs"]["from a client"]) == "120"
        # Format 1 did not record whose task had submitted a job.
        with pytest.raises(PermissionError):
            result(record["jobs"]["from a task"])
        connect_as("bob")
        assert result(hopstep.submit(lambda: "his own", key="from a client").id) == "his own"
        for job_id in record["jobs"].values():
            with pytest.raises(PermissionError):
                result(job_id)
        hopstep.shutdown()
        hopstep.init(tmp_path / "cluster.json")
        assert [result(job_id) for job_id in record["jobs"].values()] == ["120", "120"]


def test_a_backup_of_an_upgraded_store_restores_whole(tmp_path, monkeypatch):
    record = unpack(Path(__file__).parent / "0.5.0.tar.xz", tmp_path)
    if tuple(record["python"]) != sys.version_info[:2]:
        pytest.skip("the jobs' code is for another Python")
    monkeypatch.setenv("RECORDING", "keeps the unfinished jobs from ending")
    with node_on(tmp_path):
        done = run_hopstep("backup", tmp_path / "backup", cluster=tmp_path / "cluster.json")
        assert "14 unfinished jobs" in done.stdout
    monkeypatch.delenv("RECORDING")
    run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "restored/n0")
    with contextlib.closing(Cluster(tmp_path / "restored", 1, 2)) as cluster:
        cluster.up()
        with connected(cluster.file):
            for batch, jobs in record["jobs"].items():
                check_data(batch, jobs)


@pytest.mark.parametrize("archive", WITH_BACKUPS, ids=lambda path: path.name)
def test_a_releases_backup_restores_whole(archive, tmp_path):
    record = unpack(archive, tmp_path)
    run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "restored/n0")
    with contextlib.closing(Cluster(tmp_path / "restored", 1, 2)) as cluster:
        cluster.up()
        with connected(cluster.file):
            check_jobs(record, cluster)


@pytest.mark.debugger
@pytest.mark.parametrize("archive", WITH_KEPT_JOBS, ids=lambda path: path.name)
def test_a_releases_kept_job_is_listed_and_runs_as_it_did(archive, tmp_path, cluster):
    from hopstep.debug import Session

    record, file = unpack(archive, tmp_path), tmp_path / "route.job"
    listed = json.loads(run_hopstep("tasks", file, "--json").stdout)
    assert [(it["depth"], it["result"]) for it in listed["tasks"]] == [(0, "73"), (1, "70")]
    assert listed["missing"] is None
    if tuple(record["python"]) == sys.version_info[:2]:
        with Session() as s:
            top = s.open(str(file), PATIENCE)
            assert (top.eval("leg.km"), top.differs) == ("10", None)
            assert s.open(listed["tasks"][1]["task_id"], PATIENCE).differs is None


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0", "da515c39", "0.7.0"])
def test_unfinished_jobs_have_the_module_state_that_their_release_gave_them(release, tmp_path):
    record = unpack(Path(__file__).parent / f"state/{release}.tar.xz", tmp_path)
    if tuple(record["python"]) != sys.version_info[:2]:
        pytest.skip("the jobs' code is for another Python")
    assert len(record["jobs"]) >= 5
    with node_on(tmp_path):
        for job_id, answer in record["jobs"].values():
            assert result(job_id) == answer
