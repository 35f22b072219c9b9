"""Zones fail under deadlines, cancels, saved jobs, hung tasks and pauses, and the record is judged.

python mixed_run.py FOLDER SEED SECONDS. With 0 seconds it judges the folder again.
"""

import contextlib
import itertools
import json
import random
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))

from mixed_tasks import chain, note, right, work

import hopstep
from support import Cluster

ZONES = [["n0", "n1"], ["n2", "n3"], ["n4", "n5"]]
PATIENCE = 75
# An eviction, and what follows from it, can come this long after a fault is undone.
AFTERMATH = 6
ROLES = {
    "plain": ["tree", "tree", "once", "burst", "hung"],
    "service": ["deadline", "deadline", "rush", "cancel"],
    "saver": ["saved", "saved", "saved", "saved_deadline"],
    "engineer": ["pause"],
    "engineer2": ["pause"],
}
LOSSES = {"WorkerCrashedError"}
ERRORS = {
    "once": LOSSES,
    "burst": LOSSES,
    "hung": LOSSES | {"TaskTimeoutError"},
    "cancel": {"TaskCancelledError"},
} | {key: {"DeadlineExceededError"} for key in ["deadline", "rush", "saved_deadline", "pause"]}


def tree(rng, depth, seconds, **options):
    children = [
        tree(rng, depth - 1, seconds, **options) for _ in range(depth and rng.randint(1, 3))
    ]
    return rng.random() * seconds, options, children


def shapes(kind, rng):
    many = {"max_retries": 20}
    match kind:
        case "tree":
            return [tree(rng, 2, 0.02, **many)]
        case "once":
            return [tree(rng, 2, 0.1, max_retries=0)]
        case "burst":
            return [tree(rng, 0, 0.4, max_retries=0) for _ in range(30)]
        case "hung":
            return [(600, {"max_retries": 0, "timeout": rng.uniform(3, 8)}, [])] * 2
        case "deadline" | "saved_deadline":
            _, _, children = tree(rng, 2, 0.2, **many)
            return [(0.05, many | {"deadline": rng.uniform(0.1, 3)}, children)]
        case "rush":
            return [tree(rng, 0, 0.2, max_retries=0, deadline=1) for _ in range(40)]
        case "cancel":
            return [tree(rng, 2, 0.3, **many)]
        case "saved":
            pin = {"node": f"n{rng.randrange(6)}"} if rng.random() < 0.6 else {}
            return [
                (rng.uniform(0.3, 5), many | pin | {"num_cpus": 0}, [tree(rng, 1, 0.1, **many)])
            ]


def read(handle):
    try:
        if isinstance(handle, hopstep.ObjectRef):
            return hopstep.get(handle, timeout=PATIENCE)
        return handle.result(PATIENCE)
    except Exception as error:
        kinds = [each.__name__ for each in type(error).__mro__ if each.__name__.isidentifier()]
        return {"error": kinds[0], "text": str(error)[-300:]}


def launch(log, kind, tag, options, saved, function, *args, **row):
    note(log, "sent", tag=tag, kind=kind, options=options, **row)
    call = function.options(**options)
    if not saved:
        return call.remote(log, tag, *args)
    job = hopstep.submit(call, log, tag, *args, key=tag)
    note(log, "saved", tag=tag, id=job.id)
    return job


def produce(log, kind, tag, rng):
    handles = {}
    for index, shape in enumerate(shapes(kind, rng)):
        name = f"{tag}-{index}"
        saved = kind.startswith("saved")
        handles[name] = launch(log, kind, name, shape[1], saved, work, shape, shape=shape)
    if kind == "cancel":
        time.sleep(rng.random() * 0.6)
        hopstep.cancel(handles[name])
    for name, handle in handles.items():
        note(log, "got", tag=name, value=read(handle))
    time.sleep(rng.random() * (3 if len(handles) > 2 else 0.3))
    for name, handle in handles.items():
        note(log, "again", tag=name, value=read(handle))


