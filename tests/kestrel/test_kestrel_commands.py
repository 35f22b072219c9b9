"""Short runs of `hopstep bench` and `hopstep demo` on real processes."""

import json
import re
import subprocess
import sys
import time
from pathlib import Path

import pexpect
import psutil
import pytest

from hopstep.kestrel import demo
from hopstep.kestrel.bench.text import render
from support import HOPSTEP, environment, eventually, run_hopstep, run_script

LIGHT = ["--size", "short", "--warmup", 0.5, "--json"]


def bench(*options, **how):
    return json.loads(run_hopstep("bench", *LIGHT, *options, **how).stdout)


@pytest.fixture(scope="module")
def shared_cluster(shared_cluster):
    """With its workers started, which can take longer than a test's whole window."""
    bench("--rate", 800, "--duration", 1, "--sessions", 0, cluster=shared_cluster)
    return shared_cluster


def processes_under(folder):
    listed = psutil.process_iter(["cmdline"])
    return [each for each in listed if str(folder) in " ".join(each.info["cmdline"] or [])]


@pytest.mark.parametrize("entry", ["remote", "saved"])
def test_an_open_loop_offers_its_rate_and_checks_every_answer(shared_cluster, entry):
    options = ["--rate", 800, "--duration", 3, "--sessions", 0, "--entry", entry]
    report = bench(*options, cluster=shared_cluster)
    assert report["correct"]
    assert report["job"]["count"] == pytest.approx(800 * 3 / 17, rel=0.3)
    assert report["checks"]["right_answers"] >= report["job"]["count"]
    assert report["remote_child_share"] >= 0.5
    assert 0 < report["task_code_cpu_share"] < 1
    assert (report["nodes"], report["machines"]) == (4, 1)
    assert len(report["job_p99_ms_by_second"]) == 3
    assert "no session stepped" in report["shortfalls"]
    (client,) = report["footprint"]["clients"]
    assert 2 <= client["reached"] <= 4 and 0 < client["filled"] < 4
    assert report["footprint"]["new_processes"] > 0 == report["footprint"]["copies"]


def test_a_rush_drops_jobs_and_fails_no_check(make_cluster):
    cluster = make_cluster(1, 1, connect=False)
    options = ["--rush", 10, "--duration", 2, "--warmup", 2, "--sessions", 0, "--json"]
    report = json.loads(run_hopstep("bench", *options, cluster=cluster).stdout)
    assert report["correct"]
    assert report["rush"]["late_jobs"] > 0
    assert "of saturation ended in time" in " ".join(render(report).split())


def test_with_no_cluster_it_starts_one_finds_saturation_and_leaves_nothing(tmp_path):
    options = ["--nodes", 2, "--workers", 1, "--duration", 1, "--warmup", 0.5, "--sessions", 0]
    text = run_hopstep("bench", *options, env={"TMPDIR": str(tmp_path)}).stdout
    assert "2 nodes on one host" in text
    assert "70% of saturation" in text
    assert re.search(r"[1-9][\d,]* checked tasks/s per core", text)
    assert not processes_under(tmp_path)
    assert not list(tmp_path.glob("kestrel-*"))


@pytest.mark.debugger
def test_sessions_land_right_beside_production_a_pause_and_an_attach(shared_cluster):
    options = ["--rate", 500, "--duration", 8, "--sessions", 8, "--pause", 5, "--fault", "attach@1"]
    report = bench(*options, cluster=shared_cluster)
    assert report["correct"]
    steps = [report["commands"][name]["count"] for name in ("breakpoint", "into", "follow", "next")]
    assert report["first_steps"]["count"] + report["later_steps"]["count"] == sum(steps[1:3])
    assert all(steps)
    assert report["checks"]["right_landings"] == sum(steps) + 2
    assert any("ran once" in event for event in report["events"])
    assert any("attached" in event for event in report["events"])


def test_every_answer_is_right_beside_a_batch_and_from_a_table():
    options = ["--nodes", 2, "--workers", 2, "--rate", 60, "--duration", 3, "--sessions", 0]
    report = bench(*options, "--beside", "batch", "--beside", "table")
    assert report["correct"] and report["job"]["count"] > 0
    assert 0 < report["batch_slot_share"] < 1.1
    assert "a batch at" in render(report) and "100 MB table" in render(report)


