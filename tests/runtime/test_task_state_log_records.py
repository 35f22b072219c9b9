"""A task's record reaches each of the client's handlers once, and is printed in place of none."""

import json
import logging

import pytest
from state_scripts import checker, runner
from test_task_state_effects import CLEAN, HEAD

import hopstep
from known_issues.open_bugs import expect, known
from support import eventually, run_hopstep, run_script

check, run = pytest.fixture(checker), pytest.fixture(runner)

MODULE = (
    HEAD
    + """
import contextvars, io, multiprocessing, queue, sys, threading, time
log, ORDER = logging.getLogger('app'), contextvars.ContextVar('order', default='none')
class Hiding(logging.StreamHandler):
    def format(self, record): return super().format(record).replace('4111', '****')
class Kept(logging.Handler):
    def __init__(self):
        super().__init__()
        self.records, self.texts = [], queue.Queue()
    def emit(self, record): self.records.append(record), self.texts.put(self.format(record))
def hide(record):
    record.msg = record.msg.replace('4111', '****')
    return True
def add(): log.error('key 4111')
"""
)
START = """
import contextvars, logging, queue, threading, m
sys.stderr = sys.stdout
class Hiding(logging.StreamHandler):
    def format(self, record): return super().format(record).replace('4111', '****')
"""
KEPT = START + "logging.root.addHandler(kept := m.Kept())\n"
SHOW = "\nprint([*kept.texts.queue])"
SAVED = """
def call(function): return function() if 'plain' in sys.argv else hopstep.submit(function).result()
"""
OF_THREAD = """
OWN = threading.local()
class Named(logging.Formatter):
    def format(self, record): return OWN.name + record.msg
def add():
    OWN.name = 'ada '
    log.error('key 4111')
"""
PROGRAMS = {
    "script's class": ("logging.basicConfig(handlers=[Hiding(sys.stdout)])", "", ""),
    "class with state": (
        "logging.basicConfig(handlers=[it := Hiding(sys.stdout)])\nit.rows = (_ for _ in '')",
        "",
        "",
    ),
    "patched handle": (
        "logging.basicConfig()\nlogging.root.handlers[0].handle = lambda it: print('****')",
        "",
        "",
    ),
    "patched handler": (
        "logging.basicConfig()\nlogging.root.handlers[0].format = lambda it: '****'",
        "",
        "",
    ),
    "import's basicConfig": (
        "",
        "",
        "logging.basicConfig(level=20, handlers=[Hiding(sys.stdout)])",
    ),
    "import's addHandler": (
        "",
        "",
        "logging.root.addHandler(Hiding(sys.stdout)), logging.root.setLevel(20)",
    ),
    "import's console that the script replaces": (
        "m.log.handlers.clear(), m.log.addHandler(Hiding())",
        "",
        "log.addHandler(logging.StreamHandler())",
    ),
    "set-up": (
        "m.add()",
        "",
        "@functools.cache\ndef begin(): log.addHandler(Hiding())\n"
        "def add(): begin(), log.error('key 4111')",
    ),
    "set-up's buffer": (
        "m.add()",
        "print(open(m.PATH).read())",
        "@functools.cache\ndef begin():\n"
        "    log.addHandler(logging.handlers.MemoryHandler(9, target=logging.FileHandler(PATH)))\n"
        "def add(): begin(), log.error('a')",
    ),
    "task's filter on an import's class": (
        "",
        "",
        "class Console(logging.StreamHandler): pass\n"
        "logging.basicConfig(level=20, handlers=[it := Console(sys.stdout)])\n"
        "def add(): it.addFilter(hide), log.error('key 4111')",
    ),
    "task's formatter on the script's class": (
        "logging.basicConfig(handlers=[Hiding()])",
        "",
        "def add():\n    logging.root.handlers[0].setFormatter(logging.Formatter('! %(msg)s'))\n"
        "    log.error('key 4111')",
    ),
    "formatter that reads a thread-local": (
        "",
        "",
        OF_THREAD + "log.addHandler(it := Hiding(sys.stdout)), it.setFormatter(Named())",
    ),
    "class that changes a record before it is formatted": (
        "",
        "",
        OF_THREAD.replace("OWN.name + ", "") + "class Changing(logging.StreamHandler):\n"
        "    def emit(self, record): hide(record), super().emit(record)\n"
        "log.addHandler(it := Changing(sys.stdout)), it.setFormatter(Named())",
    ),
    "script's settings after an import's": (
        "(it := logging.root.handlers[0]).setLevel(0), it.setFormatter(logging.Formatter())",
        "",
        "logging.basicConfig(stream=sys.stdout), (it := logging.root.handlers[0]).setLevel(50)\n"
        "it.setFormatter(logging.Formatter('%(name)s'))",
    ),
    "text that is not Unicode": (
        "",
        "print(open(m.PATH).read())",
        "log.addHandler(logging.FileHandler(PATH, errors='backslashreplace'))\n"
        "def add(): log.error('a\\udc80')",
    ),
    "queue": (
        "logging.basicConfig()\n"
        "logging.root.addHandler(logging.handlers.QueueHandler(records := queue.Queue()))",
        "print([it.msg for it in records.queue])",
        "",
    ),
    "stream on a file": (
        "logging.basicConfig(stream=open(m.PATH, 'w'))",
        "print(open(m.PATH).read())",
        "",
    ),
    "file that is yet to be emptied": (
        "logging.basicConfig(handlers=[logging.FileHandler(m.PATH, 'w', delay=True)])",
        "print(open(m.PATH).read())",
        "",
    ),
    "addLevelName": ("logging.basicConfig(), logging.addLevelName(40, 'ALERT')", "", ""),
    "terminator": ("logging.basicConfig()\nlogging.root.handlers[0].terminator = ';'", "", ""),
    "captureWarnings": (
        "logging.basicConfig(), logging.captureWarnings(True)",
        "",
        "import warnings\ndef add(): warnings.warn_explicit('late', UserWarning, 'a', 1)",
    ),
    "last resort": ("m.log.addFilter(lambda it, rows=(_ for _ in ''): m.hide(it))", "", ""),
    "handler that is added after a launch": (
        "call(m.add), m.log.addHandler(Hiding())",
        "",
        "",
    ),
    "import that logs": ("", "", "logging.basicConfig(stream=sys.stdout), log.error('loaded')"),
    "import's filter and the task's variable": (
        "",
        "",
        "logging.basicConfig(stream=sys.stdout, format='%(order)s')\n"
        "logging.root.handlers[0].addFilter(lambda it: vars(it).update(order=ORDER.get()) or 1)\n"
        "def add(): ORDER.set('7'), log.error('a')",
    ),
}


