"""A node's metrics, as Prometheus' own parser reads them, and the alert rules that use them."""

import contextlib
import itertools
import math
import re
import shutil
import subprocess
import time
import urllib.request

import pytest
from prometheus_client.openmetrics.parser import text_string_to_metric_families

import hopstep
from support import PATIENCE, ROOT, eventually
from support.machines import Machines

LIMIT = 64 << 20


@hopstep.remote
def divide(by):
    return bytes(100_000 // by)


def samples_of(url):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=PATIENCE) as response:
        families = text_string_to_metric_families(response.read().decode())
    return [sample for family in families for sample in family.samples]


@pytest.fixture(scope="module")
def scrape(tmp_path_factory):
    with contextlib.closing(Machines(tmp_path_factory.mktemp("metrics"), 1)) as machines:
        machines.found(options=("--metrics=127.0.0.1:0", f"--store-limit={LIMIT}"))
        url = machines.hear("n0", r"http://\S+")[0]
        hopstep.init(machines.file)
        yield lambda: samples_of(url)


def values(samples):
    return {it.name.removeprefix("hopstep_"): it.value for it in samples if not it.labels}


def test_every_histogram_ends_in_a_bucket_that_has_all(scrape):
    name = 'a "b"\\\n'

    def task():
        pass

    task.__name__ = task.__qualname__ = name
    hopstep.get([hopstep.remote(task).remote() for _ in range(3)], timeout=PATIENCE)
    buckets = [it for it in scrape() if it.name.endswith("_bucket")]
    series = itertools.groupby(buckets, lambda it: (it.name, it.labels.get("function")))
    lasts = {key: list(its_buckets)[-1] for key, its_buckets in series}
    assert {float(it.labels["le"]) for it in lasts.values()} == {math.inf}
    assert lasts["hopstep_function_run_seconds_bucket", name].value == 3
    assert lasts["hopstep_task_queue_seconds_bucket", None].value >= 3


def test_the_store_shows_how_full_it_is(scrape):
    before = values(scrape())["store_used_bytes"]
    hopstep.submit(divide, 1).result(PATIENCE)
    now = values(scrape())
    assert before + 100_000 < now["store_used_bytes"] < now["store_limit_bytes"] == LIMIT
    assert now["store_disk_bytes"] > 100_000 and now["store_disk_free_bytes"] > 0
    assert now["saving_waits"] == 0


def test_saved_jobs_are_counted_by_how_they_end(scrape):
    def counts():
        now = values(scrape())
        names = "running", "finished_total", "failed_total"
        return [now[f"saved_jobs_{name}"] for name in names]

    _, finished, failed = counts()
    hopstep.submit(divide, 1000).result(PATIENCE)
    with pytest.raises(ZeroDivisionError):
        hopstep.submit(divide, 0).result(PATIENCE)
    job = hopstep.submit(hopstep.remote(lambda: time.sleep(600)))
    assert counts() == [1, finished + 2, failed + 1]
    job.cancel()
    eventually(lambda: counts()[0] == 0, PATIENCE)
    assert counts() == [0, finished + 3, failed + 1]


@pytest.mark.debugger
def test_a_pause_shows_its_age(scrape):
    from hopstep.debug import Session

    def age():
        return values(scrape())["oldest_pause_seconds"]

    assert age() == 0
    with Session() as session:
        session.break_at("divide")
        with session.marking():
            refs = [divide.remote(1)]
        first = session.wait(PATIENCE)
        eventually(lambda: age() > 1, PATIENCE)
        with session.marking():
            refs.append(divide.remote(1))
        session.wait(PATIENCE)
        older = age()
        assert older > 1
        first.resume()
        hopstep.get(refs[0], timeout=PATIENCE)
        assert age() > 0
    hopstep.get(refs, timeout=PATIENCE)
    assert age() == 0


def test_lost_voters_with_no_spare_node_leave_the_group_incomplete(tmp_path):
    def state():
        now = values(samples_of(url))
        return now["nodes_up"], now["control_complete"]

    with contextlib.closing(Machines(tmp_path, 5)) as machines:
        machines.found(options=("--metrics=127.0.0.1:0",))
        leader = machines.leader()
        url = machines.hear(leader, r"http://\S+")[0]
        eventually(lambda: state() == (5, 1), PATIENCE)
        lost = [name for name in machines.names if name != leader][:2]
        for left, name in zip((4, 3), lost, strict=True):
            machines.kill(name)
            eventually(lambda: state()[0] == left, PATIENCE)  # noqa: B023
            assert state() == (left, 0)
        machines.start(*lost)
        eventually(lambda: state() == (5, 1), PATIENCE)


def test_the_alert_rules_use_only_metrics_that_a_node_has(scrape):
    used = set(re.findall(r"hopstep_\w+", (ROOT / "deploy/alerts.yml").read_text()))
    assert len(used) > 10 and used <= {it.name for it in scrape()}


@pytest.mark.skipif(not shutil.which("promtool"), reason="it needs Prometheus' promtool")
def test_the_alert_rules_fire_for_faults_and_only_then():
    subprocess.run(["promtool", "test", "rules", ROOT / "deploy/alerts.test.yml"], check=True)
