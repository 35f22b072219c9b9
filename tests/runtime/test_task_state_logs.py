"""A log file has the records that plain calls would put there, and no others."""

import pytest
from state_scripts import checker
from test_task_state_effects import CLEAN, HEAD

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, eventually, run_script
from traces import lines, until

check = pytest.fixture(checker)

KEPT = """
import threading
log = logging.getLogger('app')
class Tag(logging.Filter):
    def __init__(self, lock=None): self.lock = lock
    def filter(self, record):
        record.msg = 'tag ' + record.msg
        return True
def add(): log.info('4111'), logging.getLogger('late').info('4222')
"""
KEEPS = {
    "filter": "m.log.addFilter(lambda it: False)",
    "filter that edits": "m.log.addFilter(m.Tag())",
    "filter with no pickle": "m.log.addFilter(lambda it, lock=m.threading.Lock(): False)",
    "propagate": "m.log.propagate = False",
    "new logger": "logging.getLogger('late').propagate = False",
    "disabled": "m.log.disabled = True",
    "handler's level": "logging.root.handlers[0].setLevel('ERROR')",
    "handler's filter": "logging.root.handlers[0].addFilter(logging.Filter('late'))",
    "handler's filter with no pickle": "logging.root.handlers[0]"
    ".addFilter(lambda it, lock=m.threading.Lock(): False)",
    "handler's format": "logging.root.handlers[0].setFormatter(logging.Formatter('%(name)s'))",
}
TO_FILE = "import logging, m\nlogging.basicConfig(filename=m.PATH, level='INFO')\n"


@pytest.mark.parametrize("before", ["", "call(m.add)"], ids=["at first", "after a launch"])
@pytest.mark.parametrize("name", KEEPS)
def test_a_log_file_gets_no_record_that_the_script_has_kept_from_it(check, name, before):
    script = f"{TO_FILE}{before}\n{KEEPS[name]}\ncall(m.add)\nprint(open(m.PATH).read())"
    check(script, CLEAN, {"m": HEAD + KEPT}, None)


@pytest.mark.parametrize("tag", ["Tag()", "Tag(threading.Lock())", "lambda it: Tag().filter(it)"])
def test_a_filter_that_an_import_adds_runs_once(check, tag):
    script = f"{TO_FILE}call(m.add)\nprint(open(m.PATH).read())"
    check(script, CLEAN, {"m": f"{HEAD}{KEPT}log.addFilter({tag})"}, None)


SHOW = "\ncall(m.add)\nprint(repr(open(m.PATH).read()))"


@pytest.mark.parametrize("name", [it for it in KEEPS if it.startswith("handler")])
def test_a_handler_that_an_import_makes_has_the_scripts_changes(check, name):
    module = HEAD + KEPT + "logging.root.addHandler(logging.FileHandler(PATH))\n"
    script = f"import logging, m\n{KEEPS[name]}{SHOW}"
    check(script, CLEAN, {"m": module + "logging.root.setLevel('INFO')"}, None)


@pytest.mark.parametrize("name", ["filter", "handler's filter"])
def test_a_record_that_a_filter_drops_is_not_printed(check, name):
    script = "import logging, m\nlogging.basicConfig(stream=sys.stdout, level='INFO')\n"
    check(script + KEEPS[name] + "\ncall(m.add)", "", {"m": HEAD + KEPT}, None)


def test_a_log_that_is_begun_before_hopsteps_import_has_the_tasks_records(check):
    before = "import logging\nPATH = __file__ + '.out'\n"
    before += "logging.basicConfig(filename=PATH, filemode='w')"
    script = "logging.error('a')\ncall(lambda: logging.error('b'))\nlogging.error('c')\n"
    check(script + "print(open(PATH).read())", before, {}, None)


FACTORY = """
make = logging.getLogRecordFactory()
def stamp(*args, **more):
    record = make(*args, **more)
    record.run = getattr(record, 'run', '') + 'night'
    return record
logging.setLogRecordFactory(stamp)
"""


