"""Open bugs: what a worker repeats, keeps or runs at its end differs from plain calls."""

import re
from pathlib import Path

import pytest
from open_bugs import expect, known

from support import PATIENCE, eventually, run_script

HEAD = """
import os, sys, hopstep
os.chdir(os.path.dirname(__file__))

def run(function, *args):
    if "plain" in sys.argv:
        return function(*args)
    task = hopstep.remote(lambda *it: (os.getpid(), function(*it))).options(node="n0")
    pid, value = hopstep.get(task.remote(*args))
    os.makedirs(f"workers/{pid}", exist_ok=True)
    return value

def each(function, items):
    return [run(function, it) for it in items]
"""
TEXTS = Path(__file__).with_name("known_repeats.txt").read_text().split("\n=== ")[1:]
PROGRAMS = dict(it.split("\n", 1) for it in TEXTS)


REASONS = {
    "pragma dropped (or raises)": "what SQLite keeps inside a connection stays at home",
    "traced method fails tasks": "a patch with no pickle raises, though it changes no answer",
}


@pytest.mark.parametrize("name", [pytest.param(it, marks=known(REASONS[it])) for it in PROGRAMS])
def test_tasks_leave_what_plain_calls_leave(shared_cluster, tmp_path, name):
    def printed(mode):
        (folder := tmp_path / mode).mkdir()
        text = f"--- main\n{HEAD}{PROGRAMS[name]}".replace("$here", str(folder))
        _, *parts = re.split(r"(?m)^--- (\w+)\n", text)
        for module, source in zip(parts[::2], parts[1::2], strict=True):
            (folder / f"{module}.py").write_text(source)
        if "before" in parts:
            run_script(write_in(folder, "before"), cluster=shared_cluster)
        done = run_script(folder / "main.py", mode, cluster=shared_cluster, check=mode == "plain")
        if done.returncode:
            assert "StateError" in done.stderr, done.stderr
            return "StateError"
        if "after" not in parts:
            return done.stdout
        workers = [Path("/proc", it.name) for it in folder.glob("workers/*")]
        eventually(lambda: not any(map(Path.exists, workers)), PATIENCE, "the workers' end")
        return run_script(write_in(folder, "after"), cluster=shared_cluster).stdout

    expect(printed("tasks"), printed("plain"), *["StateError"] * ("or raises" in name))


def write_in(folder, name):
    path = folder / f"{name}.py"
    path.write_text(f"import os\nos.chdir({str(folder)!r})\n{path.read_text()}")
    return path
