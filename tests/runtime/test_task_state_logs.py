"""A log file has the records that plain calls would put there, and no others."""

import pytest
from state_scripts import checker
from test_task_state_effects import CLEAN, HEAD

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
    "handlers if there are none": "log.propagate = False\nif not log.handlers:\n"
    "    log.addHandler(logging.FileHandler(PATH))\n"
    "    log.addHandler(logging.StreamHandler(open(PATH, 'a')))\ndef add(): log.error('a')",
}


@pytest.mark.parametrize("name", UNDISTURBED)
def test_the_clients_logging_leaves_a_modules_own_alone(check, name):
    check("import m\nm.add()" + SHOW, CLEAN, {"m": HEAD + KEPT + UNDISTURBED[name]}, None)