@pytest.mark.parametrize(
    ("script", "module"),
    [(FACTORY, ""), ("call(lambda: m.add and None)" + FACTORY, ""), ("", FACTORY)],
    ids=["script", "after a launch", "import"],
)
def test_a_tasks_records_come_from_the_clients_factory(check, script, module):
    start = TO_FILE.replace("level=", "format='%(run)s %(msg)s', level=")
    check(start + script + SHOW, CLEAN, {"m": HEAD + KEPT + module}, None)


def test_a_log_that_is_opened_for_its_first_record_has_the_tasks(check):
    script = "import logging, m\n"
    script += "logging.basicConfig(handlers=[logging.FileHandler(m.PATH, delay=True)], level=10)"
    check(script + SHOW, CLEAN, {"m": HEAD + KEPT}, None)


CONFIGURED = """
import logging.config
handlers = {'file': {'class': 'logging.FileHandler', 'filename': PATH + '.out'}}
logging.config.dictConfig({'version': 1, 'handlers': handlers, 'root': {'handlers': ['file']}})
"""
ALL = "\ncall(m.add)\nprint([open(it).read() for it in sorted(glob.glob(m.PATH + '*'))"
ALL += " if os.path.getsize(it)])"


def test_the_scripts_configuration_replaces_an_imports(check):
    script = TO_FILE.replace("level=", "force=True, level=")
    check(script + ALL, CLEAN, {"m": HEAD + CONFIGURED + KEPT}, None)


def test_a_log_that_is_named_by_the_time_has_each_record_once(check):
    module = "import time\nlog.setLevel('INFO')\n"
    module += "log.addHandler(logging.FileHandler(f'{PATH}{time.time_ns()}.out'))"
    check("import m" + ALL, CLEAN, {"m": HEAD + KEPT + module}, None)


ROLLED = """
log, RUN = logging.getLogger('app'), 0
@functools.cache
def begin():
    log.addHandler(handler := logging.handlers.{}(PATH, backupCount=2, {}))
    handler.doRollover()
def add(): begin(), log.error(RUN)
"""


@pytest.mark.parametrize(
    "module",
    [
        ROLLED.format("RotatingFileHandler", "") + "begin()",
        ROLLED.format("RotatingFileHandler", "delay=True") + "begin()",
        ROLLED.format("TimedRotatingFileHandler", "when='D'") + "begin()",
        ROLLED.format("RotatingFileHandler", ""),
    ],
    ids=["import", "delay", "timed", "set-up"],
)
def test_a_log_is_rolled_over_once_for_each_run(check, module):
    script = "import m\nm.add()\nfor m.RUN in 1, 2, 3: call(m.add)"
    check(script + ALL, CLEAN.replace(".out", ".out*"), {"m": HEAD + module}, None)


OWN = "log.addHandler(handler := logging.FileHandler(PATH))\nlog.setLevel('INFO')\n"
COUNTING = """
class Counting(Tag):
    count = 0
    def filter(self, record):
        self.count += 1
        return super().filter(record)
"""
UNDISTURBED = {
    "filter with state": OWN
    + COUNTING
    + "log.addFilter(Counting()), handler.addFilter(Counting())",
    "task's level": OWN + "handler.setLevel(50)\ndef add(): handler.setLevel(0), log.info('a'), "
    "handler.setLevel(50)",
    "task's level for the root": "logging.basicConfig(filename=PATH)\n"
    "def add():\n    it = logging.root.handlers[0]\n"
    "    it.setLevel(0), log.error('a'), it.setLevel(50)",
    "set-up's handlers if there are none": "class Own(logging.FileHandler): pass\ndef add():\n"
    "    for it in () if log.handlers else (Own, logging.FileHandler): log.addHandler(it(PATH))\n"
    "    log.error('a')",
    "handlers if there are none": "log.propagate = False\nif not log.handlers:\n"
    "    log.addHandler(logging.FileHandler(PATH))\n"
    "    log.addHandler(logging.StreamHandler(open(PATH, 'a')))\ndef add(): log.error('a')",
}


