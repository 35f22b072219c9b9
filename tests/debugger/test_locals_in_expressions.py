"""`locals()` in an expression gives what it would in the frame's function."""

import pytest

import hopstep
from support import PATIENCE, stop_in


@pytest.mark.parametrize(
    "text",
    [
        "['{km}'.format(**locals()) for km in [1]]",
        "[locals()['km'] for km in [1]]",
        "list('{kg}'.format(**locals()) for kg in [1])",
        "(lambda kg: locals())(1)",
        "[name for name in locals()]",
        "(kg := 2, locals()['kg'])",
        "eval('km + PATIENCE', globals(), locals())",
        "'{km}'.format(**locals())  # a comment",
    ],
)
def test_locals_in_an_expression_gives_what_it_would_in_the_function(s, text):
    @hopstep.remote
    def fare(km):
        return km, PATIENCE

    _, stop = stop_in(s, "fare", fare, 5)
    assert stop.eval(text) == repr(eval(f"lambda km: ({text}\n)")(5))


def test_locals_in_an_expression_has_a_name_from_the_prompt(s):
    @hopstep.remote
    def fare(km):
        return km

    _, stop = stop_in(s, "fare", fare, 5)
    stop.exec("kg = 4")
    assert stop.eval("locals()['kg'] * km") == "20"
