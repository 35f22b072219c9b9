"""A Ray program's actors, from the terminal and from an editor."""

import contextlib

import pytest
from front_support import Editor, assert_in_order, debug

from support import line_of


@pytest.fixture
def script(write_script):
    return write_script("""
        import hopstep as ray

        @ray.remote
        class Till:
            def __init__(self, total):
                self.total = total

            def add(self, amount):
                self.total += amount  # @add
                return self.total

        till = Till.remote(10)
        ray.get(till.add.remote(1))
        total = ray.get(till.add.remote(2))  # @call
        shared = Till.options(lifetime="detached").remote(total)
        total = ray.get(shared.add.remote(4))  # @shared
        ray.kill(shared)  # @kill
        print("total", total)
    """)


def test_the_terminal_stops_in_a_method(shared_cluster, script):
    call, shared = line_of(script, "call"), line_of(script, "shared")
    commands = f"tbreak Till.add\nc\np self.total\ntbreak {call}\nc\ninto\nargs\nfollow\n"
    assert_in_order(
        debug(shared_cluster, f"{commands}tbreak {shared}\nc\ninto\np total\nc\n", script),
        "reakpoint 1 in add",
        "^10$",
        "Stepped into add",
        "^amount = 2$",
        "Followed the result to <module>",
        "a shared actor, which never stops",
        "^17$",
        "^total 17$",
    )


def test_an_editor_stops_in_a_method(shared_cluster, script):
    with contextlib.closing(Editor(shared_cluster)) as editor:
        editor.launch(script, (script, "call"))
        stop = editor.stopped("breakpoint", script, "call")
        editor.ask("stepIn", threadId=stop["threadId"])
        stop = editor.stopped("step", script, "add")
        assert editor.evaluate(stop, "self.total, amount") == "(11, 2)"
        editor.ask("stepOut", threadId=stop["threadId"])
        stop = editor.stopped("step", script, "call")
        editor.break_at(script, {"line": line_of(script, "shared")})
        editor.ask("continue", threadId=stop["threadId"])
        stop = editor.stopped("breakpoint", script, "shared")
        editor.ask("stepIn", threadId=stop["threadId"])
        stop = editor.stopped("step", script, "kill")
        editor.ask("continue", threadId=stop["threadId"])
        editor.ends_with("total 17\n")
