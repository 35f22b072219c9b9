"""An open bug in how a worker spends its time to end."""

from open_bugs import expect, known

from support import run_script


@known("callbacks take 3 of the 5 s that a stopping node gives a worker", always=False)
def test_slow_callbacks_leave_an_exit_handler_half_of_its_time(write_script, tmp_path):
    script = write_script("""
        import atexit, os, sys, threading, time, hopstep
        gate, saved = sys.argv[1:]

        def wait():
            while not os.path.exists(gate):
                time.sleep(0.01)

        def batch():
            atexit.register(lambda: (time.sleep(2.5), os.mkdir(saved)))
            has_begun, future = threading.Event(), hopstep.remote(wait).remote().future()
            future.add_done_callback(lambda _: (has_begun.set(), threading.Event().wait()))
            os.mkdir(gate)
            future.result(), has_begun.wait()

        hopstep.init(num_cpus=2)
        hopstep.get(hopstep.remote(batch).remote())
    """)
    run_script(script, tmp_path / "gate", tmp_path / "saved")
    expect((tmp_path / "saved").exists(), True)