@pytest.mark.parametrize("name", UNDISTURBED)
def test_the_clients_logging_leaves_a_modules_own_alone(check, name):
    check("import m\nm.add()" + SHOW, CLEAN, {"m": HEAD + KEPT + UNDISTURBED[name]}, None)


HIDES = """
import contextvars, threading
LOCK, REQUEST, CLIENT = threading.Lock(), contextvars.ContextVar('request'), os.getpid()
def hide(record):
    record.msg = record.getMessage().replace('4111', '****') + str({})
    record.args = ()
    return True
"""
NEEDS = {
    "no pickle": "bool(LOCK)",
    "context": "REQUEST.get()",
    "raises": "1 / (os.getpid() == CLIENT)",
}
TO_STREAM = "import logging, m\nlogging.basicConfig(stream=sys.stdout, level='INFO')\n"
IMPORTS = "import logging, m\n"
HOLDERS = {
    "logger": (TO_FILE, "m.log", ""),
    "file": (TO_FILE, "logging.root.handlers[0]", ""),
    "terminal": (TO_STREAM, "logging.root.handlers[0]", ""),
    "logger with no level": (
        IMPORTS + "m.log.addHandler(logging.FileHandler(m.PATH))",
        "m.log.handlers[0]",
        "",
    ),
    "import's file": (IMPORTS, "m.handler", OWN),
    "import's terminal": (
        IMPORTS,
        "m.handler",
        "log.addHandler(handler := logging.StreamHandler(sys.stdout))",
    ),
}
CHARGES = """
import sys
log = logging.getLogger('app')
def add(): log.error('card %s', '4111', extra={'out': sys.stdout})
"""


@pytest.mark.parametrize("need", NEEDS)
@pytest.mark.parametrize("holder", HOLDERS)
def test_a_filter_that_only_the_client_can_run_gets_each_record(check, need, holder):
    start, holder, module = HOLDERS[holder]
    script = (
        f"sys.stderr = sys.stdout\n{start}{HIDES.format(NEEDS[need])}{holder}.addFilter(hide)\n"
    )
    script += "for it in 'ab': REQUEST.set(it), call(m.add)\n"
    script += "print(os.path.exists(m.PATH) and open(m.PATH).read())"
    check(script, CLEAN, {"m": HEAD + CHARGES + module}, None)


def test_a_record_whose_filter_raises_in_the_client_too_is_only_named(shared_cluster, write_script):
    script = (
        "import hopstep, logging\nlogging.basicConfig()\nlogging.root.addFilter(lambda _: 1 / 0)\n"
    )
    script += "hopstep.get(hopstep.remote(lambda: logging.error('secret')).remote())"
    said = run_script(write_script(script), cluster=shared_cluster).stderr
    assert said.endswith(".py:4 is left out, as a filter raised ZeroDivisionError\n")
    assert "secret" not in said


def test_a_nodes_log_gets_no_unfiltered_record_of_a_job_with_no_client(make_cluster, write_script):
    script = write_script("""
        import hopstep, logging, os, threading, time
        logging.basicConfig()
        logging.root.addFilter(lambda _, lock=threading.Lock(): False)
        def job(go=__file__ + ".go"):
            while not os.path.exists(go): time.sleep(0.01)
            logging.error("secret"), print("the end")
        hopstep.submit(job)
    """)
    run_script(script, cluster=(cluster := make_cluster(1, 1, connect=False)))
    script.with_suffix(".py.go").touch()
    log = cluster.dir / "n0" / "node.log"
    eventually(lambda: "the end" in log.read_text(), what="the job's printing")
    assert "secret" not in log.read_text() and b"secret".hex() not in log.read_text()


SPLIT = """
import logging, m
sys.stdout.reconfigure(line_buffering=True), os.dup2(1, 2)
low, high = logging.StreamHandler(sys.stdout), logging.StreamHandler(sys.{})
low.addFilter(lambda it: it.levelno < 30), high.addFilter(lambda it, lock={}: it.levelno >= 30)
logging.basicConfig(level='INFO', handlers=[low, high])
call(lambda: logging.info('a')), call(lambda: logging.error('b'))
"""


