"""Only the operator's tasks can read the keys that are on a node's machine."""

import contextlib
import os
import shutil
import signal
import subprocess

import pytest

import hopstep
from support import PATIENCE, eventually, run_hopstep, run_script
from support.machines import Machines

KEYS = ["authority.pem", "node.pem", "operator.pem"]
USERS = {
    "root": ("unshare", "--map-root-user", "--mount"),
    "ordinary": ("unshare", "--map-user=1000", "--map-group=1000"),
}
NO_NAMESPACES = (*USERS["root"], "setpriv", "--bounding-set=-sys_admin")
LARGE = 20 << 20


@contextlib.contextmanager
def started(folder, before, count=1):
    if not shutil.which("setpriv") or subprocess.call([*before, "unshare", "-U", "true"]):
        pytest.skip("this machine allows no user namespace, or lacks `setpriv`")
    with contextlib.closing(Machines(folder, count)) as machines:
        machines.start("n0", options=("--found",), before=before)
        machines.start(*machines.names[1:], before=before)
        machines.settle()
        run_hopstep("credentials", "issue", "ada", "--out", folder / "ada", cluster=machines.file)
        yield machines, folder / "ada/cluster.json"


@pytest.fixture(params=USERS)
def node(request, tmp_path):
    with started(tmp_path, USERS[request.param]) as both:
        yield both


def readable(folder, node):
    found = []
    for name in KEYS:
        subprocess.run(["umount", folder / name], capture_output=True, check=False)
        for root in ("", f"/proc/{node}/root"):
            with contextlib.suppress(OSError), open(f"{root}{folder}/{name}") as file:
                found += [name] * ("PRIVATE KEY" in file.read())
    with contextlib.suppress(OSError), open(f"/proc/{node}/mem"):
        found.append("memory")
    return sorted(set(found))


@hopstep.remote
def in_a_child(*place):
    return hopstep.get(hopstep.remote(readable).remote(*place))


@hopstep.remote
class Reader:
    def read(self, *place):
        return readable(*place)


def test_an_engineers_work_finds_no_key(node):
    machines, ada = node
    place = machines.file.parent, machines.pids()["n0"]
    with hopstep.init(ada):
        assert hopstep.get(hopstep.remote(readable).remote(*place)) == []
        assert hopstep.get(in_a_child.remote(*place)) == []
        assert hopstep.get(Reader.remote().read.remote(*place)) == []
        assert hopstep.submit(readable, *place).result(PATIENCE) == []
    with hopstep.init(machines.file):
        assert hopstep.get(hopstep.remote(readable).remote(*place))[:1] == ["authority.pem"]
    run_hopstep("credentials", "issue", "bob", "--out", machines.dir / "bob", cluster=machines.file)


def test_an_engineers_task_has_its_large_values_and_its_files(node, tmp_path):
    @hopstep.remote
    def keep(value, inside):
        (tmp_path / "kept").write_bytes(value + hopstep.get(inside[0]))
        return value[::-1]

    first, second = os.urandom(LARGE), os.urandom(LARGE)
    with hopstep.init(node[1]):
        assert hopstep.get(keep.remote(hopstep.put(first), [hopstep.put(second)])) == first[::-1]
    assert (tmp_path / "kept").read_bytes() == first + second
    assert (tmp_path / "kept").stat().st_uid == os.geteuid()


def test_an_engineers_task_sees_a_disk_that_is_mounted_later(tmp_path):
    (disk := tmp_path / "disk").mkdir()
    is_mounted = hopstep.remote(os.path.ismount)
    with started(tmp_path, USERS["root"]) as (machines, ada), hopstep.init(ada):
        assert not hopstep.get(is_mounted.remote(disk))
        beside = ["nsenter", f"--target={machines.pids()['n0']}", "--user", "--mount"]
        subprocess.check_call(
            [*beside, "--preserve-credentials", "mount", "-t", "tmpfs", "-", disk]
        )
        eventually(lambda: hopstep.get(is_mounted.remote(disk)), PATIENCE)


PARTS = """
import atexit, os, shutil
PATH = {!r}
os.makedirs(PATH, exist_ok=True)
atexit.register(shutil.rmtree, PATH, ignore_errors=True)
def make():
    with open(PATH + "/part", "w") as it:
        it.write("a")
    return os.getpid()
"""
MAKES_A_PART = """
import os, time, hopstep, parts
worker = hopstep.get(hopstep.remote(parts.make).options(max_calls=1).remote())
while os.path.exists(f"/proc/{worker}"):
    time.sleep(0.01)
print(os.listdir(parts.PATH))
"""


def test_a_workers_clean_up_still_waits_for_an_engineers_client(tmp_path, write_script):
    write_script(PARTS.format(str(tmp_path / "made")), "parts.py")
    with started(tmp_path, ()) as (_, ada):
        done = run_script(write_script(MAKES_A_PART), cluster=ada)
    assert done.stdout == "['part']\n"


def test_both_hold_after_an_eviction(tmp_path):
    with started(tmp_path, USERS["ordinary"], 3) as (machines, ada):

        def seen():
            task = hopstep.remote(lambda value, *place: (len(value), readable(*place)))
            place = machines.file.parent, machines.pids()["n2"]
            with hopstep.init(ada):
                large = hopstep.put(bytes(LARGE))
                return hopstep.get(task.options(node="n2").remote(large, *place), timeout=PATIENCE)

        assert seen() == (LARGE, [])
        machines.signal(signal.SIGSTOP, "n2")
        machines.hear(machines.leader(), "n2.*evict|evict.*n2")
        machines.signal(signal.SIGCONT, "n2")
        machines.hear("n2", r"fork servers are kept(?s:.*)is serving")
        assert seen() == (LARGE, [])


def test_a_node_that_may_make_no_namespace_runs_the_task_and_says_so(tmp_path):
    with started(tmp_path, NO_NAMESPACES) as (machines, ada), hopstep.init(ada):
        assert hopstep.get(hopstep.remote(len).remote(hopstep.put(bytes(LARGE)))) == LARGE
        machines.hear("n0", "every user's tasks can read this node's keys")
