"""`runtime_env={"py_executable": ...}`."""

import site
import sys
import venv

import pytest

import hopstep
from support import run_script

SCRIPT = """
import importlib, sys, hopstep

@hopstep.remote
def look(depth):
    if depth:
        return hopstep.get(look.remote(depth - 1))
    return sys.prefix, importlib.import_module("only" + "_there").RATE, hopstep.current().node

hopstep.init(runtime_env={"py_executable": sys.argv[1], "env_vars": {"A": "b"}})
try:
    refs = [look.options(scheduling_strategy="SPREAD").remote(it % 2) for it in range(4)]
    [found] = {*hopstep.get(refs), hopstep.submit(look, 0).result()}
    print(*found)
except hopstep.exceptions.VersionMismatchError as error:
    print(error)
"""


def make_environment(folder, has_hopstep=True):
    venv.create(folder, symlinks=True)
    [packages] = folder.glob("lib/*/site-packages")
    (packages / "only_there.py").write_text("RATE = 7")
    if has_hopstep:
        lines = [f"import site; site.addsitedir({it!r})\n" for it in site.getsitepackages()]
        (packages / "outer.pth").write_text("".join(lines))
    return folder / "bin/python"


def test_tasks_run_in_that_python_on_the_node_that_has_it(cluster, tmp_path, write_script):
    python = make_environment(tmp_path / "env")
    only_on_n2 = f'#!/bin/sh\nenv | grep -qF {cluster.data_dir("n2")}/ && exec {python} "$@"\n'
    (wrapper := write_script(only_on_n2, "python")).chmod(0o755)
    done = run_script(write_script(SCRIPT), wrapper, cluster=cluster)
    assert done.stdout == f"{tmp_path / 'env'} 7 n2\n"
    assert hopstep.get(hopstep.remote(node="n2")(lambda: sys.prefix).remote()) == sys.prefix


def test_an_unfit_python_is_named_and_works_once_it_is_mended(make_cluster, tmp_path, write_script):
    cluster, python = make_cluster(1, 1, connect=False), tmp_path / "env/bin/python"
    script = write_script(SCRIPT.replace("range(4)", "range(1)"))

    def run():
        return run_script(script, python, cluster=cluster).stdout

    assert f"node n0 cannot use the py_executable {python}: No such file" in run()
    make_environment(tmp_path / "env", has_hopstep=False)
    assert f"it must be a Python with hopstep {hopstep.__version__} (ModuleNotFound" in run()
    make_environment(tmp_path / "env")
    assert run().endswith(" 7 n0\n")


def test_it_must_be_a_path():
    with pytest.raises(TypeError, match="must be a path"):
        hopstep.init(runtime_env={"py_executable": 3})
