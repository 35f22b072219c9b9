"""The client's handlers treat tasks' records as they would those of plain calls."""

import pytest
from state_scripts import checker
from test_task_state_effects import CLEAN, HEAD

from support import run_script

check = pytest.fixture(checker)

MODULE = (
    HEAD
    + """
import queue, sys
log = logging.getLogger('app')
def add(): log.info('paid'), log.warning('key 4111')
def hide(record):
    record.msg = record.msg.replace('4111', '****')
    return True
"""
)
START = "import contextvars, logging, queue, threading, time, m\n"
SHOW = "\ncall(m.add)\nprint(open(m.PATH).read())"
HIDING = """
class Hiding(logging.StreamHandler):
    def format(self, record): return record.getMessage().replace('4111', '****')
"""


@pytest.mark.parametrize(
    "set_up",
    [
        "logging.basicConfig(handlers=[Hiding(sys.stdout)])",
        "logging.getLogger('app').addHandler(Hiding(sys.stdout))",
    ],
)
def test_an_imports_handler_of_its_own_class_gets_each_record_once(check, set_up):
    script = f"{START}sys.stderr = sys.stdout\ncall(m.add)"
    check(script, "", {"m": MODULE + HIDING + set_up}, None)


NEEDS_THE_TASK = """
import contextvars
NAMES, ORDER = {}, contextvars.ContextVar('order', default='none')
def tag(record):
    record.order = ORDER.get()
    return True
class Key:
    def __str__(self): return NAMES[1]
class Scratch:
    def __init__(self): self.pid = os.getpid()
    def __str__(self): return 'scratch'
    def __del__(self): self.pid == os.getpid() or print('a copy is finalised')
def text(): NAMES.setdefault(1, 'ada'), log.info('%s', Key())
def large(): log.info('%.3s', 'x' * 80_000_000)
def finaliser(): log.info('%s', Scratch())
def context(): ORDER.set('7'), add()
def secret(): logging.root.handlers[0].addFilter(hide), add()
def stream(): add(), logging.root.handlers[0].stream.flush()
"""


@pytest.mark.parametrize("task", ["text", "large", "finaliser", "context", "secret", "stream"])
def test_a_record_for_a_subclass_is_filtered_and_formatted_in_its_task(check, task):
    script = f"""{START}
class Console(logging.StreamHandler): pass
logging.basicConfig(level='INFO', handlers=[Console(sys.stdout)], format='%(order)s %(message)s')
logging.root.handlers[0].addFilter(m.tag), call(m.{task})
"""
    check(script, "", {"m": MODULE + NEEDS_THE_TASK}, None)


def test_a_saved_jobs_warning_reaches_a_handler_that_only_the_client_has(
    shared_cluster, write_script
):
    script = write_script("""
        import hopstep, logging.handlers
        logging.root.addHandler(kept := logging.handlers.BufferingHandler(9))
        hopstep.submit(lambda: logging.getLogger("a").error("b")).result()
        print([it.msg for it in kept.buffer])
    """)
    done = run_script(script, cluster=shared_cluster)
    assert (done.stdout, done.stderr) == ("['b']\n", "")


CONSOLE = "log.addHandler(console := logging.StreamHandler(sys.stdout)), log.setLevel('INFO')\n"


@pytest.mark.parametrize(
    "change", ["setLevel('INFO')", "setFormatter(logging.Formatter('%(name)s'))"]
)
def test_an_imports_console_has_the_scripts_changes(check, change):
    module = MODULE + CONSOLE + "console.setLevel('WARNING')"
    check(f"{START}m.console.{change}\ncall(m.add)", "", {"m": module}, None)


@pytest.mark.parametrize("maker", ["script", "import"])
def test_a_file_has_what_an_earlier_handlers_filter_left(check, maker):
    script, module = (CONSOLE + "console.addFilter(hide)", "")[:: 1 if maker == "script" else -1]
    script = f"{START}from m import hide, log\n{script}\n"
    script += "log.addHandler(logging.FileHandler(m.PATH))"
    check(script + SHOW, CLEAN, {"m": MODULE + module}, None)


def test_a_record_that_a_task_writes_to_its_own_file_is_printed_too(check):
    module = """
def add():
    with open(PATH, 'a') as file:
        logging.root.addHandler(it := logging.StreamHandler(file))
        log.error('a'), logging.root.removeHandler(it)
"""
    script = START + "logging.basicConfig(stream=sys.stdout)"
    check(script + SHOW, CLEAN, {"m": MODULE + module}, None)


@pytest.mark.parametrize("maker", ["script", "import"])
def test_a_factory_with_a_lock_hides_a_secret(check, maker):
    set_up = "logging.basicConfig(filename=PATH, format='%(tag)s %(message)s')"
    script, module = (set_up, "")[:: 1 if maker == "script" else -1]
    script = f"""{START}from m import PATH\n{script}
LOCK = threading.Lock()
def make(*args):
    m.hide(record := logging.LogRecord(*args))
    record.tag = bool(LOCK)
    return record
logging.setLogRecordFactory(make)
"""
    check(script + SHOW, CLEAN, {"m": MODULE + module}, None)