@pytest.mark.parametrize(
    ("stream", "held"), [("stderr", "0"), ("stdout", "0"), ("stderr", "m.threading.Lock()")]
)
def test_each_handler_that_prints_gets_its_records(check, stream, held):
    check(SPLIT.format(stream, held), "", {"m": HEAD + KEPT}, None)


PRINTS = "import sys\nlog.addHandler(handler := logging.StreamHandler(sys.stdout))\n"
WARNS = "def add(): log.error('4111')\n"


@pytest.mark.parametrize("level", [0, 20])
def test_the_filter_of_an_imports_handler_runs_once(check, level):
    module = f"{HEAD}{KEPT}{PRINTS}{WARNS}handler.addFilter(Tag()), log.setLevel({level})"
    check("import m\ncall(m.add)", "", {"m": module}, None)


HIDING = """
import logging, m
class Hiding(logging.Formatter):
    def format(self, record):
        assert vars(self).get('pid', os.getpid()) == os.getpid()
        return super().format(record).replace('4111', '****')
m.log.handlers or m.log.addHandler(logging.StreamHandler(sys.stdout))
m.log.handlers[0].setFormatter(it := Hiding())
"""


@pytest.mark.parametrize(
    ("script", "module"),
    [("", ""), ("it.lock = m.threading.Lock()", ""), ("it.pid = os.getpid()", ""), ("", PRINTS)],
    ids=["plain", "no pickle", "needs the client", "an import's handler"],
)
def test_a_printed_record_passes_the_programs_formatter(check, script, module):
    check(f"{HIDING}{script}\ncall(m.add)", "", {"m": HEAD + KEPT + WARNS + module}, None)


def test_the_file_of_a_logger_with_no_level_has_the_tasks_records(check):
    script = "import logging, m\nm.log.addHandler(logging.FileHandler(m.PATH))"
    check(script + SHOW, CLEAN, {"m": HEAD + KEPT + WARNS}, None)


UNSENT = """
import atexit, contextvars, logging, multiprocessing, sys, threading, hopstep
LOCK, REQUEST = threading.Lock(), contextvars.ContextVar('request', default='-')
class Hiding(logging.Formatter):
    def format(self, it):
        error = self.formatException(it.exc_info) if it.exc_info else ''
        return {} and it.getMessage().replace('secret', '****') + error
(handler := logging.StreamHandler(sys.stdout)).setFormatter(Hiding())
logging.basicConfig(level='INFO', handlers=[handler])
{}.addFilter(lambda it: {} and it.msg != 'private')
ROWS = 'private', 'card secret'
def pool():
    with multiprocessing.get_context('fork').Pool(1) as it: it.map(logging.error, ROWS)
def timer():
    threading.Timer(0.05, lambda: [*map(logging.error, ROWS)]).start()
def at_exit():
    for it in ROWS: atexit.register(logging.error, it)
def fails():
    try: int('x')
    except ValueError:
        try: 1 / 0
        except Exception: logging.exception('failed')
def task():
    atexit.register(print, 'the end', flush=True)
    {}()
hopstep.get(hopstep.remote(max_calls=1)(task).remote())
"""


@pytest.fixture
def shown(make_cluster, write_script):
    def shown(*parts):
        cluster = make_cluster(1, 1, connect=False)
        printed = run_script(write_script(UNSENT.format(*parts)), cluster=cluster).stdout
        log = cluster.dir / "n0" / "node.log"
        eventually(lambda: "the end" in printed + log.read_text(), what="the worker's end")
        text = printed + log.read_text()
        assert "private" not in text and "card secret" not in text
        # What is printed outside a task is in the node's log, and at the client if it is there.
        return max(printed, log.read_text(), key=lambda it: it.count("card ****"))

    return shown