@pytest.mark.debugger
def test_engineers_with_their_own_checkouts_step_onto_new_nodes(shared_cluster, tmp_path):
    options = ["--rate", 100, "--duration", 10, "--sessions", 3, "--cold-steps"]
    how = {"cluster": shared_cluster, "env": {"TMPDIR": str(tmp_path)}}
    report = bench(*options, "--beside", "checkouts", **how)
    assert report["correct"] and not list(tmp_path.glob("kestrel-*"))
    into, follow = (report["commands"][name]["count"] for name in ("into", "follow"))
    assert report["first_steps"]["count"] >= into >= follow > 0
    assert report["checks"]["right_landings"] >= into + follow


def test_a_checkout_is_a_version_of_its_own_whose_quotes_read_the_table(
    shared_cluster, write_script, tmp_path
):
    script = write_script("""
        import pathlib, sys, hopstep
        from hopstep.kestrel.bench import neighbours
        from hopstep.kestrel.freight.answers import answer
        from hopstep.kestrel.freight.orders import OrderBook, docket

        tasks = neighbours.check_out(pathlib.Path(sys.argv[1]), 7)
        print(hopstep.get(hopstep.remote(lambda: int(tasks.CHECKOUT[0])).remote()))
        order, table = OrderBook("seed", 0).order(), hopstep.get(neighbours.put_rate_table())
        print(table.nbytes)
        for rates in (table, table + 1):
            price = tasks.price_route.remote(order, docket(1) | {"rates": [hopstep.put(rates)]})
            print(answer(order).matches(hopstep.get(price), 1))
    """)
    printed = run_script(script, tmp_path, cluster=shared_cluster).stdout
    assert printed.split() == ["7", "100000000", "True", "False"]


def test_undebugged_engineers_run_their_jobs_with_no_session(shared_cluster):
    options = ["--rate", 1, "--duration", 3, "--sessions", 10, "--undebugged"]
    report = bench(*options, cluster=shared_cluster)
    assert report["checks"]["right_answers"] >= 8
    assert report["commands"]["into"]["count"] == 0


@pytest.mark.parametrize("fault", ["kill", "freeze", "slow"])
def test_every_answer_is_right_through_an_outage(fault):
    options = ["--nodes", 5, "--workers", 1, "--rate", 500, "--duration", 8, "--sessions", 0]
    report = bench(*options, "--fault", f"{fault}:n3@1")
    assert report["correct"]
    assert f"{fault} n3" in report["events"][0]


def test_every_answer_is_right_through_the_loss_of_a_zone():
    options = ["--nodes", 6, "--workers", 1, "--rate", 300, "--duration", 6, "--sessions", 0]
    report = bench(*options, "--zones", 3, "--entry", "saved", "--fault", "freeze:z0@1")
    assert report["correct"]
    assert [event.split()[3] for event in report["events"]] == ["n0,", "n1,"]


def test_a_deploy_beside_spot_machines_fails_no_job_and_is_counted():
    options = ["--nodes", 4, "--workers", 1, "--rate", 300, "--duration", 7, "--sessions", 0]
    report = bench(*options, "--generators", 1, "--beside", "table", "--deploy", 1, "--spot", 1)
    assert report["correct"] and report["restart"]["count"] == 1
    assert report["job"]["count"] == pytest.approx(300 * 7 / 17, rel=0.3)
    assert re.fullmatch(r"[\d.]+ s: spot[01] went, and spot2 started", report["events"][0])
    assert report["after_deploy"] == report["after_spot"]
    assert report["after_spot"]["worst_p99_ms"] == report["job_p99_ms_by_second"][6]
    counts = report["footprint"]
    old, new = counts["clients"]
    assert all(1 <= it["reached"] <= 5 and it["allowed"] == 8 for it in (old, new))
    assert 2 <= counts["copies"] - counts["repeated_copies"] <= 2 * 5
    assert 0 < counts["new_processes_since_event"] <= counts["new_processes"]
    assert all(f"\n{row} " in render(report) for row in ("Deploy", "Spot", "Reach", "Copies"))