def pause(log, kind, tag, rng):
    """Each pause outlasts the job's deadline."""
    from hopstep.debug import Session

    with Session() as session:
        session.break_at("inspected")
        with session.marking():
            saved = rng.random() < 0.5
            handle = launch(log, kind, tag, {"deadline": 8}, saved, chain, 2, shape=(0, {}, []))
        try:
            stop = session.wait(timeout=12)
            note(log, "paused", tag=tag, node=stop.node)
            time.sleep(10)
        except Exception as error:
            note(log, "no_stop", tag=tag, error=repr(error))
        note(log, "leaving", tag=tag, events=[event.kind for event in session.events()])
    note(log, "got", tag=tag, value=read(handle))
    note(log, "again", tag=tag, value=read(handle))


def client(folder, seed, role, node):
    log = str(folder / "record.jsonl")
    hopstep.init(folder / "cluster" / "cluster.json", node=node)

    def loop(index, kind):
        rng = random.Random(f"{seed} {role} {index}")
        for turn in itertools.count():
            if (folder / "stop").exists():
                return
            tag = f"{role}-{index}-{turn}"
            try:
                (pause if kind == "pause" else produce)(log, kind, tag, rng)
            except Exception as error:
                note(log, "raised", tag=tag, error=repr(error))
                time.sleep(1)

    threads = [threading.Thread(target=loop, args=each) for each in enumerate(ROLES[role])]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def harm(cluster, log, rng, how, names):
    begun = time.time()
    seconds = rng.uniform(4, 7) if how != "stall" else rng.uniform(0.6, 2.5)
    if how in {"kill", "wipe"}:
        getattr(cluster, how)(*names)
        time.sleep(seconds)
    elif how == "slow":
        while time.time() < begun + seconds:
            cluster.freeze(*names)
            time.sleep(0.09)
            cluster.thaw(*names)
            time.sleep(0.01)
    else:
        cluster.freeze(*names)
        time.sleep(seconds)
        if how == "freeze_kill":
            cluster.kill(*names)
        else:
            cluster.thaw(*names)
    cluster.up()
    note(log, "fault", how=how, names=names, begun=begun)


def rows(folder):
    return [json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()]


def run(folder, seed, seconds):
    (folder / "cluster").mkdir(parents=True)
    log, rng = str(folder / "record.jsonl"), random.Random(seed)
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(folder / "cluster", 6, 2, zones=3)
        cleanup.callback(cluster.close)
        cluster.up()
        clients = []
        # The saver has three gateways, so that most faults take some job's owner.
        for role, node in [
            *zip(ROLES, cluster.names, strict=False),
            ("saver", "n0"),
            ("saver", "n5"),
        ]:
            command = [sys.executable, __file__, folder, f"{seed}", role, node, f"{len(clients)}"]
            clients.append(subprocess.Popen(command))
            cleanup.callback(clients[-1].kill)
        end = time.time() + seconds
        while time.time() < end:
            time.sleep(rng.uniform(3, 6))
            how = rng.choice(["kill", "kill", "wipe", "freeze", "freeze_kill", "stall", "slow"])
            zone = rng.choice(ZONES)
            harm(cluster, log, rng, how, zone if rng.random() < 0.65 else [rng.choice(zone)])
        (folder / "stop").touch()
        for process in clients:
            process.wait(3 * PATIENCE)
        cluster.kill(*cluster.names)
        cluster.up()
        hopstep.init(cluster.file)
        cleanup.callback(hopstep.shutdown)
        for row in rows(folder):
            if row["what"] == "saved":
                note(log, "again", tag=row["tag"], value=read(hopstep.job(row["id"])))