@pytest.mark.parametrize("way", ["", SAVED], ids=["plain", "saved"])
@pytest.mark.parametrize("name", PROGRAMS)
def test_a_record_ends_where_a_plain_calls_does(check, name, way):
    before, after, module = PROGRAMS[name]
    check(f"{START}{way}{before}\ncall(m.add)\n{after}", CLEAN, {"m": MODULE + module}, None)


FACTORY = """
REQUEST, CLIENT, ROWS = contextvars.ContextVar('request'), os.getpid(), (it for it in 'ab')
REQUEST.set(1)
earlier = logging.getLogRecordFactory()
def make(*args):
    m.hide(record := earlier(*args))
    record.tag = {}
    return record
logging.setLogRecordFactory(make), logging.basicConfig(format='%(tag)s %(message)s')
call(m.add)
"""
WRAPS = """
first = logging.getLogRecordFactory()
def stamp(*args):
    (record := first(*args)).msg += ' stamped'
    return record
logging.setLogRecordFactory(stamp)
"""


@pytest.mark.parametrize("module", ["", WRAPS], ids=["alone", "round an import's"])
@pytest.mark.parametrize(
    "need", ["1", "REQUEST.get()", "bool(ROWS)", "1 / (os.getpid() == CLIENT)"]
)
def test_a_record_comes_from_the_clients_factory(check, need, module):
    check(START + FACTORY.format(need), "", {"m": MODULE + module}, None)


def test_a_file_has_what_an_earlier_filter_with_no_pickle_left(check):
    script = """
console, file = logging.StreamHandler(), logging.FileHandler(m.PATH)
console.addFilter(lambda it, lock=threading.Lock(): not m.hide(it))
logging.basicConfig(handlers=[console, file]), call(m.add), print(open(m.PATH).read())
"""
    check(START + script, CLEAN, {"m": MODULE}, None)


def test_a_filter_has_its_closures_present_values(check):
    script = """
def main():
    logging.basicConfig(format='%(stage)s')
    logging.root.handlers[0].addFilter(lambda it: vars(it).update(stage=stage) or True)
    for stage in 'load', 'save': call(m.add)
main()
"""
    check(START + script, "", {"m": MODULE}, None)