@pytest.mark.parametrize("task", ["pool", "at_exit"])
@pytest.mark.parametrize("held", ["LOCK", "REQUEST.get()"])
def test_a_record_that_cannot_reach_the_client_is_filtered_and_printed(shown, held, task):
    assert shown(held, "handler", "LOCK", task).count("card ****") == 1


def test_a_formatter_in_the_client_gets_the_exception_and_its_frames(shown):
    text = shown("LOCK", "handler", "LOCK", "fails")
    assert "ZeroDivisionError: division by zero" in text and ", in fails" in text


@pytest.mark.parametrize("task", ["pool", "timer", "at_exit"])
@pytest.mark.parametrize(("on", "held"), [("handler", "REQUEST.get()"), ("logging.root", "LOCK")])
def test_a_late_or_forked_record_passes_a_filter_with_no_pickle(shown, on, held, task):
    assert shown("LOCK", on, held, task).count("card ****") == 1


@pytest.mark.parametrize("holder", ["logger", "file", "terminal"])
def test_a_pools_record_is_filtered_in_the_context_of_its_launch(check, holder):
    start, holder, _ = HOLDERS[holder]
    module = "import multiprocessing\ndef fork():\n"
    module += "    with multiprocessing.get_context('fork').Pool(1) as it: it.apply(add)"
    script = f"{start}{HIDES.format('REQUEST.get()')}{holder}.addFilter(hide)\n"
    script += "for it in 'ab': REQUEST.set(it), call(m.fork), sys.stdout.flush()\n"
    script += "print(os.path.exists(m.PATH) and open(m.PATH).read())"
    check(script, CLEAN, {"m": HEAD + CHARGES + module}, None)


@pytest.mark.parametrize("held", ["LOCK", "REQUEST.get(1)"])
def test_a_log_file_has_the_filtered_record_of_a_job_with_no_client(
    shared_cluster, write_script, held
):
    script = write_script(f"""
        import contextvars, hopstep, logging, os, threading, time
        LOCK, REQUEST = threading.Lock(), contextvars.ContextVar('request')
        logging.basicConfig(filename=__file__ + ".log", format="%(msg)s")
        logging.root.addFilter(lambda it: {held} and it.msg != "secret")
        def job(path=__file__):
            while not os.path.exists(path + ".go"): time.sleep(0.01)
            logging.error("secret"), logging.error("paid"), os.mkdir(path + ".done")
        hopstep.submit(job)
    """)
    run_script(script, cluster=shared_cluster)
    script.with_suffix(".py.go").touch()
    eventually(script.with_suffix(".py.done").exists, what="the job's end")
    assert script.with_suffix(".py.log").read_text() == "paid\n"


def test_the_scripts_own_handler_writes_for_a_job_with_no_client(shared_cluster, write_script):
    script = write_script("""
        import hopstep, logging, os, time
        logging.basicConfig(stream=open(__file__ + ".log", "a"), format="%(msg)s")
        def job(path=__file__):
            while not os.path.exists(path + ".go"): time.sleep(0.01)
            logging.error("paid"), os.mkdir(path + ".done")
        hopstep.submit(job)
    """)
    run_script(script, cluster=shared_cluster)
    script.with_suffix(".py.go").touch()
    eventually(script.with_suffix(".py.done").exists, what="the job's end")
    assert script.with_suffix(".py.log").read_text() == "paid\n"


FAILS = """
def fail(error, cause=None):
    try: int('x') + (1 /
                     0)
    except ValueError as it:
        if cause is None: raise error
        raise error from (it if cause else None)
def caught(*args):
    try: fail(*args)
    except Exception as it: return it
class Odd(Exception):
    def __init__(self, a, b): super().__init__(a + b)
def add():
    try: {}
    except Exception: logging.exception('failed')
"""
OF_ERRORS = """
import contextvars, logging, m
REQUEST = contextvars.ContextVar('request', default='-')
class Formatter(logging.Formatter):
    def formatException(self, info): return REQUEST.get() + super().formatException(info).upper()
logging.basicConfig(stream=sys.stdout), logging.root.handlers[0].setFormatter(Formatter())
call(m.add)
"""