def test_shards_start_together_and_merge(shared_cluster, tmp_path):
    options = [*LIGHT, "--rate", 800, "--duration", 2, "--sessions", 0]
    options += ["--start-at", time.time() + 15]
    files, shards = [tmp_path / "0.json", tmp_path / "1.json"], []
    for index, file in enumerate(files):
        command = [*HOPSTEP, "bench", *map(str, options), "--shard", f"{index}/2"]
        with file.open("w") as out:
            shards.append(subprocess.Popen(command, stdout=out, env=environment(shared_cluster)))
    assert [shard.wait() for shard in shards] == [0, 0]
    merged = json.loads(run_hopstep("bench", "--json", "--merge", *files).stdout)
    assert (merged["shards"], merged["nodes"]) == ([0, 1], 4)
    assert merged["job"]["count"] == pytest.approx(800 * 2 / 17, rel=0.35)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--rate", "nan"], "not a number"),
        (["--sessions", 61], "from 0 to 60"),
        (["--beside", "table", "--entry", "saved"], "would store the table"),
        (["--shard", "2/2"], "not like 0/4"),
        (["--fault", "melt@1"], "not like kill@5"),
        (["--fault", "kill@99"], "after the run"),
        (["--fault", "kill@1", "--cluster", "elsewhere.json"], "only a local cluster"),
        (["--shard", "0/2", "--rate", 5], "need --cluster"),
        (["--spot", 1, "--cluster", "elsewhere.json"], "only a local cluster"),
        (["--spot", 99], "after the run"),
        (["--deploy", 1, "--rush", 2], "cannot go with --rush"),
        (["--cluster", "missing.json"], "missing.json"),
        (["--merge", __file__], f"cannot merge {__file__}"),
    ],
)
def test_bad_options_get_one_clear_error(options, message):
    done = run_hopstep("bench", *options, check=False)
    assert done.returncode != 0
    assert message in done.stderr
    assert "Traceback" not in done.stderr


@pytest.mark.no_debugger
def test_without_the_debugger_sessions_are_refused():
    assert "no debugger" in run_hopstep("bench", "--sessions", 1, check=False).stderr


@pytest.mark.debugger
def test_the_demo_crosses_three_nodes_and_ends_right(tmp_path):
    story = run_hopstep("demo", "--workers", 1, cluster=tmp_path / "production.json").stdout
    stops = re.findall(r"Stopped in (\w+) on (\w+)", story)
    assert stops == [("price_leg", "n0"), ("quote", "n3"), ("pick_carrier", "n1")]
    assert "3 of 3 stops" in story
    past = re.findall(r"In (\w+) on (\w+), from its record", story)
    assert past[1:] == [("quote_order", "n0"), ("add_up", "n3"), ("fuel_surcharge", "n1")]
    assert "('ferry', 15, 'percent')" in story and "In fuel_surcharge on n1, in a copy" in story
    assert re.search(r"copy of quote_order returned 40480; the original .* returned 563200", story)
    assert story.count("ValueError: over the credit limit") == 3 and "All 12 bookings" in story
    assert re.search(r"Production priced [1-9][\d,]* orders meanwhile, every one right", story)


@pytest.mark.debugger
def test_at_full_size_the_story_is_on_n412_and_n97():
    from hopstep.kestrel.story import cast

    nodes = cast([f"n{index}" for index in range(800)])
    assert (nodes["quote"], nodes["pick_carrier"]) == ("n412", "n97")


def demo_on_a_terminal(folder):
    options = ["-m", "hopstep", "demo", "--workers", "1"]
    env = environment(TMPDIR=str(folder))
    return pexpect.spawn(sys.executable, options, env=env, timeout=60, encoding="utf-8")


@pytest.mark.debugger
def test_ctrl_c_ends_the_demo_and_its_cluster(tmp_path):
    with demo_on_a_terminal(tmp_path) as terminal:
        terminal.expect("Stopped in quote")
        assert processes_under(tmp_path)
        terminal.sendintr()
        terminal.expect(pexpect.EOF)
        assert "Traceback" not in terminal.before
        assert terminal.wait() == 130
    eventually(lambda: not processes_under(tmp_path))


@pytest.mark.debugger
def test_the_commands_that_the_demo_suggests_reach_the_reader(shared_cluster):
    suggested = re.search(r"Try:\n(.*)", demo.INVITATION)[1].strip().split("    ")
    script = Path(demo.__file__).with_name("one_order.py")
    done = run_hopstep("debug", script, input="\n".join(suggested), cluster=shared_cluster)
    assert "***" not in done.stdout + done.stderr
    assert re.search(r"(?s)in price_leg.*into quote.*to pick_carrier.*\n3\n.*EUR", done.stdout)