def test_a_handler_in_the_client_has_the_context_of_the_launch_and_of_the_task(check):
    script = """
REQUEST = contextvars.ContextVar('request')
class Both(logging.Formatter):
    def format(self, record): return f'{REQUEST.get()} {m.ORDER.get()} {record.msg}'
kept.setFormatter(Both())
def task(): m.ORDER.set('7'), m.add()
for it in 'ab': REQUEST.set(it), call(task)
"""
    check(KEPT + script + SHOW, "", {"m": MODULE}, None)


def test_a_handler_in_the_client_can_ask_which_task_has_logged(run):
    script = """
class Naming(logging.Handler):
    def emit(self, record): print(hopstep.current().task_id)
logging.root.addHandler(Naming())
print(call(lambda: m.add() or hopstep.current().task_id))
"""
    theirs, own = run(START + script, "", {"m": MODULE}).split()
    assert theirs == own


def test_a_handler_has_a_records_arguments_fields_and_exception(check):
    module = """
import decimal
def add():
    try: {}['CHF']
    except KeyError:
        extra = {'order': {'id': 7, 'lock': threading.Lock()}, 'day': range(3)}
        log.exception('%s %.1f %r', 'größe\\0', decimal.Decimal(2), [1], extra=extra)
"""
    script = "call(m.add)\n[it] = kept.records\n"
    script += "print(it.msg, it.args, it.order['id'], it.day, it.funcName, repr(it.exc_info[1]))"
    check(KEPT + script + SHOW, "", {"m": MODULE + module}, None)


def test_an_imports_queue_is_read_by_the_clients_listener(check):
    module = """
log.addHandler(logging.handlers.QueueHandler(records := queue.Queue()))
(listener := logging.handlers.QueueListener(records, Hiding(sys.stdout))).start()
"""
    check(START + "call(m.add), m.listener.stop()", "", {"m": MODULE + module}, None)


@pytest.mark.parametrize("target", ["None", "logging.root.handlers[0]"])
def test_a_tasks_own_buffer_takes_nothing_from_the_clients(check, target):
    module = f"""
def add():
    logging.root.addHandler(it := logging.handlers.MemoryHandler(9, 50, {target}))
    log.error('a'), logging.root.removeHandler(it), print(len(it.buffer)), it.flush()
"""
    script = "logging.root.addHandler(it := logging.handlers.MemoryHandler(9, 50))\n"
    script += "call(m.add), print([record.msg for record in it.buffer])"
    check(START + script, "", {"m": MODULE + module}, None)


@pytest.mark.parametrize("end", ["raise", "self.handleError(record)"])
def test_a_handler_may_use_the_main_threads_connection(check, end):
    script = f"""
import sqlite3
(db := sqlite3.connect(':memory:')).execute('create table t (a)')
class Stored(logging.Handler):
    def emit(self, record):
        try: db.execute('insert into t values (?)', [record.msg])
        except Exception: {end}
logging.root.addHandler(Stored())
call(lambda: [*map(m.log.error, 'abc')]), print(*db.execute('select a from t'))
"""
    check(START + script, "", {"m": MODULE}, None)


def test_a_handler_that_is_taken_off_gets_its_launches_records(run):
    script = """
def task():
    while not os.path.exists(m.PATH): m.time.sleep(0.01)
    m.add()
ref = hopstep.remote(task).remote()
logging.root.removeHandler(kept), open(m.PATH, 'w').close(), hopstep.get(ref)
"""
    assert run(KEPT + script + SHOW, CLEAN, {"m": MODULE}) == "['key 4111']\n"


def test_a_client_that_drops_printing_keeps_its_other_handlers_records(run):
    script = "hopstep.init(log_to_driver=False), logging.root.addHandler(Hiding())\ncall(m.add)"
    assert run(KEPT + script + SHOW, "", {"m": MODULE}) == "['key 4111']\n"


def test_the_import_of_a_module_that_is_each_workers_logs_again(run):
    script = "hopstep.per_worker('m'), call(m.add)"
    module = MODULE + "log.addHandler(Hiding(sys.stdout)), log.error('loaded')"
    assert run(START + script, "", {"m": module}) == "loaded\nloaded\nkey ****\n"


LATE = """
import atexit, hopstep
def later():
    while not os.path.exists(PATH): time.sleep(0.01)
    add()
def timer(): threading.Timer(0, later).start()
def exit_handler(): atexit.register(later)
def process(): multiprocessing.get_context('fork').Process(target=later).start()
def child(): return [hopstep.remote(later).remote()]
"""


