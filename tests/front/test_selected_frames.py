"""A command means the frame, and the row, that the engineer has selected."""

import contextlib

import pytest
from front_support import Editor, assert_in_order, debug

from support import eventually

SCRIPT = """
import hopstep

@hopstep.remote
def leg(km):
    return km

@hopstep.remote
def invoice(amount):
    return amount

def toll(km):
    ref = hopstep.put(km + 1000)
    fee = hopstep.get(invoice.remote(ref))
    return fee

@hopstep.remote
def route(km):
    ref = hopstep.put(km)
    total = toll(km) + hopstep.get(leg.remote(0))
    return hopstep.get(invoice.remote(ref)) + total

print("total", hopstep.get(route.remote(5)))
"""


@pytest.mark.parametrize(
    ("typed", "shown"),
    [
        ("next\np total", [r"^In route", r"^1005$"]),
        ("until\np total", [r"^In route", r"^1005$"]),
        ("finish", [r"^Followed the result to <module>"]),
        ("follow ref\np amount", [r"^Followed the result to invoice", r"^5$"]),
        ("into leg", [r"^Stepped into leg"]),
    ],
    ids=["next", "until", "finish", "follow", "into"],
)
def test_a_step_starts_from_the_selected_frame(shared_cluster, write_script, typed, shown):
    commands = f"tbreak toll\ncontinue\nnext\nup\n{typed}\ncontinue\n"
    assert_in_order(debug(shared_cluster, commands, write_script(SCRIPT)), *shown, r"^total 1010$")


def test_a_name_in_a_launching_frame_is_not_taken_for_the_paused_tasks(
    shared_cluster, write_script
):
    commands = "tbreak leg\ncontinue\nup\nfollow ref\ndown\nfinish\ncontinue\n"
    assert_in_order(
        debug(shared_cluster, commands, write_script(SCRIPT)),
        r"a task that is not paused",
        r"^Followed the result to route",
        r"^total 1010$",
    )


def test_a_row_of_a_live_frame_never_expands_to_another(shared_cluster, write_script, tmp_path):
    script = write_script("""
        import os, time, hopstep
        @hopstep.remote
        def leg():
            pass  # @leg
        @hopstep.remote
        def route(gate):
            lanes = {"sea": [1], "air": [2], "rail": [3]}
            ref = leg.remote()
            while not os.path.exists(gate):
                hopstep.wait([ref], timeout=0)
                time.sleep(0.01)
            del lanes["sea"]
            hopstep.get(ref)
        hopstep.get(route.remote(os.path.abspath("gate")))
    """)
    with contextlib.closing(Editor(shared_cluster)) as editor:
        try:
            editor.launch(script, (script, "leg"), cwd=str(tmp_path))
            frames = editor.stopped("breakpoint", script, "leg")["frames"]
            route = next(frame for frame in frames if frame["name"] == "route")
            air = editor.variables(editor.locals(route)["lanes"]["variablesReference"])["'air'"]
            assert editor.variables(air["variablesReference"])["0"]["value"] == "2"
        finally:
            (tmp_path / "gate").touch()
        eventually(lambda: "sea" not in editor.locals(route)["lanes"]["value"])
        answer = editor.response("variables", variablesReference=air["variablesReference"])
        assert "'air' has moved or gone" in answer.get("message", "")
