"""Open bugs: a library's objects that a script's task names."""

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = """
import os, sys
sys.dont_write_bytecode = True
os.chdir(os.path.dirname(__file__))
import hopstep
PLAIN = "plain" in sys.argv

def call(function, *args):
    return function(*args) if PLAIN else hopstep.get(hopstep.remote(function).remote(*args))
"""


OF_LIBRARIES = {
    "mpmath": "from mpmath import mp\nprint(call(lambda: int(mp.sqrt(4))))",
    "marshmallow": "import marshmallow as m\nclass S(m.Schema):\n    a = m.fields.Int()\n"
    "ONE = S()\nprint(call(lambda: len(ONE.dump({})) + 2))",
    "cachetools": "import cachetools\n@cachetools.cached(cachetools.TTLCache(9, 600))\n"
    "def two(): return 2\nprint(call(lambda: two()))",
}


@pytest.mark.parametrize("library", OF_LIBRARIES)
def test_a_scripts_task_can_use_a_librarys_object(make_cluster, write_script, request, library):
    pytest.importorskip(library)
    request.applymarker(known("its own pickle does not work in a task"))
    script = write_script(HEAD + OF_LIBRARIES[library])
    assert run_script(script, "plain").stdout == "2\n"
    done = run_script(script, cluster=make_cluster(1, 1, connect=False), check=False)
    expect(done.stdout, "2\n")
