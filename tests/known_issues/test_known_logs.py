"""Records that miss a program's handler, and secrets that pass its redaction."""

import pytest

from known_issues.open_bugs import expect, known
from support import run_script


@known("tasks' records are printed by a plain handler")
@pytest.mark.parametrize("call", ["get(hopstep.remote(add).remote())", "submit(add).result()"])
def test_a_record_passes_the_scripts_own_handler(shared_cluster, write_script, call):
    script = write_script(f"""
        import hopstep, logging, sys
        class Hiding(logging.StreamHandler):
            def format(self, record): return "****"
        def add(): logging.info("4111")
        logging.basicConfig(level="INFO", handlers=[Hiding(sys.stdout)])
        hopstep.{call}
    """)
    expect(run_script(script, cluster=shared_cluster).stdout, "****\n")


@known("a plain stand-in prints in its place, or beside it")
@pytest.mark.parametrize(
    "set_up", ["basicConfig(level=20, handlers=[it])", "root.addHandler(it), root.setLevel(20)"]
)
def test_a_record_passes_only_an_imports_own_handler(shared_cluster, write_script, set_up):
    module = f"""
        import sys
        from logging import StreamHandler, basicConfig, root
        class Hiding(StreamHandler):
            def format(self, record): return "****"
        def add(): root.info("4111")
        it = Hiding(sys.stdout)
        {set_up}
    """
    write_script(module, "m.py")
    script = write_script("import hopstep, m\nhopstep.get(hopstep.remote(m.add).remote())")
    expect(run_script(script, cluster=shared_cluster).stdout, "****\n")


@known("only files and handlers that print have stand-ins")
def test_a_queue_beside_a_console_gets_the_records(shared_cluster, write_script):
    script = write_script("""
        import hopstep, logging.handlers, queue
        logging.basicConfig()
        logging.root.addHandler(logging.handlers.QueueHandler(records := queue.Queue()))
        hopstep.get(hopstep.remote(lambda: logging.error("declined")).remote())
        print([it.msg for it in records.queue])
    """)
    expect(run_script(script, cluster=shared_cluster).stdout, "['declined']\n")


@known("the worker makes a plain record")
@pytest.mark.parametrize("need", ["REQUEST.get()", "bool(ROWS)", "1 / (os.getpid() == CLIENT)"])
def test_a_factory_that_only_the_client_can_run_hides_a_secret(shared_cluster, write_script, need):
    script = write_script(f"""
        import contextvars, hopstep, logging, os, sys
        REQUEST, CLIENT, ROWS = contextvars.ContextVar("request"), os.getpid(), (it for it in "ab")
        REQUEST.set(1)
        def make(*args):
            record = logging.LogRecord(*args)
            record.msg, record.tag = "****", {need}
            return record
        logging.setLogRecordFactory(make), logging.basicConfig(stream=sys.stdout, format="%(msg)s")
        hopstep.get(hopstep.remote(lambda: logging.error("4111")).remote())
    """)
    expect(run_script(script, cluster=shared_cluster).stdout, "****\n")


@known("only the client's copy of the record is changed")
def test_a_file_has_what_an_earlier_filter_with_no_pickle_left(shared_cluster, write_script):
    script = write_script("""
        import hopstep, logging, threading
        console, file = logging.StreamHandler(), logging.FileHandler(__file__ + ".log")
        console.addFilter(lambda it, lock=threading.Lock(): setattr(it, "msg", "****"))
        logging.basicConfig(handlers=[console, file], format="%(msg)s")
        hopstep.get(hopstep.remote(lambda: logging.error("4111")).remote())
    """)
    run_script(script, cluster=shared_cluster)
    expect(script.with_suffix(".py.log").read_text(), "****\n")


@known("a plain stand-in prints in the place of the handler that the task knows")
def test_a_record_passes_a_filter_that_a_task_adds_to_a_subclass(shared_cluster, write_script):
    module = """
        import sys
        from logging import StreamHandler, basicConfig, root
        class Console(StreamHandler): pass
        def hide(record): return setattr(record, "msg", "****") or True
        def add(): it.addFilter(hide), root.info("4111")
        basicConfig(level=20, format="%(msg)s", handlers=[it := Console(sys.stdout)])
    """
    write_script(module, "m.py")
    script = write_script("import hopstep, m\nhopstep.get(hopstep.remote(m.add).remote())")
    expect(run_script(script, cluster=shared_cluster).stdout, "****\n")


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