def judge(folder):
    """Yields (class, tag, detail). A `time` finding can be a starved host's."""
    by = defaultdict(lambda: defaultdict(list))
    record = rows(folder)
    for row in record:
        by[row["what"]][row.get("tag")].append(row)
    faults = by["fault"][None]
    counts = Counter(row["what"] for row in record)
    starts = defaultdict(list)
    for tag, each in by["start"].items():
        starts[tag.replace("/", ".").split(".")[0]] += each

    def harmed(begin, end, node=None):
        return [
            (fault["how"], fault["names"])
            for fault in faults
            if fault["begun"] < end and begin < fault["t"] + AFTERMATH
            if fault["how"] != "slow" and node in {None, *fault["names"]}
        ]

    for tag, (row, *_) in by["raised"].items():
        yield "raised", tag, row["error"]
    for tag, (sent,) in by["sent"].items():
        kind, options = sent["kind"], sent["options"]
        if not by["got"][tag]:
            yield "unanswered", tag, kind
            continue
        (got,) = by["got"][tag]
        value, took = got["value"], got["t"] - sent["t"]
        error = value["error"] if isinstance(value, dict) else None
        counts[f"{kind}: {error or 'value'}"] += 1
        excuse = harmed(sent["t"], got["t"])
        allowed = ERRORS.get(kind, set()) | (LOSSES if options.get("max_retries") == 0 else set())
        if error is None and value[0] != right(tag, sent["shape"]):
            yield "wrong", tag, value
        if error and (error not in allowed or (error in LOSSES and not excuse)):
            yield "failed", tag, (kind, value, took, excuse)
        for again in by["again"][tag]:
            other = again["value"]
            if (other["error"] != error) if isinstance(other, dict) else other != value:
                yield "changed", tag, (value, other)
        runs = Counter(row["tag"] for row in starts[tag])
        if options.get("max_retries") == 0:
            counts["executions with no retries"] += len(runs)
            if max(runs.values(), default=0) > 1:
                yield "copied", tag, starts[tag]
        if kind == "saved" and runs[tag] > 1:
            first = by["start"][tag][0]
            own = harmed(sent["t"], got["t"], first["node"])
            counts[f"saved again, own node {'harmed' if own else 'unharmed'}"] += 1
            if not own and len({row["pid"] for row in by["end"][tag]}) > 1:
                yield "time: saved job ran to its end twice", tag, (excuse, by["end"][tag])
        deadline = options.get("deadline")
        if error == "DeadlineExceededError":
            held = 0
            for stop in by["paused"][tag]:
                leaving = by["leaving"][tag][0]["t"]
                if not harmed(sent["t"], leaving, stop["node"]):
                    held = leaving - stop["t"]
            if took - held < deadline - 0.1:
                yield "early deadline", tag, (deadline, took, held, excuse)
        if deadline and kind in {"deadline", "rush"}:
            for row in starts[tag]:
                late = row["t"] - sent["t"] - deadline
                if late > 1 and not harmed(sent["t"], row["t"], row["node"]):
                    yield "time: late start", row["tag"], (late, row["node"], excuse)
            if took > deadline + 2:
                yield "time: late answer", tag, (took - deadline, error, excuse)
        for stop in by["paused"][tag]:
            leaving = by["leaving"][tag][0]["t"]
            if not harmed(sent["t"], leaving, stop["node"]):
                counts["pauses on unharmed nodes"] += 1
                counts["of those, with an ancestor retried"] += max(runs.values()) > 1
                later = [row for row in by["start"][f"{tag}/0"] if row["t"] > stop["t"]]
                moved = [row for row in by["passed"][f"{tag}/0"] if stop["t"] < row["t"] < leaving]
                if moved or any(row["t"] < leaving for row in later):
                    yield "pause broken", tag, (later, moved, excuse)
                elif later and not harmed(leaving, got["t"]):
                    yield "ran again after its pause", tag, (later, excuse)
        for row in by["no_stop"][tag]:
            yield (
                "time: no stop",
                tag,
                (row["error"], error, by["leaving"][tag][0]["events"], excuse),
            )
    print(json.dumps(dict(sorted(counts.items()))))
    print([(fault["how"], *fault["names"]) for fault in faults])


def main():
    folder, seed = Path(sys.argv[1]), sys.argv[2]
    if len(sys.argv) > 4:
        role, node, number = sys.argv[3:]
        ROLES[f"{role}_{number}"] = ROLES[role]
        return client(folder, seed, f"{role}_{number}", node)
    if seconds := float(sys.argv[3]):
        run(folder, int(seed), seconds)
    findings = list(judge(folder))
    seen = Counter()
    for kind, tag, detail in findings:
        seen[kind] += 1
        if seen[kind] <= 5:
            print(kind, tag, detail)
    print("findings:", dict(seen))
    return 1 if findings else 0


if __name__ == "__main__":
    sys.exit(main())
