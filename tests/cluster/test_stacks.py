"""Every failure names its line, and `hopstep stack` shows a running task's."""

import asyncio
import ctypes
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time

import pytest

import hopstep
from hopstep.exceptions import OutOfMemoryError, TaskTimeoutError, WorkerCrashedError
from support import environment, eventually, run_hopstep


def write_bad_memory():
    ctypes.memset(0, 0, 1)


def abort():
    os.abort()


def größe_运费():
    ctypes.memset(0, 0, 1)


def crash_in_native_thread():
    time.sleep(60 + ctypes.CDLL(None).pthread_create((ctypes.c_ulong * 1)(), None, None, None))


def sleep():
    time.sleep(3600)


def hold_the_gil():
    re.fullmatch(r"(a+)+b", "a" * 60)


def hog():
    time.sleep(len(_kept := b"x" * (600 << 20)))


@hopstep.remote(max_retries=0)
def call(function, *args):
    return function(*args)


@hopstep.remote(shares_process=True, max_retries=1)
def shared(function, *args):
    return function(*args)


def line_in(function):
    line = function.__code__.co_firstlineno + 1
    return f'test_stacks.py", line {line}, in {function.__name__}'


def begin(folder, function, **options):
    """Starts a task, and gives its ref, its id and its pid."""

    def announced():
        (folder / "new").write_text(f"{hopstep.current().task_id} {os.getpid()}")
        (folder / "new").rename(folder / "began")
        return function()

    ref = call.options(**options).remote(announced)
    eventually((folder / "began").exists)
    task, pid = (folder / "began").read_text().split()
    return ref, task, int(pid)


def stacks(cluster, task):
    return json.loads(run_hopstep("stack", task, "--json", cluster=cluster).stdout)["tasks"]


def names(row):
    return [frame["function"] for frame in row["frames"]]


def seen_in(cluster, task, function):
    return eventually(
        lambda: [row for row in stacks(cluster, task) if names(row)[:1] == [function]]
    )[0]


@pytest.mark.parametrize("crash", [write_bad_memory, abort, größe_运费, crash_in_native_thread])
def test_a_crash_names_its_line(cluster, crash):
    with pytest.raises(WorkerCrashedError) as caught:
        hopstep.get(call.remote(crash))
    _, _, outer, inner = str(caught.value).splitlines()
    assert outer.endswith("in call") and inner.endswith(line_in(crash))


def test_a_crash_in_a_shared_process_names_its_line(cluster):
    task = re.search(r"task (\S+)\)", str(shared.remote(abort).future().exception()))[1]
    rows = json.loads(run_hopstep("failures", "--retried", "--json", cluster=cluster).stdout)[
        "failures"
    ]
    (first,) = [row for row in rows if (row["task_id"], row["attempt"]) == (task, 1)]
    assert line_in(abort) in first["traceback"]


def test_the_crash_of_a_tasks_own_child_is_not_taken_for_the_tasks(cluster):
    def outlive_child(end):
        os.waitpid(os.fork() or write_bad_memory(), 0)
        end()

    assert "File" not in str(call.remote(outlive_child, lambda: os._exit(3)).future().exception())
    assert str(call.remote(outlive_child, abort).future().exception()).endswith(line_in(abort))


@pytest.mark.parametrize("stuck", [sleep, hold_the_gil])
def test_a_timeout_names_its_line_in_the_error_and_in_the_kept_failure(cluster, stuck):
    with pytest.raises(TaskTimeoutError, match=line_in(stuck)) as caught:
        hopstep.get(call.options(timeout=1).remote(stuck))
    task = re.search(r"task (\S+)\)", str(caught.value))[1]
    (row,) = json.loads(run_hopstep("failures", task, "--json", cluster=cluster).stdout)["failures"]
    assert line_in(stuck) in row["traceback"] and row["traceback"].splitlines()[-1] == row["error"]


def test_an_end_for_memory_names_its_line(make_cluster):
    make_cluster(1, 1, memory="400MiB")
    with pytest.raises(OutOfMemoryError, match=line_in(hog)):
        hopstep.get(call.remote(hog))


def test_a_saved_jobs_stack_is_bounded_and_outlasts_a_restart(make_cluster):
    cluster = make_cluster(1, 1)

    def descend(depth):
        (lambda: descend(depth - 1) if depth else sleep())()

    job = hopstep.submit(call.options(timeout=1), descend, 400)
    with pytest.raises(TaskTimeoutError) as first:
        job.result()
    hopstep.shutdown()
    cluster.kill("n0")
    cluster.up()
    hopstep.init(cluster.file)
    with pytest.raises(TaskTimeoutError, match=line_in(sleep)) as again:
        hopstep.job(job.id).result()
    assert str(again.value) == str(first.value) and len(str(first.value).splitlines()) < 40


def test_a_task_that_holds_the_gil_is_shown_even_when_its_process_is_stopped(cluster, tmp_path):
    ref, task, pid = begin(tmp_path, hold_the_gil, node="n1")
    row = seen_in(cluster, task, "fullmatch")
    assert (row["task_id"], row["node"], row["pid"]) == (task, "n1", pid)
    assert names(row) == ["fullmatch", "hold_the_gil", "announced", "call"]
    os.kill(pid, signal.SIGSTOP)
    assert line_in(hold_the_gil) in run_hopstep("stack", task, cluster=cluster).stdout
    hopstep.cancel(ref, force=True)
    ref.future().exception()
    ended = run_hopstep("stack", task, cluster=cluster, check=False)
    assert ended.returncode == 1 and "has ended" in ended.stderr


