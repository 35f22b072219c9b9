"""Logs that tasks share with their client."""

import pytest

import hopstep
from hopstep.exceptions import GetTimeoutError
from known_issues.open_bugs import expect, known, outcome
from support import PATIENCE, run_script
from traces import lines, until

ROTATING = """
import fcntl, hopstep, logging.handlers, os
PATH = __file__ + ".log"
logging.root.addHandler(handler := logging.handlers.TimedRotatingFileHandler(PATH))
hopstep.get(hopstep.remote(lambda: logging.error("task")).remote())
"""


@known("a timed rollover holds that lock, by another descriptor")
def test_a_timed_logs_rotator_may_lock_it(shared_cluster, write_script):
    script = """
def rotate(source, to):
    with open(source) as log:
        try: fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError: return print("it would wait for ever")
        os.rename(source, to), print("rotated")
handler.rotator = rotate
handler.doRollover()
"""
    expect(run_script(write_script(ROTATING + script), cluster=shared_cluster).stdout, "rotated\n")


@known("that is taken for another process's rollover")
def test_a_rotating_log_that_the_program_renames_gets_later_records(shared_cluster, write_script):
    script = "os.rename(PATH, PATH + '.kept'), logging.error('later')\n"
    script += "print(*open(PATH + '.kept').read().split())"
    done = run_script(write_script(ROTATING + script), cluster=shared_cluster)
    expect(done.stdout, "task later\n")


@known("a task only appends to a log that the script has set up")
def test_a_task_rolls_the_scripts_full_log_over(shared_cluster, write_script):
    script = write_script("""
        import hopstep, logging.handlers
        logging.root.addHandler(logging.handlers.RotatingFileHandler(__file__ + ".log", "a", 9, 1))
        hopstep.get(hopstep.remote(lambda: [*map(logging.error, ["first", "second"])]).remote())
    """)
    run_script(script, cluster=shared_cluster)
    expect(script.with_suffix(".py.log").read_text(), "second\n")


SUBMITTER = """
    import logging, os, sys, time
    import hopstep

    def book(gate):
        while not os.path.exists(gate):
            time.sleep(0.02)
        logging.warning("booked")

    logging.basicConfig(stream=open(sys.argv[1], "a"), format="%(message)s")
    print(hopstep.submit(book, sys.argv[2]).id, flush=True)
    {end}
"""


@known("a killed submitter counts as a listener, and so does a reader that lacks the handler")
@pytest.mark.parametrize("end", ["os._exit(0)", "pass"], ids=["killed", "awaited"])
def test_a_saved_jobs_record_reaches_its_gone_submitters_file(cluster, tmp_path, write_script, end):
    log, gate = tmp_path / "log", tmp_path / "gate"
    script = write_script(SUBMITTER.format(end=end))
    job = hopstep.job(run_script(script, log, gate, cluster=cluster).stdout.strip())
    if end == "pass":
        assert outcome(lambda: job.result(1), GetTimeoutError) == "GetTimeoutError"
    gate.touch()
    until(lambda: lines(log), 2)
    job.result(PATIENCE)
    expect(lines(log), ["booked"])
