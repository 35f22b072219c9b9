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
@pytest.mark.parametrize("need", ["REQUEST.get('')", "bool(ROWS)", "1 / (os.getpid() == CLIENT)"])
def test_a_factory_that_only_the_client_can_run_hides_a_secret(shared_cluster, write_script, need):
    script = write_script(f"""
        import contextvars, hopstep, logging, os, sys
        REQUEST, CLIENT, ROWS = contextvars.ContextVar("request"), os.getpid(), (it for it in "ab")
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
