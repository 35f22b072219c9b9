"""No task uses the real network or clock while a testing library has replaced the client's."""

import pytest

from support import run_script

# These patch the same places as the libraries of their names.
PATCHER = """
import requests
from unittest import mock
def {}(answer): return mock.patch("{}", lambda *_, **__: answer)
"""
LIBRARIES = {
    "responses": PATCHER.format("answer", "requests.adapters.HTTPAdapter.send"),
    "freezegun": PATCHER.format("freeze_time", "time.time"),
}
MODULE = """
import datetime, requests, time
def fetch(): return requests.Session().get_adapter("http://").send(None)
def is_frozen(): return time.time() == 7
def rest(): return time.sleep(datetime.time(0).hour + time.gmtime(0).tm_sec)
"""
HEAD = """
import hopstep, freezegun, responses, m
def call(function):
    try: print(hopstep.get(hopstep.remote(function).remote()))
    except hopstep.exceptions.StateError as error: print(str(error.cause).split()[0])
"""


@pytest.fixture
def run(make_cluster, write_script, tmp_path, monkeypatch):
    for name, text in LIBRARIES.items():
        write_script(text, f"site-packages/{name}.py")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"), prepend=":")

    def run(script, more=""):
        write_script(MODULE + more, "app/m.py")
        path = write_script(HEAD + script, "app/main.py")
        return run_script(path, cluster=make_cluster(1, 1, connect=False)).stdout.split()

    return run


def test_a_task_makes_no_real_request_while_the_clients_are_answered(run):
    script = """
def own():
    with responses.answer("own"): return m.fetch()
call(m.rest)
with responses.answer("fake"): call(m.rest), call(m.fetch), call(own)
"""
    assert run(script) == ["None", "None", "responses", "own"]


def test_a_task_reads_no_real_clock_while_the_clients_is_frozen(run):
    script = """
def own():
    with freezegun.freeze_time(7): return m.is_frozen()
call(m.is_frozen)
with freezegun.freeze_time(7): call(m.is_frozen), call(m.rest), call(own)
call(m.is_frozen)
"""
    assert run(script) == ["False", "freezegun", "None", "True", "False"]


def test_a_double_that_an_import_starts_is_the_workers_own(run):
    assert run("call(m.fetch)", "import responses\nresponses.answer('fake').start()") == ["fake"]


def test_a_double_that_a_task_starts_outlasts_its_imports(run):
    script = """
def own():
    with responses.answer("own"):
        import m
        return m.fetch()
with responses.answer("fake"): call(own)
"""
    assert run(script) == ["own"]
