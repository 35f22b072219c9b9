"""An editor's breakpoints and targets mean what the engineer pointed at."""

import contextlib

import pytest
from front_support import Editor, gated_job

from support import line_of


@pytest.fixture
def editor(shared_cluster):
    with contextlib.closing(Editor(shared_cluster)) as editor:
        yield editor


def test_a_breakpoint_in_a_project_behind_a_symlink(editor, write_script, tmp_path):
    write_script("def rate(km):\n    return km * 2  # @rate\n", "volume/rates.py")
    write_script(
        "import hopstep, rates\nhopstep.get(hopstep.remote(rates.rate).remote(1))\n",
        "volume/quote.py",
    )
    project = tmp_path / "project"
    project.symlink_to(tmp_path / "volume")
    editor.launch(project / "quote.py", (project / "rates.py", "rate"))
    editor.stopped("breakpoint", project / "rates.py", "rate")


def test_step_into_target_enters_the_function_that_it_names(editor, write_script):
    script = write_script("""
        import hopstep
        @hopstep.remote
        def toll(bridge):
            return 5
        @hopstep.remote
        def leg(km):
            return km * 2  # @leg
        parts = [toll.remote(it) for it in "abc"] + [leg.remote(100), leg.remote(200)]  # @launch
        hopstep.get(parts)
    """)
    editor.launch(script, (script, "launch"))
    stop = editor.stopped("breakpoint", script, "launch")
    for label in "leg (remote)", "leg(200)":
        targets = editor.ask("stepInTargets", frameId=stop["frameId"])["targets"]
        chosen = next(target["id"] for target in targets if label in target["label"])
        editor.ask("stepIn", threadId=stop["threadId"], targetId=chosen)
        stop = editor.stopped("step", script)
    assert (stop["frames"][0]["name"], editor.evaluate(stop, "km")) == ("leg", "200")


@pytest.mark.parametrize("function", ["price", "alias", "table[0]", "Wrapper"])
def test_step_into_target_passes_a_launch_in_a_helper(editor, write_script, function):
    script = write_script(f"""
        import hopstep
        @hopstep.remote
        def price(rate):
            return rate * 10  # @price
        def rate():
            return hopstep.get(hopstep.remote(lambda: 2).remote())
        class Wrapper:
            def remote(rate):
                return price.remote(rate)
        alias, table = price, [price]
        hopstep.get([{function}.remote(rate()) for _ in table])  # @launch
    """)
    editor.launch(script, (script, "launch"))
    stop = editor.stopped("breakpoint", script, "launch")
    targets = editor.ask("stepInTargets", frameId=stop["frameId"])["targets"]
    [chosen] = [target["id"] for target in targets if target["label"].endswith("(remote)")]
    editor.ask("stepIn", threadId=stop["threadId"], targetId=chosen)
    editor.stopped("step", script, "price")


def test_an_attach_does_not_stop_in_a_namesake_of_the_breakpoints_file(
    editor, shared_cluster, write_script, tmp_path
):
    for folder in "deployed", "checkout":
        write_script("", f"{folder}/sea/__init__.py")
        write_script("def rate():\n    return 3  # @rate\n", f"{folder}/sea/rates.py")
        road = write_script("def rate():\n    return 2  # @rate\n", f"{folder}/rates.py")
    program = write_script(
        """
        import os, time, hopstep, rates, sea.rates
        @hopstep.remote
        def gated(gate):
            while not os.path.exists(gate):
                by_sea = sea.rates.rate()
                if os.path.exists(gate + "-road"):
                    by_road = rates.rate()
                time.sleep(0.01)
            return "opened"
        print("result", hopstep.get(gated.remote(os.path.abspath("open"))))
        """,
        "deployed/nightly.py",
    )
    with gated_job(shared_cluster, tmp_path, program) as job:
        editor.start("attach", job=job, cwd=str(road.parent))
        editor.break_at(road, {"line": line_of(road, "rate")})
        editor.ask("configurationDone")
        (tmp_path / "open-road").touch()
        for _ in range(2):
            stop = editor.stopped("breakpoint", road, "rate")
            assert editor.evaluate(stop, "__name__") == "'rates'"
            editor.ask("continue", threadId=stop["threadId"])
        editor.ask("disconnect")


def test_a_hover_is_never_a_command(editor, write_script):
    script = write_script("km = 1\nkm = 2\n")
    editor.launch(script, stopOnEntry=True)
    frame = editor.stopped("entry", script)["frameId"]
    for context in "hover", "watch", "clipboard", "variables":
        asked = editor.response("evaluate", expression=":until", frameId=frame, context=context)
        assert not asked["success"]


@pytest.mark.parametrize(
    ("more", "stops_at"),
    [
        ({}, "first"),
        ({"condition": "__name__ == '__main__'"}, "first"),
        ({"condition": "__name__ == 'rates'"}, "second"),
        ({"hitCondition": "2"}, "second"),
    ],
    ids=["plain", "true", "false", "not due"],
)
def test_a_breakpoint_on_the_first_line_is_as_any_other(editor, write_script, more, stops_at):
    script = write_script("km = 1  # @first\nkm = 2  # @second\n")
    editor.start("launch", program=str(script))
    editor.break_at(script, {"line": 1, **more}, {"line": 2})
    editor.ask("configurationDone")
    editor.stopped("breakpoint", script, stops_at)


