"""A failure that is over runs again under the debugger, with its own code and arguments."""

import json
import time

import pytest

import hopstep
from hopstep.debug import Forbidden, Session, TaskFinished
from hopstep.exceptions import RefusedError
from support import PATIENCE, run_hopstep, run_script

TARIFFS = """
    import hopstep

    SCALE = 1

    @hopstep.remote
    def distance(order):
        return order["to"] - order["from"]

    @hopstep.remote
    def price(order, table, extras):
        print("pricing", order["id"])
        km = hopstep.get(distance.remote(order))
        toll = sum(hopstep.get(extras))
        return SCALE * (table[-1] + toll) / km
"""
SERVICE = """
    import hopstep, tariffs

    tariffs.SCALE = 3
    table, extras = hopstep.put(bytes([7]) * 5_000_000), [hopstep.put(2), hopstep.put(3)]
    order = {"id": "A7", "from": 4, "to": 4}
    tariffs.price.remote(order, table, extras).future().exception()
"""


def failures(cluster):
    return json.loads(run_hopstep("failures", "--json", cluster=cluster).stdout)["failures"]


@pytest.fixture
def failed(make_cluster, write_script):
    """A cluster, and a task that has failed on it. Its client and its source have gone."""
    cluster = make_cluster(3, 1, connect=False)
    files = [write_script(TARIFFS, "tariffs.py"), write_script(SERVICE)]
    run_script(files[1], cluster=cluster)
    for file in files:
        file.unlink()
    (row,) = failures(cluster)
    yield cluster, row["task_id"]
    hopstep.shutdown()


def test_a_replay_stops_where_it_raises_with_the_values_that_it_had(failed):
    cluster, task_id = failed
    with Session(cluster.file) as s:
        ref = s.replay(task_id)
        stop = s.wait(PATIENCE)
        assert (stop.function, stop.reason) == ("price", "exception") and stop.task_id != task_id
        assert stop.eval("order['id'], len(table), toll, km, SCALE") == "('A7', 5000000, 5, 0, 3)"
        assert "/ km" in stop.source().splitlines()[stop.line - 1]
        stop.resume()
        with pytest.raises(ZeroDivisionError):
            hopstep.get(ref, timeout=PATIENCE)
        assert any("effects happen again" in event.detail for event in s.events())


def test_into_and_follow_work_in_a_replay(failed):
    cluster, task_id = failed
    with Session(cluster.file) as s:
        s.break_at("price")
        s.replay(task_id)
        child = s.wait(PATIENCE).next(PATIENCE).into(timeout=PATIENCE)
        assert (child.function, child.eval("order['to']")) == ("distance", "4")
        assert child.follow(timeout=PATIENCE).function == "price"


def test_the_terminal_replays_and_can_start_again_from_a_breakpoint(failed):
    cluster, task_id = failed
    commands = "p km, toll\ncontinue\nbreak distance\nreplay\np order['id']\n"
    text = run_hopstep("debug", "--replay", task_id, cluster=cluster, input=commands).stdout
    expected = [
        "outside effects happen again",
        "return SCALE * (table[-1] + toll) / km",
        "(0, 5)",
        "The replay raised ZeroDivisionError",
        "Breakpoint 1 in distance",
        "'A7'",
    ]
    assert "pricing A7" in text
    for piece in expected:
        assert piece in text, text
        text = text[text.index(piece) :]


def test_a_replay_needs_the_role_and_a_kept_failure(failed, tmp_path):
    cluster, task_id = failed
    run_hopstep("credentials", "issue", "bob", cluster=cluster, cwd=tmp_path)
    bob = tmp_path / "bob/cluster.json"
    with Session(bob) as s:
        with pytest.raises(Forbidden, match="oncall"):
            s.replay(task_id)
        with pytest.raises(TaskFinished, match="no failure"):
            s.replay("8000000000000001-1")
    done = run_hopstep("debug", "--replay", task_id, cluster=bob, check=False)
    assert done.returncode == 1 and "oncall" in done.stderr


def test_a_replay_touches_neither_the_original_nor_other_marked_work(make_cluster, tmp_path):
    cluster = make_cluster(2, 2)
    captured, fixed, gate = hopstep.put(10), tmp_path / "fixed", tmp_path / "gate"

    @hopstep.remote
    def slow():
        while not gate.exists():
            time.sleep(0.01)
        return "real"

    @hopstep.remote
    def check(refs):
        base = hopstep.get(captured)
        fixed.read_text()
        with pytest.raises(RefusedError, match="not kept"):
            hopstep.get(refs[0])
        return base

    pending = slow.remote()
    original = check.remote([pending])
    hopstep.wait([original])
    fixed.touch()
    with Session() as s:
        assert hopstep.get(s.replay(failures(cluster)[0]["task_id"]), timeout=PATIENCE) == 10
        with s.marking(), pytest.raises(ZeroDivisionError):
            hopstep.get(hopstep.remote(lambda: 1 / 0).remote(), timeout=PATIENCE)
    gate.touch()
    assert hopstep.get(pending) == "real"
    with pytest.raises(FileNotFoundError):
        hopstep.get(original)


def test_a_whole_job_replays_with_a_table_that_only_its_failed_child_had_read(make_cluster):
    cluster = make_cluster(3, 1, node="n2")

    @hopstep.remote(node="n1")
    def leg(lane, table):
        return 1 / table[lane]

    @hopstep.remote(node="n0")
    def quote(order, tables):
        return hopstep.get(leg.remote(7, tables["rates"]))

    quote.remote("A7", {"rates": hopstep.put(bytes(5_000_000))}).future().exception()
    hopstep.shutdown()
    (row,) = failures(cluster)
    with Session(cluster.file) as s:
        s.replay(row["job_id"])
        stop = s.wait(PATIENCE)
        assert (stop.function, stop.eval("len(table)")) == ("leg", "5000000")
        assert stop.eval("order", frame=1) == "'A7'"


def test_a_replay_has_a_ref_that_a_module_kept(make_cluster, write_script):
    cluster = make_cluster(1, 1, connect=False)
    source = """
        import hopstep
        TABLE = None
        def price(lane):
            table = hopstep.get(TABLE)
            return table[lane]
    """
    write_script(source, "rates.py")
    script = write_script("""
        import hopstep, rates
        rates.TABLE = hopstep.put({"A": 1})
        assert hopstep.remote(rates.price).remote("B").future().exception()
    """)
    run_script(script, cluster=cluster)
    (row,) = failures(cluster)
    with Session(cluster.file) as s:
        s.replay(row["task_id"])
        assert s.wait(PATIENCE).eval("table") == "{'A': 1}"


def test_stepping_off_the_end_of_a_replay_is_no_error(failed):
    cluster, task_id = failed
    done = run_hopstep("debug", "--replay", task_id, cluster=cluster, input="follow\n")
    assert (
        "The replay raised ZeroDivisionError" in done.stdout
        and "***" not in done.stdout + done.stderr
    )
