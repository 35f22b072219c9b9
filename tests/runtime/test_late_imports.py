"""Imports that have not run when a task is launched, whose bytecode Python 3.15 has changed."""

import sys

import pytest

from support import run_script

SCRIPT = """
import hopstep, legs
{top}
print(hopstep.get(hopstep.remote({function}).remote(2)))
"""
lazily = pytest.mark.skipif(sys.version_info < (3, 15), reason="`lazy import` is new in 3.15")
INNER = "def price(km):\n    km = abs(km).real\n    import rates\n    return km * rates.RATE\n"
LAZY = "lazy import rates\ndef price(km): return km * rates.RATE\n"
LAZY_NAME = "lazy from rates import RATE\ndef price(km): return km * RATE\n"


@pytest.mark.parametrize(
    ("legs", "top", "function", "price"),
    [
        pytest.param(INNER, "import rates; rates.RATE = 9", "legs.price", 18, id="in a function"),
        pytest.param(LAZY, "", "legs.price", 14, id="a module's", marks=lazily),
        pytest.param(LAZY_NAME, "", "legs.price", 14, id="a module's name", marks=lazily),
        pytest.param("", LAZY, "price", 14, id="the script's", marks=lazily),
        pytest.param("", LAZY_NAME, "price", 14, id="the script's name", marks=lazily),
    ],
)
def test_a_task_finds_what_is_imported_late(
    shared_cluster, write_script, legs, top, function, price
):
    write_script("RATE = 7\n", "rates.py")
    write_script(legs, "legs.py")
    script = write_script(SCRIPT.format(top=top, function=function))
    assert run_script(script, cluster=shared_cluster).stdout == f"{price}\n"
