"""Daily habits: Python of several lines, names of your own, `until`, `finish` and `save`."""

import pickle

from front_support import Editor, assert_in_order, debug

SCRIPT = """
import hopstep, pandas

def surcharge(km):
    return km * 2

@hopstep.remote
def total(legs):
    price = 0
    for km in legs.km:
        price += surcharge(km)  # @adds
    return price

print("total", hopstep.get(total.remote(pandas.DataFrame({"lane": ["HAM", "OSL"], "km": [3, 4]}))))
"""

COMMANDS = """
tbreak surcharge
continue
finish
retval
locals
import statistics
long = legs[
    legs.km > statistics.mean(legs.km)]
for lane in long.lane:
    print("lane", lane)

price = 5
p (1 +
until
p price
save {file} long.lane.tolist()
finish
continue
"""


def test_a_day_at_the_prompt(shared_cluster, write_script, tmp_path):
    file = tmp_path / "lanes.pickle"
    assert_in_order(
        debug(shared_cluster, COMMANDS.format(file=file), write_script(SCRIPT)),
        r"^Returned: 6\n.*retval\n6$",
        r"^legs = \n +lane  km\n    0  HAM   3$",
        r"^lane OSL\n\(hopstep\) price = 5",
        r"price is the task's own",
        r"SyntaxError",
        r"-> +return price\n.*p price\n14$",
        r"Saved \d+ bytes",
        r"Followed the result to <module>",
        r"^total 14$",
    )
    assert pickle.loads(file.read_bytes()) == ["OSL"]


FAILS_LATER = """
import contextlib, hopstep

@hopstep.remote
def rate(km):
    return 100 // km

with contextlib.suppress(ZeroDivisionError):
    hopstep.get([rate.remote(km) for km in (5, 0, 2)])
"""


def test_catch_waits_for_a_task_that_raises(shared_cluster, write_script):
    production = str(write_script(FAILS_LATER))
    command = f"import subprocess, sys\nsubprocess.run([sys.executable, {production!r}])"
    assert_in_order(
        debug(
            shared_cluster,
            "catch rate raises\ncontinue\np km\ncontinue\n",
            write_script(command, "starts_production.py"),
        ),
        r"Catch 1 for rate when it raises",
        r"Exception in rate at .*script.py:5",
        r"^0$",
        r"exited with code 0",
    )


def test_an_editors_console_keeps_names_and_shows_printing(shared_cluster, write_script):
    script, editor = write_script(SCRIPT), Editor(shared_cluster)
    try:
        editor.launch(script, (script, "adds"))
        stop = editor.stopped("breakpoint", script, "adds")

        def console(code):
            return editor.ask("evaluate", expression=code, frameId=stop["frameId"], context="repl")

        assert console("short = legs[legs.km < 4]\nprint(len(short))")["result"] == "1"
        assert list(editor.variables(console("short")["variablesReference"])) == ["lane", "km"]
        editor.break_at(script)
        console(":until")
        assert editor.evaluate(editor.stopped("step", script), "price") == "14"
    finally:
        editor.close()


def test_launches_that_begin_alike_are_shown_where_they_differ(shared_cluster, write_script):
    script = write_script("""
        import hopstep
        price = hopstep.remote(lambda tables, lane: lane)
        tables = {"rates": hopstep.put(1), "model": hopstep.put(2)}
        hopstep.get([price.remote(tables, lane.upper()) for lane in ("oslo", "riga")])
    """)
    transcript = debug(shared_cluster, "break 4\ncontinue\ninto\ncontinue\n", script)
    assert_in_order(transcript, r"^0 .*'OSLO'\)$", r"^1 .*'RIGA'\)$")


def test_set_trace_stops_as_breakpoint_does(shared_cluster, write_script):
    script = write_script("""
        import hopstep, pdb
        @hopstep.remote
        def price(km):
            pdb.set_trace()
            return km * 2
        total = hopstep.get(price.remote(21))
        pdb.set_trace()
        print("total", total)
    """)
    transcript = debug(shared_cluster, "continue\np km\ncontinue\np total + 1\ncontinue\n", script)
    assert_in_order(transcript, "in price", "^21$", "^43$", "^total 42$")


def test_in_an_odd_folder_a_line_stops_and_its_launches_are_told_apart(
    shared_cluster, write_script
):
    source = """
        import hopstep
        leg = hopstep.remote(lambda tables, lane: lane)
        tables = {"rates": hopstep.put(1), "model": hopstep.put(2)}
        hopstep.get([leg.remote(tables, lane.upper()) for lane in ("oslo", "riga")])
    """
    script = write_script(source, "Größe [1], what if {a: b}/运费 2.py")
    transcript = debug(shared_cluster, f"break {script}:4\ncontinue\ninto\n", script)
    assert_in_order(transcript, "Breakpoint 1 in", "'OSLO'", "'RIGA'")
