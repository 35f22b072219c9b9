"""From an order's label to its job, in every listing and front end."""

import contextlib
import json
import time
import uuid

import pytest
from front_support import Editor, assert_in_order, debug, listed

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually, launch, run_hopstep

FORGED = "1 b=2\n\x1b[2J\x9b\u202e📦"


@pytest.fixture
def order():
    return {"order": f"O-{uuid.uuid4().hex[:8]}"}


@pytest.fixture
def gate(tmp_path):
    yield tmp_path / "gate"
    (tmp_path / "gate").touch()


def option(labels):
    return [f"--label={key}={value}" for key, value in labels.items()]


def rows(cluster, command, *words):
    answer = json.loads(run_hopstep(command, *words, "--json", cluster=cluster).stdout)
    return answer[{"logs": "lines", "stack": "tasks"}.get(command, command)]


@hopstep.remote
def leg(gate=None):
    print("pricing a leg", flush=True)
    while gate and not gate.exists():
        time.sleep(0.01)
    if hopstep.current().labels.get("leg") == "bad":
        raise LookupError("no tariff")
    return hopstep.current().labels


@hopstep.remote
def route(gate=None, labels=None):
    hopstep.get(leg.remote())
    return hopstep.get(leg.options(labels=labels).remote(gate))


def test_a_running_job_is_found_and_odd_text_stays_text(cluster, order, gate):
    labels, bad = order | {"note": FORGED}, {"leg": "bad"}
    ref = route.options(labels=labels, record=True).remote(gate, bad)
    other = route.options(labels={"order": order["order"] + "0"}).remote(gate)
    job = hopstep.job(ref).id
    eventually(lambda: len(rows(cluster, "logs", *option(order))) == 2)
    assert [(it["task_id"], it["labels"]) for it in listed(cluster, "jobs", *option(labels))] == [
        (job, labels)
    ]
    [child] = listed(cluster, "jobs", *option(order | bad))
    assert (child["job_id"], child["function"]) == (job, "leg")
    assert listed(cluster, "jobs", "--finished", *option(order)) == []
    for command in ("tasks", "stack"):
        assert [it["labels"] for it in rows(cluster, command, job)] == [labels, labels | bad]
    gate.touch()
    hopstep.wait([ref, other], num_returns=2, timeout=PATIENCE)

    [failure] = rows(cluster, "failures", *option(order))
    assert (failure["job_id"], failure["labels"]) == (job, labels | bad)
    assert [it["labels"] for it in rows(cluster, "logs", job, *option(bad))] == [labels | bad]
    assert [it["task_id"] for it in listed(cluster, "jobs", "--finished", *option(order))] == [job]
    for words in [("jobs", *option(order)), ("failures", *option(order)), ("tasks", job, "--all")]:
        text = run_hopstep(*words, cluster=cluster).stdout
        assert r'note="1 b=2\n\u{1b}[2J\u{9b}\u{202e}📦" order=' + order["order"] in text
        assert not set(run_hopstep(*words, "--json", cluster=cluster).stdout) & set(
            "\x1b\x9b\u202e"
        )
    for words, why in [(("jobs", "--label", "O-17"), "KEY=VALUE"), (("logs",), "<ID>")]:
        refusal = run_hopstep(*words, cluster=cluster, check=False)
        assert refusal.returncode == 2 and why in refusal.stderr


def test_another_engineer_sees_labels_only_where_they_see_the_job(cluster, order, gate, tmp_path):
    run_hopstep("credentials", "issue", "bob", "--role", "engineer", cluster=cluster, cwd=tmp_path)
    bob = tmp_path / "bob/cluster.json"
    ref = leg.options(labels=order | {"leg": "bad"}, record=True).remote(gate)
    [row] = eventually(lambda: listed(bob, "jobs", *option(order)))
    assert row["labels"]["order"] == order["order"] and "hidden" in row["args"]
    gate.touch()
    hopstep.wait([ref], timeout=PATIENCE)
    for words in [("jobs", "--finished"), ("failures",), ("logs",)]:
        assert rows(cluster, *words, *option(order)) and not rows(bob, *words, *option(order))


def test_conditions_stops_snapshots_and_records_have_them(cluster, order, tmp_path):
    condition = f"__labels__.get('order') == {order['order']!r}"
    with Session() as s:
        s.catch("leg", condition, pause=False)
        s.catch("route", condition, returns=True)
        assert hopstep.get(route.remote(), timeout=PATIENCE) == {}
        ref = route.options(labels=order, record=True).remote()
        stop = s.wait(PATIENCE)
        assert (stop.labels, stop.eval("__labels__")) == (order, repr(order))
        assert [it.job_id for it in s.jobs(labels=order)] == [stop.job_id]
        assert stop.eval("(lambda: __labels__)()") == repr(order)
        stop.resume()
        assert hopstep.get(ref, timeout=PATIENCE) == order == eventually(s.snapshots)[0].labels

        s.break_at("leg", "__labels__.get('leg') == '2'", temporary=True)
        launch(s, route, None, {"leg": "2"})
        assert s.wait(PATIENCE).labels == {"leg": "2"}
        s.resume_all()

        hopstep.job(ref).keep(tmp_path / "kept")
        stop = s.open(tmp_path / "kept", timeout=PATIENCE).into(timeout=PATIENCE)
        assert (stop.function, stop.labels, stop.differs) == ("leg", order, None)


def test_the_terminal_and_an_editor_find_a_slow_order(cluster, order, gate):
    ref = route.options(labels=order).remote(gate)
    eventually(lambda: len(rows(cluster, "logs", *option(order))) == 2)
    label, condition = (
        f"order={order['order']}",
        f"if __labels__.get('order') == {order['order']!r}",
    )
    commands = [
        f"jobs --label {label}",
        f"catch route slower=0.2 pause=False {condition}",
        "wait",
        f"catch leg slower=0.2s {condition}",
        "wait",
    ]
    assert_in_order(
        debug(cluster, "\n".join(commands)),
        rf"^{hopstep.job(ref).id} .* {label}$",
        "Catch 1 for route when it has run for 0.2 s",
        rf"Snapshot 1 in route at .*, with {label}$",
        rf"Below it: leg at .*, with {label}$",
        "gate = PosixPath",
        "Caught leg",
        f"Labels: {label}",
    )
    with contextlib.closing(Editor(cluster)) as editor:
        editor.start("attach", catch=f"route slower=0.2 {condition}")
        thread = editor.event("stopped")["threadId"]
        frame = editor.ask("stackTrace", threadId=thread)["stackFrames"][0]
        _, scope = editor.ask("scopes", frameId=frame["id"])["scopes"]
        [shown] = editor.variables(scope["variablesReference"]).values()
        assert (scope["name"], shown["value"]) == ("Labels", repr(order["order"]))


def test_an_adopted_task_keeps_its_labels_though_the_retry_has_others(make_cluster):
    cluster = make_cluster(3, node="n0")

    @hopstep.remote(node="n1")
    def parent():
        attempt = {"attempt": str(hopstep.current().attempt)}
        return hopstep.get(leg.options(node="n2", labels=attempt).remote())

    with Session(node="n0") as s:
        s.break_at("leg")
        ref = launch(s, parent.options(labels={"order": "O-17"}))
        stop = s.wait(PATIENCE)
        cluster.kill("n1")
        eventually(lambda: "adopted" in [it.kind for it in s.events()])
        assert [it["job_id"] for it in listed(cluster, "jobs", "--label=order=O-17")] == [
            stop.job_id
        ]
        stop.resume()
        assert hopstep.get(ref, timeout=PATIENCE) == {"order": "O-17", "attempt": "1"}
