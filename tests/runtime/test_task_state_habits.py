"""Habits of well-known libraries, each in a small one of its own."""

import textwrap

import pytest
from state_scripts import HEAD

from support import run_script

CHECKED = """
def checked(function):
    hint = type("Lane", (), {"__module__": function.__module__, "km": 4})
    space, name = {"hint": hint, "function": function}, f"object_{id(hint)}"
    text = f"def wrapper(*, {name}=hint, function=function): return function() * {name}.km"
    exec(text, function.__globals__, space)
    return space["wrapper"]
"""
GRAMMAR = """
class Nothing: pass
class Optional:
    __missed = Nothing()
    def __init__(self): self.default, self.uses = self.__missed, 0
    def parse(self):
        self.uses += 1
        return [] if self.default is self.__missed else ["stray"]
"""
SCAN = """
import importlib
def from_object(name):
    module = importlib.import_module(name)
    return {it: getattr(module, it) for it in dir(module) if it.isupper()}
every = from_object
"""
DJANGO = """
import os, types, kit
class LazySettings:
    def read(self, name):
        home = os.environ["DJANGO_SETTINGS_MODULE"]
        self._wrapped = types.SimpleNamespace(SETTINGS_MODULE=home)
        return kit.every(home)[name.upper()]
settings = LazySettings()
"""


def case(name, script, module, **libraries):
    return pytest.param(script, module, libraries, id=name)


CASES = [
    case(
        "wrapper that names a class by its address, as beartype's",
        "m.RATE = 3\nprint(call(lambda: m.f()))",
        "import kit\nRATE = 1\n@kit.checked\ndef f(): return RATE",
        kit=CHECKED,
    ),
    case(
        "marker in a class, as pyparsing's",
        "m.SIGN.parse()\nprint(call(lambda: (m.SIGN.parse(), m.SIGN.uses)))",
        "import kit\nSIGN = kit.Optional()",
        kit=GRAMMAR,
    ),
    case(
        "settings that are read by their module's name, as Flask's",
        "import kit\nm.DB['name'], m.RATE = 'test', 2\nprint(call(lambda: kit.from_object('m')))",
        "DB, RATE = {'name': 'live'}, 1",
        kit=SCAN,
    ),
    case(
        "settings that a variable names, as Django's",
        "os.environ['DJANGO_SETTINGS_MODULE'] = 'm'\ndef f():\n"
        "    from django.conf import settings\n    return settings.read('db')\n"
        "f()['name'] = 'test'\nprint(call(f))",
        "DB = {'name': 'live'}",
        **{"kit": SCAN, "django": "", "django/conf": DJANGO},
    ),
    case(
        "look at every name, as freezegun's",
        "import kit\nm.SEEN.append(1)\nprint(call(lambda: (m.RATE, len(kit.every('m')))))",
        "RATE, SEEN = 1, []",
        kit=SCAN,
    ),
]


@pytest.mark.parametrize(("script", "module", "libraries"), CASES)
def test_tasks_use_a_library_as_plain_calls_do(
    make_cluster, write_script, tmp_path, monkeypatch, script, module, libraries
):
    for name, text in libraries.items():
        write_script(textwrap.dedent(text), f"site-packages/{name}/__init__.py")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"))
    write_script(module, "program/m.py")
    path = write_script(f"{HEAD.format(before='')}import m\n{script}", "program/main.py")
    cluster = make_cluster(1, 1, connect=False)
    assert run_script(path, cluster=cluster).stdout == run_script(path, "plain").stdout
