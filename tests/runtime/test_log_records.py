"""A task's log records reach each of its client's handlers once."""

import json
import textwrap

import pytest

from support import run_hopstep, run_script

HEAD = """
import json, logging, sys, hopstep

class Kept(logging.Handler):
    def __init__(self, logger=None):
        super().__init__()
        self.records = []
        logging.getLogger(logger).addHandler(self)

    def emit(self, record):
        self.records.append(record)

    def texts(self):
        return [it.getMessage() for it in self.records]

def call(function, *args):
    return hopstep.get(hopstep.remote(function).remote(*args))

def warn(*args):
    logging.getLogger("app.db").warning(*args)
"""


@pytest.fixture
def run(shared_cluster, write_script):
    return lambda it: run_script(write_script(HEAD + textwrap.dedent(it)), cluster=shared_cluster)


def test_a_handler_gets_a_childs_record_with_its_ids_before_the_result(run):
    done = run("""
        @hopstep.remote(node="n2")
        def child():
            try:
                {}["CHF"]
            except KeyError:
                extra = {"order": [17], "table": range(3)}
                logging.getLogger("app.db").exception("no %s\\0", "größe", extra=extra)
            return hopstep.current()

        kept = Kept("app")
        me = call(lambda: hopstep.get(child.remote()))
        [it] = kept.records
        assert (it.task_id, it.job_id, it.node) == (me.task_id, me.job_id, "n2")
        assert (it.name, it.levelname, it.funcName) == ("app.db", "ERROR", "child")
        assert (it.getMessage(), it.order, it.table) == ("no größe\\0", [17], "range(0, 3)")
        assert kept.format(it).endswith("KeyError: 'CHF'")
    """)
    assert done.stderr == ""


def test_a_value_with_odd_keys_or_a_cycle_comes_as_its_text(run):
    run("""
        def log():
            ring = []
            ring.append(ring)
            extra = {"rates": {("a", "b"): 1}, "ring": ring, "order": [17]}
            logging.getLogger("app.db").warning({(1, 2): 3}, extra=extra)

        kept = Kept("app")
        call(log)
        [it] = kept.records
        assert (it.getMessage(), it.rates) == ("{(1, 2): 3}", "{('a', 'b'): 1}")
        assert (it.ring, it.order) == ("[[...]]", [17])
    """)


def test_the_terminal_and_a_later_handler_each_get_it_once(run):
    done = run("""
        logging.basicConfig(format="%(node).1s %(message)s")
        call(warn, "first")
        kept = Kept("app")
        call(warn, "second")
        kept.setLevel("ERROR")
        call(warn, "third")
        assert kept.texts() == ["second"]
    """)
    assert done.stderr == "n first\nn second\nn third\n"


def test_the_clients_own_formatter_writes_it_and_the_node_keeps_its_text(run, shared_cluster):
    done = run("""
        class AsJson(logging.Formatter):
            def format(self, record):
                return json.dumps([record.getMessage(), record.job_id])

        logging.basicConfig(stream=sys.stdout, level="INFO")
        logging.root.handlers[0].setFormatter(AsJson())
        call(warn, "late by %d", 3)
    """)
    text, job = json.loads(done.stdout)
    assert (text, done.stderr) == ("late by 3", "")
    kept = json.loads(run_hopstep("logs", job, "--json", cluster=shared_cluster).stdout)
    assert [it["text"] for it in kept["lines"]] == [text]


def test_what_an_import_sets_up_in_both_processes_acts_once(run, write_script):
    module = """
        import logging
        def tag(record):
            record.msg = "tag " + record.msg
            return True
        log = logging.getLogger("app")
        log.addHandler(logging.StreamHandler())
        log.addFilter(tag)
        def note(text): log.warning(text)
    """
    write_script(module, "noting.py")
    done = run("""
        import noting
        kept = Kept()
        call(noting.note, "one")
        assert kept.texts() == ["tag one"], kept.texts()
    """)
    assert done.stderr == "tag one\n"


def test_a_handler_gets_nothing_that_the_client_or_the_task_keeps_from_it(run):
    done = run("""
        def aside():
            log = logging.getLogger("aside")
            log.propagate, log.handlers = False, [logging.NullHandler()]
            log.error("aside")

        kept = Kept()
        logging.getLogger("app.db").addFilter(lambda it: it.msg != "secret")
        call(warn, "secret"), call(aside), call(warn, "open")
        assert kept.texts() == ["open"], kept.texts()
    """)
    assert done.stderr == ""


def test_a_record_that_cannot_be_sent_or_handled_is_printed(run):
    done = run("""
        kept = Kept()
        call(warn, "x" * (2 << 20))
        call(warn, "%d", "text")
        kept.addFilter(lambda it: it.request)
        call(warn, "outside a request")
        assert not kept.records
    """)
    assert done.stderr.startswith("x" * (2 << 20) + "\n--- Logging error ---")
    assert done.stderr.endswith("\noutside a request\n")


@pytest.mark.parametrize("more", ["", "logging.StreamHandler()"])
def test_the_node_keeps_once_what_a_log_file_gets(run, shared_cluster, more):
    done = run(f"""
        file = logging.FileHandler(__file__ + ".log")
        logging.basicConfig(level="INFO", handlers=[file, {more}])
        print(call(lambda: warn("late") or hopstep.current().job_id))
        assert open(file.baseFilename).read() == "WARNING:app.db:late\\n"
    """)
    assert done.stderr.count("late") == bool(more)
    assert (
        run_hopstep("logs", done.stdout.strip(), cluster=shared_cluster).stdout.count("late") == 1
    )
