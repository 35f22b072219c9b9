"""Logs that tasks share with their client."""

from known_issues.open_bugs import expect, known
from support import run_script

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
