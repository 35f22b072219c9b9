"""Records what the installed release leaves on disk: `python record.py RELEASE.tar.xz`.

Every later release must open that, so a record is never made again. The credentials are left out.
From format 4 it also has a backup of the same jobs, and from format 8 a kept job.
From format 9 it has labelled, failed and retried jobs.
The jobs hold paths, so install the release at a neutral one, such as /opt/venv, and unset TMPDIR.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

CLIENT = """
import json, os, signal, sys, time
from dataclasses import dataclass

import hopstep
from hopstep.debug import Session

import tariffs

@dataclass(repr=False)
class Leg:
    km: int

    def miles(self):
        return self.km * 5 // 8

@hopstep.remote
def price_leg(leg):
    return tariffs.RATE * leg.km

@hopstep.remote(max_retries=5, timeout=600, retry_exceptions=[KeyError], name="route")
def price_route(waits, leg, boxed, *, toll):
    tariffs.hold(waits)
    return hopstep.get(price_leg.remote(leg)) + hopstep.get(boxed[0]) + toll

def make_leg(waits):
    tariffs.hold(waits)
    return Leg(16), hopstep.put("boxed")

@hopstep.remote
def submit_quote(waits):
    return hopstep.submit(tariffs.quote, waits, 5)

def submit_each(batch, waits):
    route = (price_route, waits, Leg(10), [hopstep.put(2)])
    jobs = {
        "script": hopstep.submit(*route, toll=hopstep.put(1)),
        "keyed": hopstep.submit(tariffs.quote, waits, 3, key=f"order {batch}"),
        "raised": hopstep.submit(tariffs.refuse, waits),
        "instance": hopstep.submit(make_leg, waits),
        "from a task": hopstep.get(submit_quote.remote(waits)),
    }
    options = {"memory": 1 << 20, "max_calls": 9, "runtime_env": {"env_vars": {"FIRST_KM": "5"}}}
    jobs["table"] = hopstep.submit(tariffs.table.options(shares_process=True, **options), waits)
    with session.marking():
        jobs["marked"] = hopstep.submit(tariffs.quote, waits, 4)
    for job in [] if waits else jobs.values():
        try:
            job.result()
        except tariffs.NoRoute:
            pass
    return {kind: job.id for kind, job in jobs.items()}

def fail_and_retry(batch):
    def fail(key):
        job = hopstep.submit(tariffs.book.options(labels={"order": key}), 6, key=key)
        try:
            job.result()
        except tariffs.NoRoute:
            return job

    failed, retried = fail(f"failed {batch}"), fail(f"retried {batch}")
    retry = hopstep.submit(tariffs.quote, False, 8, key=f"retried {batch}", if_failed="retry")
    retry.result()
    return {"failed": failed.id, "retried": retried.id, "retry": retry.id}

session = Session()
retries = {"early": fail_and_retry("early")}
jobs = {"finished early": submit_each("finished early", False)}
jobs["unfinished early"] = submit_each("unfinished early", True)
# This much log makes the store sync its state. Earlier jobs are then rows, and later ones entries.
for _ in range(33):
    hopstep.submit(tariffs.quote, False, 0, bytes(1 << 20)).result()
retries["late"] = fail_and_retry("late")
jobs["finished late"] = submit_each("finished late", False)
jobs["unfinished late"] = submit_each("unfinished late", True)
route = price_route.options(record=True).remote(False, Leg(10), [hopstep.put(2)], toll=1)
hopstep.get(route)
hopstep.job(route).keep(sys.argv[1])
print(json.dumps({"python": sys.version_info[:2], "jobs": jobs, "retries": retries}), flush=True)
os.kill(os.getpid(), signal.SIGKILL)
"""

TARIFFS = """
import os, time

import hopstep

RATE = 7

class NoRoute(LookupError):
    def __init__(self, lane):
        super().__init__(f"no route on {lane}")
        self.lane = lane

def hold(waits):
    while waits and "RECORDING" in os.environ:
        time.sleep(0.1)

@hopstep.remote
def quote(waits, km, padding=None):
    hold(waits)
    return {"price": RATE * km}

@hopstep.remote
def table(waits):
    import numpy
    hold(waits)
    return numpy.arange(50_000) % 7 + int(os.environ["FIRST_KM"])

@hopstep.remote
def refuse(waits):
    hold(waits)
    raise NoRoute("A7")

@hopstep.remote
def book(km):
    if "RECORDING" in os.environ:
        raise NoRoute("B2")
    return {"booked": RATE * km}
"""


def record(folder: Path, archive: Path) -> None:
    hopstep = [sys.executable, "-m", "hopstep"]
    cluster, kept = folder / "cluster", folder / "kept"
    kept.mkdir()
    (folder / "client.py").write_text(CLIENT)
    (folder / "tariffs.py").write_text(TARIFFS)
    env = os.environ | {"RECORDING": "1", "HOPSTEP_CLUSTER": str(cluster / "cluster.json")}
    subprocess.run([*hopstep, "up", "--nodes=1", "--workers=16", "--dir", cluster], env=env)
    try:
        client = subprocess.run(
            [sys.executable, folder / "client.py", kept / "route.job"],
            env=env,
            stdout=subprocess.PIPE,
        )
        assert client.returncode == -signal.SIGKILL
        subprocess.run([*hopstep, "backup", kept / "backup"], env=env, check=True)
    finally:
        subprocess.run([*hopstep, "down", "--dir", cluster], check=True)
    shutil.copytree(cluster / "n0" / "control", kept / "n0" / "control")
    shutil.copy(cluster / "cluster.json", kept)
    (kept / "jobs.json").write_text(json.dumps(json.loads(client.stdout), indent=2))
    with tarfile.open(archive, "x:xz") as tar:
        tar.add(kept, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        record(Path(folder), Path(sys.argv[1]))
