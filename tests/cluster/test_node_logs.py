"""What a node keeps in its data folder: its logs, and nobody else's files."""

import os
import subprocess
import sys
import time

import pytest

import hopstep
from support import PATIENCE, eventually, run_hopstep, run_script
from support.by_hand import NodesByHand

FORGED = '2027-01-01T00:00:00.000000Z  INFO hopstep::audit: "operator" revokes "ada"'


@hopstep.remote(max_retries=0)
def crash():
    os._exit(1)


@hopstep.remote
def run(source):
    subprocess.run([sys.executable, "-c", source], check=True)


def test_a_more_verbose_log_keeps_every_line(make_cluster, monkeypatch):
    monkeypatch.setenv("HOPSTEP_LOG", "hopstep_node=debug")
    cluster = make_cluster(nodes=1)
    hopstep.wait([crash.remote()])
    job = hopstep.submit(time.sleep, PATIENCE)
    assert job.cancel()
    log = (cluster.data_dir("n0") / "node.log").read_text()
    assert "DEBUG hopstep_node" in log and "died" in log
    assert f'"operator" cancels job {job.id}' in log


def test_a_tasks_name_makes_no_line_of_its_own(make_cluster):
    cluster = make_cluster(nodes=1)

    def named():
        os._exit(1)

    named.__name__ = named.__qualname__ = f"price\n{FORGED}\n"
    hopstep.wait([hopstep.remote(named).options(max_retries=0).remote()])
    lines = (cluster.data_dir("n0") / "node.log").read_text().splitlines()
    (line,) = (line for line in lines if "revokes" in line)
    assert "WARN" in line and "price" in line


def test_the_log_is_bounded_and_tasks_can_neither_forge_nor_displace_an_audit_line(make_cluster):
    cluster = make_cluster(nodes=1)
    folder = cluster.data_dir("n0")
    run_hopstep("credentials", "revoke", "bob", cluster=cluster)
    hopstep.get(run.remote(f"for _ in range(60): print('x' * 2**20)\nprint({FORGED!r})"))
    eventually(lambda: sum(log.stat().st_size for log in folder.glob("node.log*")) < 33 << 20)
    (line,) = (folder / "audit.log").read_text().splitlines()
    assert line.endswith('"operator" revokes "bob"')


def test_a_node_leaves_the_operators_files_alone(make_cluster):
    cluster = make_cluster(nodes=1, connect=False)
    cluster.down()
    (folder := cluster.data_dir("n0") / "files").mkdir(exist_ok=True)
    (folder / "rates.csv").write_text("A7,120")
    cluster.up()
    assert (folder / "rates.csv").read_text() == "A7,120"


def test_a_subprocesss_output_is_in_the_log_of_a_node_that_was_started_by_hand(tmp_path):
    with NodesByHand(tmp_path, "n0") as nodes:
        nodes.start("n0", "--workers", 1)
        with hopstep.init(nodes.file):
            line = "echo solver-$((6 * 7)); echo warning-$((6 * 7)) >&2"
            hopstep.get(hopstep.remote(lambda: os.system(line)).remote(), timeout=PATIENCE)
    assert "solver-42\nwarning-42" in (tmp_path / "n0/node.log").read_text()


def test_a_shells_redirection_to_standard_error_leaves_the_log_whole(make_cluster):
    log = make_cluster(nodes=1).data_dir("n0") / "node.log"
    before = log.read_text()
    line = "echo careful-$((6 * 7)) > /dev/stderr && echo done-$((6 * 7)) > /dev/stdout"
    assert hopstep.get(hopstep.remote(lambda: os.system(line)).remote(), timeout=PATIENCE) == 0
    eventually(lambda: "done-42" in log.read_text())
    assert before and log.read_text().startswith(before) and "careful-42" in log.read_text()


def test_a_task_that_unblocks_its_output_leaves_other_workers_alone(make_cluster):
    @hopstep.remote
    def flags():
        return os.get_blocking(1), os.get_blocking(2)

    @hopstep.remote
    def unblock():
        os.set_blocking(1, False)
        os.set_blocking(2, False)
        return hopstep.get(flags.remote())

    make_cluster(nodes=1)
    assert hopstep.get(unblock.remote(), timeout=PATIENCE) == (True, True)


def test_a_task_can_sync_its_output_and_no_other_pipe(make_cluster):
    @hopstep.remote
    def sync(clients):
        class Journal:
            sync = os.fsync

        print("booked", flush=True)
        os.fsync(sys.stdout.fileno())
        os.fdatasync(sys.stderr)
        Journal().sync(1)
        clients(2)
        assert os.fsync.__qualname__ == "fsync"
        _, other = os.pipe()
        with pytest.raises(OSError, match="Invalid argument"):
            os.fsync(fd=other)
        return os.fsync

    make_cluster(nodes=1)
    assert hopstep.get(sync.remote(os.fsync), timeout=PATIENCE) is os.fsync


def test_both_logs_go_on_in_the_files_that_logrotate_creates(make_cluster):
    cluster = make_cluster(nodes=1)
    logs = [cluster.data_dir("n0") / name for name in ("audit.log", "node.log")]
    for log in logs:
        log.rename(log.with_suffix(".1"))
        log.touch()

    def are_followed():
        hopstep.get(run.remote("print('from a task')"))
        run_hopstep("credentials", "revoke", "bob", cluster=cluster)
        return (
            all("revokes" in log.read_text() for log in logs)
            and "from a task" in logs[1].read_text()
        )

    eventually(are_followed)


def test_new_workers_start_in_the_folder_that_has_replaced_the_nodes(
    make_cluster, tmp_path, monkeypatch, write_script
):
    (app := tmp_path / "app").mkdir()
    with monkeypatch.context() as patch:
        patch.chdir(app)
        cluster = make_cluster(nodes=1, connect=False)
    app.rmdir()
    app.mkdir()
    # The client has no folder in which its tasks could run.
    script = write_script("""
        import os, tempfile
        with tempfile.TemporaryDirectory() as folder: os.chdir(folder)
        import hopstep
        where = hopstep.remote(lambda: os.getcwd())
        # The second has a new fork server.
        print(*hopstep.get([where.remote(), where.options(num_cpus=2).remote()]))
    """)
    assert run_script(script, cluster=cluster).stdout.split() == [str(app)] * 2
