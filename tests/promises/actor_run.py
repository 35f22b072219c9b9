"""Nodes are killed, frozen, cut off and drained under actors, resources, pins, tables and logs.

unshare --net python actor_run.py FOLDER SEED SECONDS, as root. With 0 seconds it judges again.
"""

import contextlib
import itertools
import json
import random
import signal
import subprocess
import sys
import threading
import time
import urllib.request
import warnings
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))

import actor_tasks as tasks
from actor_rules import judge
from faultrun.machines import DESK, OFFICE, Machines, send, spawn
from mixed_tasks import note

import hopstep
from support import HOPSTEP, environment, eventually, run_hopstep

ZONES = [["n0", "n3"], ["n1", "n4"], ["n2", "n5"]]
EQUIPMENT = {"n3": ["--gpus=2"], "n4": ["--gpus=1"], "n5": ['--resources={"crane": 1}']}
FAULTS = ["kill", "freeze", "cut", "mute", "deaf", "zone", "drain", "reset", "workers"]
FAULTS += ["drain", "majority", "desk"]
ACTORS = {
    "once": (tasks.Stamper, {}),
    "again": (tasks.Stamper, {"max_task_retries": -1}),
    "threads": (tasks.Stamper, {"max_concurrency": 4}),
    "async": (tasks.AsyncStamper, {}),
}


def finish(log, kind, tag, ref):
    sent = time.time()
    note(log, "got", kind=kind, tag=tag, value=tasks.read(ref), sent=sent)


def calls(log, tag, rng):
    name = rng.choice(list(ACTORS))
    sizes = rng.choices([0, -10, -300_000, 5_000_000], [100, 5, 2, 1], k=20)
    if rng.random() < 0.5:
        return tasks.call(log, name, None, tag, sizes)
    handle = rng.choice([None, hopstep.get_actor(name)])
    caller = hopstep.remote(tasks.call).options(max_retries=0, node=f"n{rng.randrange(6)}")
    finish(log, "caller", tag, caller.remote(log, name, handle, tag, sizes))


def resources(log, tag, rng):
    crane = tasks.hold, {"resources": {"crane": 1}}, (log, tag, "crane")
    gpu = tasks.hold, {"num_gpus": 1}, (log, tag, "GPU")
    parent = tasks.above.options(node=rng.choice([None, *EQUIPMENT]))
    finish(log, "resources", tag, parent.remote(tag, crane, crane, *[gpu] * 4))


def pins(log, tag, rng):
    def child(pin):
        return tasks.pinned, {"node": pin}, (log, tag, pin)

    first, second, third = (f"n{rng.randrange(6)}" for _ in range(3))
    middle = tasks.above, {"node": first}, (tag, child(second), child(third))
    finish(log, "pins", tag, tasks.above.remote(tag, middle))


def tables(log, tag, rng):
    table = hopstep.put((tag, bytes(17 << 20)))
    refs = [time.sleep(0.02) or tasks.look_up.remote([table]) for _ in range(20)]
    for ref in refs:
        finish(log, "tables", tag, ref)
    time.sleep(3)


def records(log, tag, rng):
    sent, file = time.time(), Path(log).with_name(f"{tag}.job")
    chats = [(tasks.chat, {"node": f"n{rng.randrange(6)}"}, (log, tag, 5)) for _ in range(3)]
    ref = tasks.above.options(record=True).remote(tag, *chats)
    finish(log, "records", tag, ref)
    time.sleep(rng.random() * 2)
    job = hopstep.job(ref)
    cluster = Path(log).parent / "cluster/cluster.json"
    lines = json.loads(run_hopstep("logs", job.id, "--json", cluster=cluster).stdout)["lines"]
    note(log, "logs", tag=tag, lines=lines, sent=sent)
    with warnings.catch_warnings(record=True, action="always") as warned:
        job.keep(file)
    kept = json.loads(run_hopstep("tasks", file, "--json").stdout)["tasks"]
    children = sum(row["parent"] == job.id for row in kept)
    note(log, "kept", tag=tag, children=children, warned=bool(warned), sent=sent)
    file.unlink()


