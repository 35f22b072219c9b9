"""A client's first launches, from several threads at once."""

import pytest

from support import run_script

MODULES = 12
# Parsing it warns. A launch parses it, since it assigns below an imported name.
MODULE = """
import csv
def tune():
    csv.excel.delimiter = "\\d"
""" + "".join(f"def f{it}(): return [{it}, ({it}, {{{it}: {it}}})]\n" for it in range(100))

SCRIPT = """
import gc, threading, time, warnings
from concurrent.futures import ThreadPoolExecutor
import hopstep

with warnings.catch_warnings(action="ignore"):
    import {modules}

hopstep.init()
warnings.simplefilter("error")
filters, together = warnings.filters[:], threading.Barrier(6)

def is_strict():
    try:
        warnings.warn("stale price")
    except UserWarning:
        return True
    return False

def launch(depth):
    # Python's count of a tree's depth starts from the thread's.
    if depth:
        return launch(depth - 1)
    together.wait()
    return hopstep.remote(is_strict).remote()

{set_up}
with ThreadPoolExecutor(6) as pool:
    refs = list(pool.map(launch, range(6)))
gc.callbacks.clear()
print(warnings.filters == filters, is_strict(), hopstep.get(refs) == [True] * 6)
"""


@pytest.mark.parametrize(
    "set_up",
    [
        # As a finalizer does that closes a file.
        pytest.param("gc.callbacks.append(lambda *_: time.sleep(0.001))", id="collections wait"),
        pytest.param("gc.disable(); import sys; sys.setswitchinterval(1e-5)", id="none run"),
    ],
)
def test_first_launches_from_threads_succeed_and_keep_the_warning_filters(
    shared_cluster, write_script, set_up
):
    names = [f"tariff{it}" for it in range(MODULES)]
    for name in names:
        write_script(f"NAME = {name!r}\n{MODULE}", f"{name}.py")
    script = write_script(SCRIPT.format(modules=", ".join(names), set_up=set_up))
    assert run_script(script, cluster=shared_cluster).stdout == "True True True\n"
