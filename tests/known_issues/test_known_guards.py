"""Open bugs: a task's log records or shipped data are not the plain call's."""

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = """
import atexit, json, logging.handlers, os, pathlib, sqlite3, sys
PATH = __file__ + '.out'
"""
CALL = """
import contextvars, json, logging, os, sqlite3, sys, threading, time, hopstep, m
def wait_for(path):
    while not os.path.exists(path): time.sleep(0.01)
def call(function, meanwhile=int):
    # Its worker ends after `meanwhile`.
    def task():
        value = function()
        threading.Thread(target=wait_for, args=[m.PATH + '.go']).start()
        return os.getpid(), value
    try: pid, value = hopstep.get(hopstep.remote(max_calls=1)(task).remote())
    except hopstep.exceptions.StateError: return 'StateError'
    meanwhile(), os.makedirs(m.PATH + '.go', exist_ok=True)
    while os.path.exists(f'/proc/{pid}'): time.sleep(0.01)
    return value
"""


@pytest.fixture
def run(shared_cluster, write_script):
    def run(module, script):
        write_script(HEAD + module, "m.py")
        printed = run_script(write_script(CALL + script), cluster=shared_cluster).stdout
        return "".join(printed.splitlines()[-1:])

    return run


@known("a record that is sent to the client has its frames as text, after the exception")
def test_the_clients_formatter_gets_a_records_exception(run):
    module = """
def work():
    try: 1 / 0
    except ZeroDivisionError: logging.exception('failed')
"""
    script = """
REQUEST = contextvars.ContextVar('request', default='')
class Formatter(logging.Formatter):
    def format(self, record):
        return REQUEST.get() + self.formatException(record.exc_info or [None] * 3)
handler = logging.StreamHandler(sys.stdout)
handler.setFormatter(Formatter()), logging.basicConfig(level=logging.INFO, handlers=[handler])
call(m.work)
"""
    expect(run(module, script), "ZeroDivisionError: division by zero")


@known("a formatter is sent once, with its globals as they were")
def test_a_formatter_sees_a_global_that_has_changed(run):
    module = """
def work(): logging.error('failed')
"""
    script = """
hopstep.shutdown(), os.environ.pop('HOPSTEP_CLUSTER', None)
os.dup2(1, 2), hopstep.init(num_cpus=1)
STAGE = 'load '
class Formatter(logging.Formatter):
    def format(self, record): return STAGE + record.getMessage()
handler = logging.StreamHandler(sys.stdout)
handler.setFormatter(Formatter()), logging.basicConfig(level=logging.INFO, handlers=[handler])
work = hopstep.remote(m.work)
first = hopstep.get(work.remote())
STAGE = 'save '
hopstep.get(work.remote())
"""
    expect(run(module, script), "save failed")
