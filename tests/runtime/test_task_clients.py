"""A client's life: connecting, shutting down, Ctrl-C, forking, and the embedded cluster."""

import signal
import subprocess
import sys
import threading
import time

import psutil
import pytest
from runtime_tasks import echo, gated, spin

import hopstep
from support import environment, eventually, is_running, run_script, suspend
from support.tunnel import tunnel


def test_init_twice_shutdown_and_init_again(cluster):
    old = echo.remote(1)
    with pytest.raises(RuntimeError, match="already initialised"):
        hopstep.init(cluster.file)
    hopstep.init(cluster.file, ignore_reinit_error=True)
    assert hopstep.get(old) == 1
    hopstep.shutdown()
    hopstep.shutdown()
    assert not hopstep.is_initialized()
    with hopstep.init(address=cluster.file, node="n2", log_to_driver=True):
        assert hopstep.get(echo.remote(2)) == 2
        for use in (hopstep.get, echo.remote, lambda ref: echo.remote([ref])):
            with pytest.raises((RuntimeError, TypeError), match="has shut down"):
                use(old)
    assert not hopstep.is_initialized()


def test_a_bad_address_is_a_clear_error(tmp_path):
    with pytest.raises(ConnectionError, match=r"nowhere\.json"):
        hopstep.init(tmp_path / "nowhere.json")
    assert not hopstep.is_initialized()


def test_the_first_call_connects_to_the_cluster_in_the_environment(shared_cluster, write_script):
    script = write_script("""
        import hopstep as ray
        print(ray.get(ray.remote(lambda: len(ray.nodes())).remote()), ray.is_initialized())
    """)
    assert run_script(script, cluster=shared_cluster).stdout == "4 True\n"


def test_shutdown_wakes_a_waiting_thread_and_ends_the_clients_work(cluster, tmp_path):
    ref, errors = spin.remote(tmp_path / "pid"), []

    def wait():
        with pytest.raises((ConnectionError, RuntimeError), match="shut down") as caught:
            hopstep.get(ref)
        errors.append(caught.value)

    thread = threading.Thread(target=wait)
    thread.start()
    eventually((tmp_path / "pid").exists)
    pid = int((tmp_path / "pid").read_text())
    hopstep.shutdown()
    thread.join()
    assert errors

    def is_idle():
        try:
            return psutil.Process(pid).cpu_percent(0.2) == 0
        except psutil.NoSuchProcess:
            return True

    eventually(is_idle)


@pytest.mark.parametrize("ending", ["exit", "kill"])
def test_an_embedded_cluster_ends_with_its_script(write_script, ending):
    script = write_script("""
        import hopstep
        hopstep.init(num_cpus=2)
        print(hopstep.get(hopstep.remote(lambda: 6 * 7).remote()), flush=True)
        input()
    """)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, script], env=environment(), **pipes) as process:
        assert process.stdout.readline() == "42\n"
        family = [child.pid for child in psutil.Process(process.pid).children(recursive=True)]
        assert len(family) >= 3
        if ending == "kill":
            process.kill()
        else:
            process.communicate("\n")
            assert process.returncode == 0
    eventually(lambda: not any(map(is_running, family)))


@pytest.mark.parametrize("call", [hopstep.get, lambda ref: hopstep.wait([ref])])
def test_ctrl_c_interrupts_a_wait_and_leaves_the_ref_usable(cluster, tmp_path, call):
    ref = gated.remote(tmp_path / "go", "late")
    main = threading.main_thread().ident
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.2, signal.pthread_kill, (main, signal.SIGINT)).start()
        call(ref)
    signal.signal(signal.SIGINT, before)
    (tmp_path / "go").touch()
    assert hopstep.get(ref) == "late"


def test_a_forked_child_is_a_new_client_and_harms_nothing(shared_cluster, write_script):
    script = write_script("""
        import os, sys, hopstep
        double = hopstep.remote(lambda n: 2 * n)
        ref = double.remote(1)
        if (pid := os.fork()) == 0:
            try:
                hopstep.get(ref)
            except RuntimeError as error:
                print("forked from" in str(error))
            del ref
            print(hopstep.get(double.remote(2)))
            sys.exit()
        os.waitpid(pid, 0)
        print(hopstep.get([ref, double.remote(3)]))
    """)
    assert run_script(script, cluster=shared_cluster).stdout == "True\n4\n[2, 6]\n"


def test_a_flood_of_launches_all_finish(cluster):
    assert sum(hopstep.get([echo.remote(n) for n in range(50_000)])) == sum(range(50_000))


@pytest.mark.parametrize("then_reads", [False, True])
def test_a_busy_clients_last_launch_goes_out_though_nothing_waits(cluster, tmp_path, then_reads):
    ready = hopstep.put(0)
    for turn in range(10):
        assert [hopstep.get(echo.remote(n)) for n in range(50)] == list(range(50))
        sign = tmp_path / str(turn)
        hopstep.remote(sign.touch).remote()
        if then_reads:
            hopstep.get(ready)
        eventually(sign.exists)