@pytest.mark.parametrize("holder", ["contextvars.ContextVar('id', default=1)", "threading.local()"])
def test_a_factory_with_a_context_variable_hides_a_secret(check, holder):
    script = f"""{START}REQUEST = {holder}
def make(*args):
    m.hide(record := logging.LogRecord(*args))
    record.tag = getattr(REQUEST, 'get', int)()
    return record
logging.setLogRecordFactory(make), logging.basicConfig(filename=m.PATH, format='%(tag)s %(msg)s')
"""
    check(script + SHOW, CLEAN, {"m": MODULE}, None)


def test_a_filter_passes_a_record_by_its_factorys_context_variable(check):
    script = f"""{START}REQUEST = contextvars.ContextVar('request', default=None)
def make(*args):
    (record := logging.LogRecord(*args)).request = REQUEST.get()
    return record
logging.setLogRecordFactory(make), logging.basicConfig(stream=sys.stdout, format='%(msg)s')
logging.root.handlers[0].addFilter(lambda it: getattr(it, 'request', 1) is not None)
REQUEST.set(7), call(m.add)
"""
    check(script, "", {"m": MODULE}, None)


@pytest.mark.parametrize("give", ["secrets.append", "keep"])
def test_a_filter_hides_a_secret_that_it_is_given_after_a_launch(check, give):
    script = f"""
class Hide:
    def __init__(self): self.secrets = []
    def keep(self, secret): self.secrets.append(secret)
    def filter(self, record): return not any(it in record.msg for it in self.secrets)
logging.basicConfig(filename=m.PATH), logging.root.handlers[0].addFilter(hide := Hide())
call(m.add), hide.{give}('4111')
"""
    check(START + script + SHOW, CLEAN, {"m": MODULE}, None)


@pytest.mark.parametrize("clock", ["time.gmtime", "lambda *args: time.gmtime(args[-1])"])
@pytest.mark.parametrize("holder", ["logging.root.handlers[0].formatter", "logging.Formatter"])
def test_a_formatter_keeps_its_clock(check, holder, clock):
    script = f"""{START}os.environ['TZ'] = 'JST-9'
time.tzset(), logging.basicConfig(stream=sys.stdout, format='%(asctime)s', datefmt='%z')
{holder}.converter = {clock}
call(m.add)
"""
    check(script, "", {"m": MODULE}, None)


ROTATES = """
import gzip, time
def compress(source, target):
    with open(source, 'rb') as old, gzip.open(target, 'wb') as new: new.write(old.read())
    time.sleep(0.01), os.remove(source)
def begin():
    log.addHandler(handler := logging.handlers.{})
    handler.rotator = compress
"""
ROWS = """
def rows(path): return (open if path == m.PATH else m.gzip.open)(path, 'rt').read().split()
"""
NO_LOGS = CLEAN.replace(".out", ".out*")


@pytest.mark.parametrize(
    "handler",
    ["RotatingFileHandler(PATH, 'a', 100, 1)", "TimedRotatingFileHandler(PATH, 'D')"],
    ids=["full", "old"],
)
def test_a_worker_follows_a_log_that_the_client_has_rolled_over(check, handler):
    script = f"""{START}{ROWS}
import tempfile
flags = tempfile.mkdtemp(dir=os.path.dirname(m.PATH))
def wait_for(name):
    while not os.path.exists(flags + name): time.sleep(0.01)
def task(): os.mkdir(flags + '/began'), wait_for('/go'), m.log.error('task')
(thread := threading.Thread(target=call, args=[task])).start()
wait_for('/began'), m.log.error('a' * 95)
m.log.handlers[0].rolloverAt = int(time.time())
m.log.error('client'), os.mkdir(flags + '/go'), thread.join()
print([rows(it) for it in sorted(glob.glob(m.PATH + '*'))])
"""
    check(script, NO_LOGS, {"m": MODULE + ROTATES.format(handler) + "begin()"}, None)


@pytest.mark.parametrize("maker", ["script", "import"])
def test_no_record_is_lost_while_a_log_is_compressed(check, maker):
    script = f"""{START}{ROWS}m.log.handlers or m.begin()
def task(name):
    for it in range(100): m.log.error(f'{{name}}{{it}}'), time.sleep(0.001)
threads = [threading.Thread(target=call, args=[task, it]) for it in 'ab']
for it in threads: it.start()
while any(it.is_alive() for it in threads): m.log.error('client'), time.sleep(0.005)
print(sorted(row for it in glob.glob(m.PATH + '*') for row in rows(it) if row != 'client'))
"""
    module = ROTATES.format("RotatingFileHandler(PATH, 'a', 200, 500)")
    check(script, NO_LOGS, {"m": MODULE + module + "begin()" * (maker == "import")}, None)


@pytest.mark.parametrize("lock", ["flock", "lockf"])
def test_a_rollover_may_lock_its_log(check, lock):
    module = f"""
import fcntl
def move(source, target):
    with open(source, 'a') as file:
        fcntl.{lock}(file, fcntl.LOCK_EX | fcntl.LOCK_NB), os.rename(source, target)
log.addHandler(handler := logging.handlers.RotatingFileHandler(PATH, 'a', 12, 9))
handler.rotator = move
"""
    script = START + "m.add(), call(m.add), m.add()\n"
    script += "print([open(it).read() for it in glob.glob(m.PATH + '*')])"
    check(script, NO_LOGS, {"m": MODULE + module}, None)