def test_a_look_sends_no_signal_and_cuts_no_native_wait_short(cluster, tmp_path):
    def wait_for_any_signal():
        heard = []
        for number in signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}:
            signal.signal(number, lambda number, _: heard.append(number))
        (lambda: ctypes.CDLL(None).pause())()
        return heard

    ref, task, pid = begin(tmp_path, wait_for_any_signal, max_calls=1)
    seen_in(cluster, task, "<lambda>")
    seen_in(cluster, task, "<lambda>")
    os.kill(pid, signal.SIGWINCH)
    assert hopstep.get(ref) == [signal.SIGWINCH]


def test_a_tasks_other_threads_are_shown(cluster, tmp_path):
    def fan_out():
        for _ in range(3):
            threading.Thread(target=sleep, daemon=True).start()
        sleep()

    ref, task, _ = begin(tmp_path, fan_out)
    eventually(
        lambda: [names(it)[0] for it in seen_in(cluster, task, "sleep")["threads"]] == ["sleep"] * 3
    )
    assert "3 other threads" in run_hopstep("stack", task, cluster=cluster).stdout
    hopstep.cancel(ref, force=True)


def test_each_of_a_jobs_tasks_in_one_shared_process_has_its_own_stack(make_cluster, tmp_path):
    cluster = make_cluster(2, 1)

    def wait_at(depth, refs):
        if depth:
            return wait_at(depth - 1, refs)
        return (lambda: hopstep.get(refs))()

    def leaf(depth, refs):
        (tmp_path / hopstep.current().task_id).write_text(str(depth))
        wait_at(depth, refs)

    def fan_out():
        slow = [call.options(node="n1").remote(sleep)]
        hopstep.get([shared.options(node="n0").remote(leaf, n, slow) for n in range(20)])

    _, job, _ = begin(tmp_path, fan_out, node="n0")
    eventually(
        lambda: (
            sum(bool({"<lambda>", "sleep"} & {*names(row)}) for row in stacks(cluster, job)) == 21
        )
    )
    top, *rest = stacks(cluster, job)
    leaves = [row for row in rest if row["node"] == "n0"]
    assert top["task_id"] == job and len({row["pid"] for row in leaves}) < len(leaves) == 20
    for row in leaves:
        assert names(row).count("wait_at") == int((tmp_path / row["task_id"]).read_text()) + 1
    assert [row["frames"] for row in stacks(cluster, leaves[7]["task_id"])] == [leaves[7]["frames"]]


def test_a_stack_that_changes_all_the_time_is_read_whole(cluster, tmp_path):
    async def churn():
        while True:
            await asyncio.sleep(sum(0 for _ in range(9)))

    ref, task, _ = begin(tmp_path, lambda: asyncio.run(churn()))
    for _ in range(5):
        assert names(stacks(cluster, task)[0])[-2:] == ["announced", "call"]
    hopstep.cancel(ref, force=True)


def test_an_engineer_sees_only_their_own_stacks(make_cluster, tmp_path):
    cluster = make_cluster(2, 1, connect=False)
    for user, role in (("ada", "engineer"), ("bob", "engineer"), ("cleo", "oncall")):
        run_hopstep("credentials", "issue", user, "--role", role, cluster=cluster, cwd=tmp_path)
    ada, bob, cleo = (tmp_path / user / "cluster.json" for user in ("ada", "bob", "cleo"))
    hopstep.init(ada)
    _ref, task, _ = begin(tmp_path, sleep)
    assert seen_in(ada, task, "sleep")["frames"] == seen_in(cleo, task, "sleep")["frames"]
    refused = run_hopstep("stack", task, cluster=bob, check=False)
    assert refused.returncode == 1 and "oncall" in refused.stderr and not refused.stdout


@pytest.mark.debugger
def test_listings_have_the_pid(cluster, tmp_path):
    _ref, job, pid = begin(tmp_path, sleep)
    (row,) = json.loads(run_hopstep("tasks", job, "--json", cluster=cluster).stdout)["tasks"]
    assert (
        row["pid"] == pid and str(pid) in run_hopstep("tasks", job, cluster=cluster).stdout.split()
    )


def test_a_stack_shows_the_line_that_was_shipped_and_not_the_file_as_it_is(
    cluster, write_script, tmp_path
):
    source = "import threading\ndef wait():\n    threading.Event().wait()  # \x1b[2J as shipped\n"
    write_script(source, "carrier.py")
    script = write_script(f"""
        import hopstep, carrier, pathlib, time
        ref = hopstep.remote(carrier.wait).remote()
        pathlib.Path(carrier.__file__).write_text("edited\\n" * 3)
        pathlib.Path({str(tmp_path / "job")!r}).symlink_to(hopstep.job(ref).id)
        time.sleep(3600)
    """)
    with subprocess.Popen([sys.executable, script], env=environment(cluster)) as client:
        try:
            eventually((tmp_path / "job").is_symlink)
            job = os.readlink(tmp_path / "job")

            def shown():
                text = run_hopstep("stack", job, cluster=cluster, check=False).stdout
                return "waiter.acquire()" in text and text

            line = "line 3, in wait\n    threading.Event().wait()  # \\x1b[2J as shipped\n"
            assert line in eventually(shown)
        finally:
            client.kill()