@pytest.mark.parametrize("task", ["timer", "exit_handler", "process", "child"])
def test_a_record_from_after_its_tasks_end_arrives(run, task):
    script = f"""
class Terminal:
    def write(self, text): kept.texts.put(text)
    def flush(self): pass
sys.stderr = Terminal()
logging.root.addHandler(logging.StreamHandler())
logging.root.handlers.reverse()
held = hopstep.get(hopstep.remote(max_calls={int(task == "exit_handler")})(m.{task}).remote())
open(m.PATH, 'w').close()
print(sorted(kept.texts.get() for _ in 'ab'))
"""
    assert run(KEPT + script, CLEAN, {"m": MODULE + LATE}) == "['key 4111', 'key 4111\\n']\n"


def test_a_test_runners_handler_has_a_tasks_record(cluster, caplog):
    hopstep.get(hopstep.remote(lambda: logging.getLogger("app").warning("%d", 7)).remote())
    assert caplog.record_tuples == [("app", logging.WARNING, "7")]


EARLIER = """
import cloudpickle
from hopstep._process import _logging
tag, host = lambda it: vars(it).update(tag='t') or m.hide(it), os.uname().nodename
file = _logging.File(host, m.PATH, None, 0, cloudpickle.dumps(([m.hide], None)), False)
console = 0, True, '%(tag)s %(other)s %(message)s', None, '%', cloudpickle.dumps(([tag], {}))
marks = [_logging.Files(host, {('', m.PATH): [('m.hide', cloudpickle.dumps(m.hide))]})]
_logging.describe = lambda: (0, {'': (30, True, [file, console, *marks])})
hopstep.submit(m.add).result(), print(open(m.PATH).read(), end='')
"""


def test_a_job_has_the_handlers_that_an_earlier_format_describes(run):
    assert run(START + EARLIER, CLEAN, {"m": MODULE}) == "t - key ****\nkey ****\n"


WITHHELD = "is only for its client's handlers"
NO_PICKLE = "lambda it, rows=(_ for _ in ''): m.hide(it)"
# What `hopstep logs` shows of a plain job's record, and of a saved job's.
SHOWN = {
    "console": ("logging.basicConfig()", "****", "****"),
    "file": ("logging.basicConfig(filename=m.PATH)", "****", "****"),
    "both": (
        "logging.basicConfig(handlers=[logging.FileHandler(m.PATH), logging.StreamHandler()])",
        "****",
        "****",
    ),
    "stream on a file": ("logging.basicConfig(stream=open(m.PATH, 'w'))", "****", "****"),
    "script's class": ("logging.basicConfig(handlers=[Hiding()])", WITHHELD, "****"),
    "import's class": ("logging.basicConfig(handlers=[m.Hiding()])", WITHHELD, "****"),
    "no copy": ("logging.basicConfig(handlers=[m.Kept()])", WITHHELD, WITHHELD),
    "filter with no pickle": (
        f"logging.basicConfig(), logging.root.handlers[0].addFilter({NO_PICKLE})",
        WITHHELD,
        WITHHELD,
    ),
    "logger's filter": (
        f"logging.basicConfig(filename=m.PATH), m.log.addFilter({NO_PICKLE})",
        WITHHELD,
        WITHHELD,
    ),
}


@pytest.mark.parametrize("is_saved", [False, True], ids=["plain", "no client"])
@pytest.mark.parametrize("name", SHOWN)
def test_a_node_keeps_only_what_has_passed_the_clients_logging(
    make_cluster, write_script, name, is_saved
):
    set_up, *shown = SHOWN[name]
    if "class" not in name and WITHHELD not in shown:
        set_up += "\nlogging.root.handlers[0].addFilter(m.hide)"
    module = write_script(MODULE + LATE + "def task(): later(), print('the end')", "m.py")
    launch = "hopstep.get(ref := hopstep.remote(m.task).remote())\nprint(hopstep.job(ref).id)"
    launch = "print(hopstep.submit(m.task).id)" if is_saved else f"open(m.PATH, 'a')\n{launch}"
    set_up = set_up.replace("m.PATH", "m.PATH + '.log'")
    script = write_script(f"import hopstep, sys{START}{set_up}\n{launch}")
    cluster = make_cluster(1, 1, connect=False)
    job = run_script(script, cluster=cluster).stdout.split()[-1]
    module.with_suffix(".py.out").touch()

    def lines():
        found = json.loads(run_hopstep("logs", job, "--json", cluster=cluster).stdout)["lines"]
        return [it["text"] for it in found]

    eventually(lambda: "the end" in lines(), what="the job's end")
    [record, _] = lines()
    assert record.endswith(shown[is_saved])
    assert "key 4111" not in (cluster.dir / "n0" / "node.log").read_text()


