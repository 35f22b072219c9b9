"""The ways in which code can write module state, and in which a client can be at odds with that."""

import ast
import importlib
import inspect

import pytest
from state_scripts import checker, programs_in

from hopstep import _core

check = pytest.fixture(checker)


@pytest.mark.parametrize(("script", "modules", "outcome"), programs_in("state_rule.txt"))
def test_tasks_follow_the_rule(check, script, modules, outcome):
    check(script, "os.chdir(os.path.dirname(__file__))", modules, outcome)


@pytest.mark.parametrize("name", ["logging", "threading", "asyncio.tasks", "linecache"])
def test_bytecode_shows_the_writes_that_the_text_does(name):
    tree, written = ast.parse(inspect.getsource(module := importlib.import_module(name))), set()
    tree.body = [it for it in tree.body if isinstance(it, ast.FunctionDef | ast.ClassDef)]
    for node in ast.walk(tree):
        match node:
            case ast.Subscript(ast.Name(holder), _, ast.Store() | ast.Del()):
                written.add(holder)
            case ast.Call(ast.Attribute(ast.Name(holder), "add" | "append" | "clear" | "pop")):
                written.add(holder)
    uses = _core.Uses(compile(tree, name, "exec"))
    assert uses.globals_written >= written & uses.globals_read & vars(module).keys() > set()
