"""An editor's targets and expressions take each name as the stopped statement would."""

import contextlib
import textwrap

import pytest
from front_support import Editor


@pytest.fixture
def editor(shared_cluster):
    with contextlib.closing(Editor(shared_cluster)) as editor:
        yield editor


TWO_FUNCTIONS = {
    "enclosed": """
        def logged(function):
            return hopstep.remote(lambda *args, **kwargs: function(*args, **kwargs))
        @logged
        def air(km):
            return km
        @logged
        def sea(km):
            return km
    """,
    "methods": """
        class Rates:
            def by_air(self, km):
                return km
            def by_sea(self, km):
                return km
        air, sea = hopstep.remote(Rates().by_air), hopstep.remote(Rates().by_sea).options(node="n0")
    """,
    "shadowed": """
        @hopstep.remote
        def air(km):
            return km
        @hopstep.remote
        def sea(km):
            return km
        ship, sea = sea, air
    """,
}


@pytest.mark.parametrize(
    ("functions", "launch"),
    [
        ("enclosed", "sea.remote(2)"),
        ("methods", "sea.remote(2)"),
        ("shadowed", "*[sea.remote(2) for sea in [ship]]"),
        ("shadowed", "(lambda sea: sea.remote(2))(ship)"),
    ],
)
def test_step_into_target_tells_two_functions_apart(editor, write_script, functions, launch):
    script = write_script(
        f"import hopstep\n{textwrap.dedent(TWO_FUNCTIONS[functions])}\nkm = 0\n"
        f"refs = [air.remote(1), {launch}]  # @launch\nhopstep.get(refs)\n"
    )
    editor.launch(script, (script, "launch"))
    stop = editor.stopped("breakpoint", script, "launch")
    targets = editor.ask("stepInTargets", frameId=stop["frameId"])["targets"]
    [chosen] = [it["id"] for it in targets if it["label"] == "sea (remote)"]
    editor.ask("stepIn", threadId=stop["threadId"], targetId=chosen)
    frames = editor.ask("stackTrace", threadId=editor.event("stopped")["threadId"])
    assert editor.evaluate({"frameId": frames["stackFrames"][0]["id"]}, "km") == "2"


def test_locals_at_a_scripts_top_level_are_its_globals(editor, write_script):
    script = write_script("""
        import hopstep
        km = globals()["not a name"] = globals()["class"] = 5
        print(km)  # @stop
    """)
    editor.launch(script, (script, "stop"))
    stop = editor.stopped("breakpoint", script, "stop")
    assert editor.evaluate(stop, "locals()['km'], locals()['__name__']") == "(5, '__main__')"