@pytest.mark.parametrize(
    "error",
    [
        "fail(KeyError(1))",
        "fail(Odd(1, 2), True)",
        "fail(OSError(2, 'gone', 'a.txt'), False)",
        "raise ExceptionGroup('all', [caught(Odd(1, 2)), caught(KeyError())])",
        "logging.exception('none')",
    ],
)
def test_a_formatter_in_the_client_gets_the_plain_calls_traceback(check, error):
    check(OF_ERRORS, "", {"m": HEAD + FAILS.format(error)}, None)


STAGED = """
import logging, m, types
STAGE, STATE, ARGS = 'load', {{'stages': ['load']}}, types.SimpleNamespace(stage='load')
COUNT, SEEN = 0, {{}}
def stage(): return STAGE
class Formatter(logging.Formatter):
    stage, last = 'load', 0
    def format(self, record):
        global COUNT
        COUNT += 1
        SEEN[COUNT], self.last = self.last, record.created
        self.all.append(record.msg)
        record.stage = {}
        return f'{{record.stage}} {{record.msg}}'
logging.basicConfig(stream=sys.stdout), logging.root.handlers[0].setFormatter(it := Formatter())
it.all, it.own = [], 'load'
"""


@pytest.mark.parametrize(
    ("read", "change"),
    [
        ("STAGE", "STAGE"),
        ("stage()", "STAGE"),
        ("STATE['stages'][0]", "STATE['stages'][0]"),
        ("ARGS.stage", "ARGS.stage"),
        ("self.own", "it.own"),
        ("self.stage", "it.stage"),
        ("self.stage", "Formatter.stage"),
    ],
)
def test_a_formatter_sees_a_value_that_has_changed(check, read, change):
    script = f"{STAGED.format(read)}call(m.add)\n{change} = 'save'\ncall(m.add)"
    check(script, "", {"m": HEAD + KEPT + WARNS}, None)


def test_what_a_formatter_writes_needs_no_new_worker(make_cluster, write_script):
    write_script("", "m.py")
    script = f"import hopstep, os, sys{STAGED.format('STAGE')}f = hopstep.remote(os.getpid)\n"
    script += "print(len({logging.error('a') or hopstep.get(f.remote()) for _ in range(4)}))"
    done = run_script(write_script(script), cluster=make_cluster(1, 1, connect=False))
    assert done.stdout.endswith("\n1\n")


def test_a_record_that_a_task_collects_is_printed_too(check):
    module = (
        "import io\ndef add():\n    log.addHandler(it := logging.StreamHandler(io.StringIO()))\n"
    )
    module += "    log.error('a'), log.removeHandler(it)\n    return it.stream.getvalue()"
    script = "import logging, m\nm.log.addHandler(logging.StreamHandler(sys.stdout))\n"
    check(script + "print(call(m.add))", "", {"m": HEAD + KEPT + module}, None)


def test_the_file_of_a_logger_with_no_level_and_another_kind_of_handler_has_a_record(check):
    script = "import logging, m\nm.log.addHandler(logging.FileHandler(m.PATH))\n"
    script += "m.log.addHandler(logging.handlers.BufferingHandler(9))"
    check(script + SHOW, CLEAN, {"m": HEAD + KEPT + WARNS}, None)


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


@pytest.mark.parametrize("end", ["os._exit(0)", "pass"], ids=["killed", "awaited"])
def test_a_saved_jobs_record_reaches_its_gone_submitters_file(cluster, tmp_path, write_script, end):
    log, gate = tmp_path / "log", tmp_path / "gate"
    script = write_script(SUBMITTER.format(end=end))
    job = hopstep.job(run_script(script, log, gate, cluster=cluster).stdout.strip())
    if end == "pass":
        with pytest.raises(GetTimeoutError):
            job.result(1)
    gate.touch()
    until(lambda: lines(log), 2)
    job.result(PATIENCE)
    assert lines(log) == ["booked"]
