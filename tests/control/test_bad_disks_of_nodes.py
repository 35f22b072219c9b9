"""A node's disk that is full, stalls or will not let go of files costs no right answer."""

import fcntl
import os
import shutil
import signal
import subprocess

import pytest

import hopstep
from support import PATIENCE, eventually, run_hopstep, run_script
from support.machines import connected
from support.small_disks import on_small_disk

# Root without these is held to files' modes, as another user is.
POWERLESS = ("setpriv", "--bounding-set=-dac_override,-dac_read_search")


def without_roots_powers():
    if os.geteuid() != 0:
        return ()
    if not shutil.which("setpriv") or subprocess.call([*POWERLESS, "true"]):
        pytest.skip("root cannot give up its powers here")
    return POWERLESS


def test_a_task_goes_elsewhere_if_its_node_cannot_write_the_code(tmp_path):
    program = """
    def price(net):
        try:
            subprocess.run(["true"], check=True)
        except OSError:
            return 0
        return net + 20

    with contextlib.closing(Machines(top, 2, listed=1)) as machines:
        machines.found(1)
        machines.start("n1", options=("--no-vote",))
        machines.hear("n1", "is serving")
        fill("n1")
        with connected(machines.through("n1")):
            hopstep.get(hopstep.remote(node="n1")(abs).remote(1), timeout=PATIENCE)
            spread = hopstep.remote(scheduling_strategy="SPREAD")(price)
            jobs = [hopstep.submit(spread, 100) for _ in range(8)]
            print({job.result(PATIENCE) for job in jobs})
    """
    assert on_small_disk(program, tmp_path / "n1", 16) == "{120}"


def test_a_restarted_node_does_not_use_what_is_left_of_a_working_dir(make_machines, tmp_path):
    script = tmp_path / "app/main.py"
    script.parent.mkdir()
    for number in range(40):
        script.with_name(f"rate-{number}.txt").write_text("10")
    script.write_text("""
import glob, hopstep, os, sys, time
hopstep.init(runtime_env={"working_dir": os.path.dirname(__file__)})

def total(began):
    if not os.path.exists(began):
        os.makedirs("zones/north")
        os.chmod("zones", 0o555)
        open(began, "w").close()
        time.sleep(600)
    return sum(int(open(it).read()) for it in glob.glob("rate-*.txt")), os.path.exists("zones")

print(hopstep.submit(total, sys.argv[1]).id)
""")
    machines, before = make_machines(1), without_roots_powers()
    machines.start("n0", options=("--found",), before=before)
    machines.settle()
    job = run_script(script, tmp_path / "began", cluster=machines.file).stdout.strip()
    eventually((tmp_path / "began").exists, PATIENCE, "the job to begin")
    machines.kill()
    machines.start("n0", before=before)
    machines.settle()
    with connected(machines.file):
        assert hopstep.job(job).result(PATIENCE) == (400, False)
    assert not list((tmp_path / "n0").rglob("zones"))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a client as another user")
def test_py_modules_that_the_node_may_not_read_come_from_its_copy(make_machines, tmp_path):
    (private := tmp_path / "app/rates/surcharges").mkdir(parents=True, mode=0o700)
    (private / "fuel.txt").write_text("20")
    os.chown(private, user := 54322, -1)
    private.with_name("__init__.py").write_text("""
import glob, os

def price(net):
    files = glob.glob(os.path.join(os.path.dirname(__file__), "surcharges", "*.txt"))
    return net + sum(int(open(it).read()) for it in files)
""")
    (script := tmp_path / "app/main.py").write_text(f"""
import ctypes, hopstep, os, rates
hopstep.init(runtime_env={{"py_modules": [rates]}})
# Others see it as that user's, though it still reads files as root, this Python's among them.
os.setresuid(0, {user}, 0)
libc, set_dumpable = ctypes.CDLL(None), 4
libc.setfsuid(0)
libc.prctl(set_dumpable, 1, 0, 0, 0)
print(rates.price(100), hopstep.get(hopstep.remote(rates.price).remote(100), timeout={PATIENCE}))
""")
    machines = make_machines(1)
    machines.start("n0", options=("--found",), before=without_roots_powers())
    machines.settle()
    assert run_script(script, cluster=machines.file).stdout.split() == ["120", "120"]


def test_a_node_serves_on_while_its_log_cannot_be_written(make_machines, tmp_path):
    (tmp_path / "n0").mkdir(mode=0o700)
    os.mkfifo(log := tmp_path / "n0/audit.log")
    # A full pipe stands in for a disk that stalls.
    with open(os.open(log, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        machines = make_machines(1)
        machines.found()
        with connected(machines.file):
            job = hopstep.submit(signal.pause)
        run_hopstep("cancel", job.id, cluster=machines.file)
        assert machines.order("key")
        eventually(lambda: b"to cancel job" in (pipe.read(1 << 20) or b""), PATIENCE, "the line")
