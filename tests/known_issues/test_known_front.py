"""An open bug: a script differs under a debugger."""

import pytest
from open_bugs import expect, known

from support import run_hopstep

pytestmark = pytest.mark.debugger


def debugged(script, cluster=None):
    """The script's lines that begin with `=`."""
    done = run_hopstep("debug", script, cluster=cluster, input="c\nc\n", check=False)
    assert "The script exited" in done.stdout
    return [line[2:] for line in done.stdout.splitlines() if line.startswith("= ")]


@known("a session stays on the cluster that it began on")
def test_a_debugged_script_can_choose_another_cluster(shared_cluster, write_script):
    script = write_script("import hopstep\nhopstep.init('local')\nprint('=', *hopstep.nodes())\n")
    expect(debugged(script, shared_cluster), ["n0"])
