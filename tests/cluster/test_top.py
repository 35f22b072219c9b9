"""`hopstep top` says what runs, for whom, and how long it takes."""

import json
import os
import signal
import time

import pexpect
import pytest

import hopstep
from support import HOPSTEP, environment, eventually, run_hopstep


@hopstep.remote
def nap(seconds):
    time.sleep(seconds)


@hopstep.remote
def invert(number):
    return 1 / number


@hopstep.remote
def crunch():
    time.sleep(3600)


def top(cluster):
    return json.loads(run_hopstep("top", "--json", cluster=cluster).stdout)


def test_functions_have_their_counts_and_their_own_times(make_cluster):
    cluster = make_cluster(2, 1)
    began = time.monotonic()
    hopstep.get([nap.remote(0.05) for _ in range(39)] + [nap.remote(0.5)])
    took_ms = 1000 * (time.monotonic() - began)
    for ref in [invert.remote(number % 4) for number in range(12)]:
        ref.future().exception()
    report = top(cluster)
    functions = {row["function"]: row for row in report["functions"]}
    assert (functions["invert"]["finished"], functions["invert"]["failed"]) == (9, 3)
    naps = functions["nap"]
    assert (naps["finished"], naps["failed"]) == (40, 0)
    # Half of 40 tasks on two slots cannot each have taken more than a tenth of the whole.
    assert 46 < naps["p50_ms"] < took_ms / 9 and naps["p99_ms"] > 460 and naps["queue_p99_ms"] > 46
    assert sum(node["finished"] for node in report["nodes"]) == 49
    assert all(0 < node["memory_used"] < node["memory_total"] for node in report["nodes"])


def test_the_summary_names_the_function_in_which_errors_begin(make_cluster):
    cluster = make_cluster(2, 1)

    @hopstep.remote
    def total(refs):
        return sum(hopstep.get(refs))

    shared = invert.remote(0)
    for ref in [total.remote([shared]) for _ in range(3)]:
        ref.future().exception()
    assert "invert has failed once" in run_hopstep("top", cluster=cluster).stdout


@pytest.fixture
def flooded(make_cluster, tmp_path):
    cluster = make_cluster(2, 1, connect=False)
    run_hopstep("credentials", "issue", "ada", cluster=cluster, cwd=tmp_path)
    hopstep.init(tmp_path / "ada/cluster.json")
    for _ in range(1000):
        crunch.remote()
    eventually(lambda: [row["running"] for row in top(cluster)["clients"]] == [2])
    return cluster


def test_a_flood_is_put_down_to_its_user(flooded):
    eventually(lambda: top(flooded)["clients"][0]["queued"] == 998)
    (client,) = top(flooded)["clients"]
    assert (client["user"], client["share"], client["function"]) == ("ada", 1, "crunch")
    assert "tasks are ada's" in run_hopstep("top", cluster=flooded).stdout


def test_the_live_view_refreshes_and_quits(flooded):
    command, *words = [*HOPSTEP, "top"]
    env = environment(flooded, TERM="xterm")
    with pexpect.spawn(command, words, env=env, dimensions=(30, 120), timeout=30) as screen:
        for text in ("ada", "crunch", "n1"):
            screen.expect(text)
        screen.send("\t\tjjk")
        flooded.freeze("n1")
        screen.expect("silent")
        screen.setwinsize(3, 10)
        screen.send("q")
        screen.expect(pexpect.EOF)
    assert screen.exitstatus == 0


def test_an_attempt_that_times_out_counts_as_slow(make_cluster):
    cluster = make_cluster(1, 1)
    hopstep.get(nap.remote(0))
    nap.options(timeout=0.5, max_retries=0).remote(3600).future().exception()
    (row,) = top(cluster)["functions"]
    assert row["p99_ms"] > 460


def test_a_functions_time_is_split_by_what_it_went_on(make_cluster):
    cluster = make_cluster(1, 1)

    class SlowToLoad:
        def __reduce__(self):
            return time.sleep, (0.3,)

    @hopstep.remote
    def load(_):
        pass

    def spin(seconds, then_sleep=0):
        end = time.process_time() + seconds
        while time.process_time() < end:
            pass
        time.sleep(then_sleep)

    @hopstep.remote
    def mostly_quick(seconds):
        spin(0.0005, seconds)

    hopstep.get(load.remote(SlowToLoad()))
    hopstep.get([task.remote(0.06) for _ in range(3) for task in (hopstep.remote(spin), nap)])
    hopstep.get([mostly_quick.remote(seconds) for seconds in [0] * 19 + [1]])
    means = {row["function"]: row["mean_ms"] for row in top(cluster)["functions"]}
    # A busy machine adds to any part but the CPU's.
    assert means["load"]["startup"] > 300 and means["load"]["cpu"] < 30
    assert 55 < means["spin"]["cpu"] < 80
    assert means["nap"]["cpu"] < 10 and means["nap"]["waiting"] > 55 and means["nap"]["queue"] > 30
    assert means["mostly_quick"]["waiting"] > 45 and 0 < means["mostly_quick"]["cpu"] < 20
    assert "%CPU" in run_hopstep("top", cluster=cluster).stdout


def test_the_summary_names_a_node_that_has_stalled_and_the_old_task_that_others_wait_for(
    make_cluster,
):
    cluster = make_cluster(1, 2)
    _ref = hopstep.remote(lambda: hopstep.get(crunch.remote())).remote()
    eventually(
        lambda: any(
            row["function"] == "crunch" and row["running"] for row in top(cluster)["functions"]
        )
    )
    os.kill(cluster.pid("n0"), signal.SIGSTOP)
    time.sleep(2)
    os.kill(cluster.pid("n0"), signal.SIGCONT)
    (old,) = eventually(lambda: top(cluster)["old_tasks"])
    assert (old["function"], old["node"]) == ("crunch", "n0") and old["running_seconds"] >= 5
    assert top(cluster)["nodes"][0]["stalled_seconds"] > 0.9
    text = run_hopstep("top", cluster=cluster).stdout
    assert f"`hopstep stack {old['task_id']}`" in text and "s in the last minute: n0" in text


def test_the_summary_points_at_a_list_that_has_the_failures_which_were_retried(make_cluster):
    cluster = make_cluster(1, 1)

    @hopstep.remote(retry_exceptions=True)
    def toll():
        assert hopstep.current().attempt > 1

    hopstep.get(toll.remote())
    _, *words = run_hopstep("top", cluster=cluster).stdout.split("`")[1].split()
    assert "toll" in run_hopstep(*words, cluster=cluster).stdout


def test_it_points_to_the_list_that_has_failures_which_were_retried(make_cluster):
    cluster = make_cluster(1, 1)
    toll = hopstep.remote(retry_exceptions=True)(lambda: 1 / (hopstep.current().attempt - 1))
    hopstep.get(toll.remote())
    eventually(lambda: "`hopstep failures --retried`" in run_hopstep("top", cluster=cluster).stdout)