UNHEARD = """
import contextvars, hopstep, logging, logging.handlers, os, queue, threading, time
PATH, CARD, OWN = __file__ + ".log", contextvars.ContextVar("card"), threading.local()
def hide(record, card):
    record.msg = record.msg.replace(card, "****")
    return True
class Hiding(logging.Handler):
    def __init__(self, words):
        super().__init__()
        self.words, self.file, self.count = words, open(PATH, "w"), threading.Semaphore()
    def emit(self, record):
        with self.count: hide(record, *self.words), print(record.msg, file=self.file, flush=True)
def log(card, path=__file__):
    while not os.path.exists(path + ".go"): time.sleep(0.01)
    logging.error("key " + card), os.mkdir(path + card)
def parent(card): hopstep.get(hopstep.remote(log).options(node="n1").remote(card))
{}
for card in "41", "55":
    CARD.set(card), vars(OWN).update(card=card), {}
    hopstep.submit(hopstep.remote({}).options(node="n0"), card)
"""
FILTERS = "logging.basicConfig(filename=PATH, format='%(msg)s')\n"
FILTERS += "logging.root.addFilter(lambda it: hide(it, {}))"
HIDING = "logging.root.addHandler(handler := Hiding([]))", "handler.words.__init__([card])"
OF_QUEUE = """
listener = logging.handlers.QueueListener(queue.Queue(), logging.FileHandler(PATH))
logging.root.addHandler(logging.handlers.QueueHandler(listener.queue)), listener.start()
logging.root.addFilter(lambda it: hide(it, it.msg[4:]))"""
BEHIND_QUEUE = """
(last := logging.{}).addFilter(lambda it: hide(it, CARD.get()))
(listener := logging.handlers.QueueListener(queue.SimpleQueue(), last)).start()
logging.root.addHandler(logging.handlers.QueueHandler(listener.queue))"""
WAYS = {
    "context variable": (FILTERS.format("CARD.get()"), "0", "log"),
    "thread-local": (FILTERS.format("OWN.card"), "0", "log"),
    "own class": (*HIDING, "log"),
    "own class, in a child": (*HIDING, "parent"),
    "queue": (OF_QUEUE, "0", "log"),
    "queue, a filter behind it": (
        BEHIND_QUEUE.format("FileHandler(PATH, 'w', delay=True)"),
        "0",
        "log",
    ),
    "queue, a full log behind it": (
        BEHIND_QUEUE.format("handlers.RotatingFileHandler(PATH, maxBytes=1, backupCount=1)"),
        "0",
        "log",
    ),
    "no pickle": (HIDING[0] + "; handler.rest = (it for it in ())", HIDING[1], "log"),
}
NO_COPY = known("only the client has such a handler")


@pytest.mark.parametrize(
    "name", [pytest.param(it, marks=[NO_COPY] * (it == "no pickle")) for it in WAYS]
)
def test_jobs_with_no_client_hide_what_their_own_launches_would(shared_cluster, write_script, name):
    script = write_script(UNHEARD.format(*WAYS[name]))
    run_script(script, cluster=shared_cluster)
    script.with_suffix(".py.go").touch()
    for card in "41", "55":
        eventually(script.with_suffix(f".py{card}").exists, what="the job's end")
    expect(script.with_suffix(".py.log").read_text(), "key ****\n" * 2)


SUBMITS_BESIDE_A_LISTENER = """
import logging.handlers, pathlib, queue
import hopstep

PATH = pathlib.Path(__file__).with_name("kept.log")
PATH.write_text("")

class Bare:
    def handle(self, record): pass

@hopstep.remote
def seven():
    return 7

last = {}
(listener := logging.handlers.QueueListener(queue.SimpleQueue(), last)).start()
logging.root.addHandler(logging.handlers.QueueHandler(listener.queue))
PATH.write_text("earlier")
getattr(last, "close", int)()
print(hopstep.submit(seven).result(), PATH.read_text())
"""


@pytest.mark.parametrize("last", ["logging.FileHandler(PATH, 'w')", "Bare()"])
def test_a_submit_leaves_a_listeners_handlers_as_they_were(shared_cluster, write_script, last):
    script = write_script(SUBMITS_BESIDE_A_LISTENER.format(last))
    assert run_script(script, cluster=shared_cluster).stdout.split() == ["7", "earlier"]