def client(folder, seed, machine):
    log = str(folder / "record.jsonl")
    hopstep.init(namespace="run", log_to_driver=False, preload=["decimal", "psutil"])
    kinds = [calls, calls, pins, pins]
    if machine == OFFICE:
        handles = [
            hopstep.remote(kind).options(name=name, max_restarts=-1, **options).remote(log, name)
            for name, (kind, options) in ACTORS.items()
        ]
        hopstep.get([handle.__ray_ready__.remote() for handle in handles])
        endless = tasks.chat.options(max_retries=-1, num_cpus=0).remote(log, "on", 10**6, 0.2)
        (folder / "job").write_text(hopstep.job(endless).id)
        kinds += [calls, resources, resources, tables, records]

    def loop(index, kind):
        rng = random.Random(f"{seed} {machine} {index}")
        for turn in itertools.takewhile(
            lambda _: not (folder / "stop").exists(), itertools.count()
        ):
            sent = time.time()
            try:
                kind(log, f"{machine}-{index}-{turn}", rng)
            except Exception as error:
                note(log, "raised", kind=kind.__name__, error=repr(error)[:400], sent=sent)
                time.sleep(1)

    threads = [threading.Thread(target=loop, args=each) for each in enumerate(kinds)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    # The other client's calls need this one's actors.
    (folder / f"{machine}.done").touch()
    eventually((folder / f"{DESK}.done").exists, 3 * tasks.PATIENCE)


def start(machines, name, *options):
    zone = next(index for index, zone in enumerate(ZONES) if name in zone)
    machines.start(name, f"--zone=z{zone}", *EQUIPMENT.get(name, []), *options)


def harm(machines, log, rng, how):
    begun, seconds, trouble = time.time(), rng.choice([2, 6, 20]), None
    born = [row for row in rows(machines.folder) if row["what"] == "born"]
    hosts = list({row["actor"]: row["node"] for row in born}.values())
    names = {
        "zone": rng.choice(ZONES),
        "majority": [name for zone in rng.sample(ZONES, 2) for name in zone],
        "desk": [DESK],
    }.get(how, [rng.choice([*hosts, *hosts, *machines.names])])
    if how == "drain":
        (sign := Path(f"{log}.{names[0]}.drains")).touch()
        trouble = machines.drain(names[0], 60)
        sign.unlink()
    elif how == "reset":
        machines.network.reset(names[0])
    elif how == "workers":
        machines.kill_workers(names[0])
    elif how in {"kill", "freeze", "majority"}:
        machines.signal(names, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        time.sleep(seconds)
        machines.signal(names, signal.SIGCONT)
    else:
        with machines.cut_off(names, how):
            time.sleep(seconds)
    for name, process in list(machines.processes.items()):
        if process.poll() is not None:
            start(machines, name)
    eventually(machines.whole, tasks.PATIENCE)
    note(log, "fault", how=how, names=names, begun=begun, seconds=seconds, trouble=trouble)


def rows(folder):
    return [json.loads(line) for line in (folder / "record.jsonl").read_text().split("\n")[:-1]]


def probe(log, name, url):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while not Path(log).with_name("stop").exists():
        sent = time.time()
        try:
            with opener.open(url, timeout=5) as page:
                answer = page.read(200).decode()
        except OSError as error:
            answer = repr(error)
        note(log, "probe", name=name, url=url.split("?")[0], answer=answer, sent=sent)
        time.sleep(1)


def run(folder, seed, seconds):
    folder.mkdir(parents=True)
    log, rng, machines = (
        str(folder / "record.jsonl"),
        random.Random(seed),
        Machines(folder, 6, True),
    )
    with contextlib.ExitStack() as cleanup:

        def begin(name, *command):
            process = spawn(list(command), folder / f"{name}.log", env=environment(machines.file))
            cleanup.callback(send, process, signal.SIGKILL)
            return process

        for name in machines.names:
            start(machines, name, *["--found"] * (name == "n0"))
        cleanup.callback(machines.signal, machines.names, signal.SIGKILL)
        eventually(machines.whole, tasks.PATIENCE)
        enter = machines.network.enter
        clients = [
            begin(it, *enter(it), sys.executable, __file__, folder, seed, it) for it in [OFFICE]
        ]
        job = eventually(lambda: (folder / "job").exists() and (folder / "job").read_text(), 60)
        clients.append(begin(DESK, *enter(DESK), sys.executable, __file__, folder, seed, DESK))
        follower = begin("follow", *enter(OFFICE), *HOPSTEP, "logs", job, "--follow", "--json")
        begin("web", *HOPSTEP, "web")
        url = eventually((folder / "web.log").read_text, 60).strip()
        probes = [(None, url.replace("/?", "/api/cluster?"))] + [
            (name, f"http://{address}/{page}")
            for name, address in machines._metrics.items()
            for page in ("healthz", "readyz")
        ]
        for each in probes:
            threading.Thread(target=probe, args=(log, *each), daemon=True).start()
        end, faults = time.time() + seconds, itertools.cycle(rng.sample(FAULTS, len(FAULTS)))
        while time.time() < end:
            time.sleep(rng.uniform(3, 12))
            harm(machines, log, rng, next(faults))
        (folder / "stop").touch()
        for process in clients:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(2 * tasks.PATIENCE)
        with contextlib.suppress(AssertionError):
            eventually(lambda: not machines.leftovers(), 30)
        codes = [process.poll() for process in [*clients, follower]]
        note(log, "end", codes=codes, leftovers=machines.leftovers())


def main():
    folder, seed, last = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
    if last in {DESK, OFFICE}:
        return client(folder, seed, last)
    if float(last):
        run(folder, seed, float(last))
    return judge(rows(folder), (folder / "follow.log").read_text().split("\n")[:-1])


if __name__ == "__main__":
    sys.exit(main())