def test_the_result_of_statements_expands_to_what_it_showed(editor, write_script):
    script = write_script("legs = [1]\nkm = 2  # @second\n")
    editor.launch(script, (script, "second"))
    frame = editor.stopped("breakpoint", script, "second")["frameId"]

    def expanded(code):
        result = editor.ask("evaluate", expression=code, frameId=frame, context="repl")
        rows = editor.ask("variables", variablesReference=result["variablesReference"])["variables"]
        return result["result"], [row["value"] for row in rows]

    assert expanded("mine = [[7], [8]]; mine.append(legs); mine") == (
        "[[7], [8], [1]]",
        ["[7]", "[8]", "[1]"],
    )
    assert expanded("mine.pop(0)") == ("[7]", ["7"])
    assert expanded("legs.append(2); legs") == ("[1, 2]", ["1", "2"])


def test_step_into_enters_this_lines_child_beside_a_ref_of_its_name(editor, write_script):
    tasks = """
        import hopstep
        fee = hopstep.remote(lambda km: km)
        @hopstep.remote
        def leg(km):
            return km
    """
    tasks = write_script(tasks, "tasks.py")
    script = write_script("""
        import hopstep, tasks
        for km in 10, 20:
            leg, fee = tasks.leg.remote(km), tasks.fee.remote(km)  # @both
        hopstep.get(leg)
    """)
    editor.launch(script, (script, "both", {"condition": "km == 20"}))
    editor.ask("stepIn", threadId=editor.stopped("breakpoint", script, "both")["threadId"])
    assert editor.evaluate(editor.stopped("step", tasks), "km") == "20"


@pytest.mark.parametrize(
    ("label", "file"),
    [("price", "air"), ("sea_price", "sea"), ("rail.price", "rail"), ("toll", "road")],
)
def test_step_into_target_enters_a_function_under_any_name(editor, write_script, label, file):
    for module, name in ("air", "price"), ("sea", "price"), ("rail", "price"), ("road", "toll"):
        write_script(
            f"import hopstep\n@hopstep.remote\ndef {name}():\n    return 1\n", f"{module}.py"
        )
    script = write_script("""
        import hopstep, rail, road
        from air import price
        from sea import price as sea_price
        def way():
            return road
        r = sea_price.remote(), rail.price.remote(), price.remote(), way().toll.remote()  # @launch
        hopstep.get(list(r))
    """)
    editor.launch(script, (script, "launch"))
    stop = editor.stopped("breakpoint", script, "launch")
    targets = editor.ask("stepInTargets", frameId=stop["frameId"])["targets"]
    [chosen] = [it["id"] for it in targets if it["label"] == f"{label} (remote)"]
    editor.ask("stepIn", threadId=stop["threadId"], targetId=chosen)
    frames = editor.ask("stackTrace", threadId=editor.event("stopped")["threadId"])
    assert frames["stackFrames"][0]["source"]["name"] == f"{file}.py"


def km_in_target(editor, script, label):
    """Steps into the target with that label, and gives `km` where the editor then stands."""
    editor.launch(script, (script, "launch"))
    stop = editor.stopped("breakpoint", script, "launch")
    targets = editor.ask("stepInTargets", frameId=stop["frameId"])["targets"]
    [chosen] = [it["id"] for it in targets if it["label"] == f"{label} (remote)"]
    editor.ask("stepIn", threadId=stop["threadId"], targetId=chosen)
    frames = editor.ask("stackTrace", threadId=editor.event("stopped")["threadId"])
    return editor.evaluate({"frameId": frames["stackFrames"][0]["id"]}, "km")


def test_step_into_target_enters_a_function_from_a_factory(editor, write_script):
    script = """
        import hopstep
        def make(name):
            def price(km):
                return km
            price.__name__ = price.__qualname__ = name
            return hopstep.remote(price)
        air, sea, km = make("air"), make("sea"), 0
        refs = [air.remote(1), sea.remote(2)]  # @launch
        hopstep.get(refs)
    """
    assert km_in_target(editor, write_script(script), "sea") == "2"


def test_step_into_target_enters_a_comprehensions_function(editor, write_script):
    script = """
        import hopstep
        @hopstep.remote
        def air(km):
            return km
        @hopstep.remote
        def sea(km):
            return km
        way, km = air, 0
        refs = [air.remote(1)] + [way.remote(2) for way in [sea]]  # @launch
        hopstep.get(refs)
    """
    km = km_in_target(editor, write_script(script), "way")
    assert km == "2"


WRAPPED = "def wrap(f):\n    def wrapper(km): return f(km)\n    return hopstep.remote(wrapper)\n"
TWINS = {
    "lambdas": "air = hopstep.remote(lambda km: km)\nsea = hopstep.remote(lambda km: km)",
    "no wraps": WRAPPED + "air, sea = wrap(abs), wrap(int)",
    "named": "air = hopstep.remote(price).options(name='air')\nsea = air.options(name='sea')",
    "options": "air = hopstep.remote(price)\nsea = air.options(max_retries=1)",
}


@pytest.mark.parametrize("kind", TWINS)
def test_step_into_target_tells_functions_of_one_name_apart(editor, write_script, kind):
    script = f"import hopstep\ndef price(km):\n    return km\nkm = 0\n{TWINS[kind]}\n"
    script += "refs = [air.remote(1), sea.remote(2)]  # @launch\nhopstep.get(refs)\n"
    km = km_in_target(editor, write_script(script), "sea")
    assert km == "2"


@pytest.mark.parametrize(
    "launch", ["(lambda way=way: way.remote(2))()", "way.remote(sum(way for way in [1, 1]))"]
)
def test_step_into_target_enters_an_alias_that_an_inner_scope_reuses(editor, write_script, launch):
    script = f"""
        import hopstep
        @hopstep.remote
        def air(km):
            return km
        @hopstep.remote
        def sea(km):
            return km
        km, way = 0, sea
        refs = [air.remote(1), {launch}]  # @launch
        hopstep.get(refs)
    """
    km = km_in_target(editor, write_script(script), "way")
    assert km == "2"