def test_an_embedded_cluster_has_no_more_slots_than_any_node():
    with pytest.raises(ValueError, match="from 1 to 1024"):
        hopstep.init(num_cpus=1025)


SLEEPER = """
    import sys
    import time
    import uuid
    from pathlib import Path

    import hopstep

    folder = Path(sys.argv[1])

    @hopstep.remote
    def draw():
        while not (folder / "go").exists():
            time.sleep(0.01)
        value = uuid.uuid4().hex
        (folder / "drawn").write_text(value)
        return value

    @hopstep.remote
    def record(value):
        (folder / "read").write_text(value)

    @hopstep.remote
    def begin():
        drawn = draw.remote()
        record.remote(drawn)
        return drawn

    hopstep.init()
    ref = hopstep.get(begin.remote())
    print("ready", flush=True)
    print(hopstep.get(ref))
    # Its end would end `record`.
    while not ((folder / "read").exists() and (folder / "read").read_text()):
        time.sleep(0.01)
"""


def written(path):
    return path.exists() and path.read_text()


@pytest.mark.parametrize("is_closed", [True, False], ids=["closed", "silent"])
def test_a_returned_ref_keeps_its_value_through_a_lost_channel(
    cluster, write_script, tmp_path, is_closed
):
    words = [sys.executable, write_script(SLEEPER), tmp_path]
    with (
        tunnel(cluster, tmp_path) as (file, hang_up),
        subprocess.Popen(words, env=environment(file), stdout=subprocess.PIPE, text=True) as client,
    ):
        try:
            assert client.stdout.readline() == "ready\n"
            suspend(client)
            if is_closed:
                hang_up(client)
            time.sleep(18)  # A channel with no connection ends after 15 s.
            (tmp_path / "go").touch()
            drawn = eventually(lambda: written(tmp_path / "drawn"))
            time.sleep(1)
            assert not written(tmp_path / "read"), "the client could yet come to make another value"
            client.send_signal(signal.SIGCONT)
            assert (client.communicate(timeout=60)[0], client.returncode) == (f"{drawn}\n", 0)
            assert eventually(lambda: written(tmp_path / "read")) == drawn
        finally:
            client.kill()


LATE_SUBMITS = """
    import atexit, multiprocessing, os, sys

    def send(*_):
        try:
            return hopstep.submit(os.getenv, "LEDGER").id
        except RuntimeError as error:
            return "refused" if "no cluster here" in str(error) else str(error)

    def in_pool():
        with multiprocessing.get_context("fork").Pool(1) as pool:
            return pool.apply(send)

    where, *address = sys.argv[1:]
    if where == "exit handler":
        atexit.register(lambda: print(send()))
    import hopstep

    hopstep.init(*address, runtime_env={"env_vars": {"LEDGER": "staging"}})
    if where == "pool":
        print(in_pool())
    elif where == "task's pool":
        print(hopstep.get(hopstep.remote(in_pool).remote()))
    elif where == "after shutdown":
        hopstep.shutdown()
        os.chdir("/")
        print(send())
"""


@pytest.mark.parametrize("where", ["exit handler", "pool", "after shutdown"])
def test_a_call_that_connects_again_goes_to_the_cluster_that_was_named(
    cluster, write_script, where
):
    done = run_script(write_script(LATE_SUBMITS), where, "cluster.json", cwd=cluster.dir)
    assert hopstep.job(done.stdout.strip()).result(timeout=60) == "staging"


@pytest.mark.parametrize("where", ["exit handler", "pool", "task's pool"])
def test_no_job_is_saved_on_a_cluster_that_nothing_would_wait_for(write_script, where):
    assert run_script(write_script(LATE_SUBMITS), where).stdout == "refused\n"


def test_a_childs_own_embedded_cluster_finishes_its_saved_jobs(write_script, tmp_path):
    script = """
        import multiprocessing, pathlib, sys, time, hopstep

        def child(path):
            hopstep.init(num_cpus=1)
            hopstep.submit(lambda: (time.sleep(0.5), path.touch()))

        fork = multiprocessing.get_context("fork")
        fork.Process(target=child, args=[pathlib.Path(sys.argv[1])]).start()
    """
    run_script(write_script(script), tmp_path / "booked")
    assert (tmp_path / "booked").exists()


def test_a_stuck_stdout_stops_no_timeout_and_loses_no_text(shared_cluster, write_script):
    script = """
        import sys, threading, time, hopstep

        class Stuck:
            def write(self, text):
                is_writing.set()
                with lock:
                    time.sleep(3)
                    sys.__stdout__.write(text)

            def flush(self):
                pass

        sys.stdout, lock, is_writing = Stuck(), threading.Lock(), threading.Event()
        with lock:
            talk = hopstep.remote(lambda: print("pricing") or 7).remote()
            is_writing.wait()
            never = hopstep.remote(time.sleep).remote(600)
            assert hopstep.wait([never], timeout=0) == ([], [never])
            assert hopstep.get(talk, timeout=60) == hopstep.get(talk) == 7
    """
    assert (
        run_script(write_script(script), cluster=shared_cluster, timeout=30).stdout == "pricing\n"
    )
