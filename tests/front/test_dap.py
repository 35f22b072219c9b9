"""`hopstep dap`, driven over its standard streams."""

import contextlib
import json
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from front_support import LEGS, PROGRAMS, ROUTES, TROUBLE, Editor, gated_job, listed

from support import PATIENCE, eventually, examples, is_running, line_of, run_script


@pytest.fixture
def editor(shared_cluster):
    with contextlib.closing(Editor(shared_cluster)) as editor:
        yield editor


def test_step_in_crosses_machines_and_step_out_follows_the_result(editor):
    editor.launch(ROUTES, (ROUTES, "launch"), args=["3"])
    parent = editor.stopped("breakpoint", ROUTES, "launch")
    assert parent["hitBreakpointIds"] == [1]

    editor.ask("stepIn", threadId=parent["threadId"])
    child = editor.stopped("step", LEGS, "leg")
    # The parent gives up the focus. Helix would give it to a thread that is announced.
    news = [(event["event"], event["body"].get("threadId")) for event in editor.unread]
    assert [it for it in news if it[0] != "output" and it[1]] == [("continued", parent["threadId"])]
    assert parent["threadId"] != child["threadId"]
    assert not child["preserveFocusHint"]
    assert editor.thread_names()[child["threadId"]].startswith("price_leg on n2")
    assert child["frames"][0]["source"]["path"] == str(LEGS)
    rows = [(row["name"].split(" by ")[0], row.get("presentationHint")) for row in child["frames"]]
    assert rows == [
        ("price_leg", None),
        ("launched on n1", "label"),
        ("price_route", None),
        ("launched on client", "label"),
        ("<module>", None),
    ]
    assert editor.locals(child["frames"][2])["kms"]["value"] == "[10, 20, 30, 40]"

    editor.ask("stepOut", threadId=child["threadId"])
    reader = editor.stopped("step", ROUTES, "read")
    assert reader["threadId"] == parent["threadId"]
    assert not editor.response("scopes", frameId=child["frameId"])["success"]
    assert editor.evaluate(reader, "first").endswith("ready: 20")

    editor.ask("next", threadId=reader["threadId"])
    editor.stopped("step", ROUTES, "local")
    editor.ask("stepIn", threadId=reader["threadId"])
    editor.stopped("step", ROUTES, "helper")
    editor.ask("continue", threadId=reader["threadId"])
    editor.ends_with("total 201\n", code=3)


def test_step_in_targets_choose_among_held_launches(editor):
    editor.launch(ROUTES, (ROUTES, "fan"))
    thread = editor.stopped("breakpoint", ROUTES, "fan")["threadId"]
    editor.break_at(ROUTES)
    editor.ask("stepIn", threadId=thread)
    held = editor.stopped("step", ROUTES)
    targets = editor.ask("stepInTargets", frameId=held["frameId"])["targets"]
    assert [re.findall(r"\d\d", target["label"]) for target in targets] == [["20"], ["30"], ["40"]]
    assert not editor.response("stepIn", threadId=thread, targetId=9)["success"]
    editor.ask("stepIn", threadId=thread, targetId=targets[2]["id"])
    assert editor.evaluate(editor.stopped("step", LEGS, "leg"), "km") == "40"


def test_conditions_hit_counts_logpoints_and_moved_lines(editor):
    editor.start("launch", program=str(ROUTES))
    editor.break_at(ROUTES, {"line": line_of(ROUTES, "local"), "logMessage": "costs {price}"})
    wanted = {"line": line_of(LEGS, "comment"), "condition": "km > 10", "hitCondition": "3"}
    good, bad = editor.break_at(LEGS, wanted, {"line": 1, "hitCondition": "often"})
    assert (good["verified"], bad["verified"], bad["line"]) == (True, False, 1)
    editor.ask("configurationDone")
    stop = editor.stopped("breakpoint", LEGS, "priced")
    assert editor.evaluate(stop, "km > 10") == "True"
    assert editor.break_at(LEGS, wanted) == [{**good, "line": line_of(LEGS, "priced")}]
    editor.ask("continue", threadId=stop["threadId"])
    editor.ends_with("costs 20\n")


def test_breakpoints_may_come_before_launch_and_threads_resume_singly(editor):
    editor.ask("initialize", adapterID="hopstep")
    breakpoints = [{"name": "price_leg", "condition": "km > 10"}]
    editor.ask("setFunctionBreakpoints", breakpoints=breakpoints)
    editor.ask("configurationDone")
    editor.ask("launch", program="routes.py", cwd=str(PROGRAMS))
    first, second, third = (editor.stopped("breakpoint", LEGS, "leg") for _ in range(3))
    assert [stop["preserveFocusHint"] for stop in (first, second, third)] == [False, True, True]
    body = editor.ask("continue", threadId=first["threadId"], singleThread=True)
    assert body == {"allThreadsContinued": False}
    assert editor.evaluate(second, "km > 10") == "True"
    assert editor.ask("continue", threadId=second["threadId"]) == {"allThreadsContinued": True}
    editor.ends_with("total 201")


def test_helix_is_told_of_its_first_stop_twice(editor):
    editor.ask("initialize", adapterID="hopstep", clientID="hx")
    editor.ask("launch", program=str(ROUTES), stopOnEntry=True)
    editor.ask("configurationDone")
    assert editor.event("stopped") == editor.event("stopped")


def test_a_running_script_and_its_tasks_can_be_paused(editor, tmp_path):
    editor.launch(TROUBLE, args=["gated"], cwd=str(tmp_path))
    threads = eventually(lambda: (names := editor.thread_names()) and len(names) == 2 and names)
    script, task = threads
    assert threads[script] == "script on client"
    editor.ask("pause", threadId=task)
    editor.stopped("pause", TROUBLE)
    editor.ask("pause", threadId=script)
    assert editor.stopped("pause", TROUBLE)["threadId"] == script
    (tmp_path / "open").touch()
    editor.ask("continue", threadId=task)
    editor.ends_with("result opened")


def test_attach_can_catch_a_task_of_live_traffic(editor, shared_cluster):
    editor.start("attach", catch="tiny if number == 31")
    with ThreadPoolExecutor() as pool:
        traffic = pool.submit(run_script, TROUBLE, "crowd", cluster=shared_cluster)
        stop = editor.stopped("breakpoint", TROUBLE, "tiny")
        assert editor.evaluate(stop, "number") == "31"
        editor.ask("continue", threadId=stop["threadId"])
        assert "result 780" in traffic.result().stdout
    editor.event("terminated")


def test_a_task_is_caught_by_its_result(editor, shared_cluster):
    editor.start("attach", catch="tiny returns if __return__ == 31")
    with ThreadPoolExecutor() as pool:
        traffic = pool.submit(run_script, TROUBLE, "crowd", cluster=shared_cluster)
        stop = editor.stopped("breakpoint", TROUBLE, "tiny")
        assert editor.locals(stop["frames"][0])["__return__"]["value"] == "31"
        editor.ask("continue", threadId=stop["threadId"])
        assert "result 780" in traffic.result().stdout
    editor.event("terminated")


def test_the_console_shows_snapshots(editor, shared_cluster):
    editor.start(
        "attach", catch=f"trouble.py:{line_of(TROUBLE, 'tiny')} pause=False if number == 31"
    )
    assert "result 780" in run_script(TROUBLE, "crowd", cluster=shared_cluster).stdout
    editor.take(lambda it: "number = 31" in it.get("body", {}).get("output", ""))
    shown = editor.ask("evaluate", expression=":snapshots 1", context="repl")["result"]
    assert shown.startswith("Snapshot 1 in tiny at trouble.py") and shown.endswith(
        "\n    number = 31"
    )


def test_attach_can_replay_a_failure(editor, shared_cluster):
    run_script(TROUBLE, "failing", cluster=shared_cluster, check=False)
    newest = listed(shared_cluster, "failures")[0]
    editor.start("attach", replay=newest["task_id"])
    editor.ask("configurationDone")
    stop = editor.stopped("exception", TROUBLE)
    assert stop["frames"][0]["name"].startswith(newest["function"])
    editor.ask("continue", threadId=stop["threadId"])
    ending = f"The replay raised {newest['error']}"
    editor.take(lambda it: ending in it.get("body", {}).get("output", ""))
    editor.event("terminated")


def test_a_replay_of_no_failure_says_so_and_ends(editor):
    editor.start("attach", replay="8000000000000001-1")
    editor.ask("configurationDone")
    editor.take(lambda it: "no failure of task" in it.get("body", {}).get("output", ""))
    editor.event("terminated")


def test_a_match_that_ran_on_is_shown(editor, shared_cluster):
    editor.start("attach", catch="tiny if number == 31")
    editor.process.send_signal(signal.SIGSTOP)
    run_script(TROUBLE, "crowd", cluster=shared_cluster)
    editor.process.send_signal(signal.SIGCONT)
    shown = editor.take(lambda it: "will not stop" in it.get("body", {}).get("output", ""))
    assert shown["body"]["category"] == "important"


def test_a_breakpoint_on_the_first_statement_stops(editor):
    editor.launch(ROUTES, (ROUTES, "entry"))
    editor.stopped("breakpoint", ROUTES, "entry")


def test_variables_expand_lazily_in_pages(editor):
    editor.launch(TROUBLE, (TROUBLE, "hostile"), args=["hostile"])
    stop = editor.stopped("breakpoint", TROUBLE, "hostile")
    variables = editor.locals(stop["frames"][0])
    assert variables["loud"]["value"] == r"\x1b[2J\x9b\x07loud"
    [numbers] = editor.variables(variables["table"]["variablesReference"]).values()
    assert numbers["indexedVariables"] == 5000
    page = editor.variables(numbers["variablesReference"], filter="indexed", start=4000, count=2)
    assert [row["value"] for row in page.values()] == ["4000", "4001"]
    assert editor.variables(numbers["variablesReference"])["..."]["value"] == "4000 more"
    failed = editor.response("evaluate", expression="1 / 0", frameId=stop["frameId"])
    assert "ZeroDivisionError" in failed["message"]


def test_the_exception_filter_stops_in_the_failed_frame(editor):
    editor.start("launch", program=str(TROUBLE), args=["failing"])
    editor.ask("setExceptionBreakpoints", filters=["raised"])
    editor.ask("configurationDone")
    thread = editor.stopped("exception", TROUBLE, "divide")["threadId"]
    assert editor.ask("exceptionInfo", threadId=thread)["exceptionId"] == "ZeroDivisionError"
    editor.ask("continue", threadId=thread)
    editor.ends_with("raised ")


def test_requests_are_answered_while_a_step_waits(editor, tmp_path):
    editor.launch(TROUBLE, (TROUBLE, "gated"), args=["gated"], cwd=str(tmp_path))
    stop = editor.stopped("breakpoint", TROUBLE, "gated")
    editor.ask("stepOut", threadId=stop["threadId"])
    assert stop["threadId"] in editor.thread_names()
    assert editor.break_at(TROUBLE) == []
    assert not editor.response("stackTrace", threadId=stop["threadId"])["success"]
    editor.take(lambda message: "Waiting for" in editor.output)
    (tmp_path / "open").touch()
    assert editor.stopped("step", TROUBLE)["frames"][0]["name"] == "<module>"


def test_a_step_that_fails_puts_the_editor_back(editor):
    editor.launch(ROUTES, (ROUTES, "launch"))
    stop = editor.stopped("breakpoint", ROUTES, "launch")
    editor.evaluate(stop, ":follow kms")
    again = editor.stopped("step", ROUTES, "launch")
    assert again["description"] in editor.output
    editor.evaluate(again, ":into price_leg")
    editor.stopped("step", LEGS, "leg")


def test_attach_pause_and_source_from_the_cluster(editor, shared_cluster, tmp_path):
    program = shutil.copytree(PROGRAMS, tmp_path / "copy") / "trouble.py"
    with gated_job(shared_cluster, tmp_path, program) as job:
        program.write_text("# edited since\n")
        editor.start("attach", job=job)
        editor.ask("configurationDone")
        [(thread, name)] = eventually(editor.thread_names).items()
        assert name == f"gated on n1 ({job})"
        editor.ask("pause", threadId=thread)
        source = editor.stopped("pause", TROUBLE)["frames"][0]["source"]
        assert editor.ask("source", source=source)["content"] == TROUBLE.read_text()
        turn = [{"line": line_of(TROUBLE, "turn")}]
        editor.ask("setBreakpoints", source=source, breakpoints=turn)
        editor.ask("continue", threadId=thread)
        editor.stopped("breakpoint", TROUBLE, "turn")
        editor.ask("setBreakpoints", source=source, breakpoints=[])
        editor.ask("continue", threadId=thread)
    editor.event("terminated")


def test_attach_from_another_checkout(editor, shared_cluster, tmp_path):
    mine = shutil.copytree(PROGRAMS, tmp_path / "laptop") / "trouble.py"
    with gated_job(shared_cluster, tmp_path) as job:
        editor.start("attach", [(mine, "turn")], job=job, cwd=str(mine.parent))
        stop = editor.stopped("breakpoint", mine, "turn")
        assert stop["frames"][0]["source"]["path"] == str(mine)
        editor.ask("disconnect")


def test_launch_with_an_embedded_cluster_an_environment_and_a_stop_on_entry(write_script):
    script = write_script("import os, sys\nprint(os.environ['LANE'], file=sys.stderr)\n")
    with contextlib.closing(Editor()) as editor:
        editor.launch(script, env={"LANE": "north"}, stopOnEntry=True)
        editor.ask("continue", threadId=editor.stopped("entry", script)["threadId"])
        editor.ends_with("north\n")


@pytest.mark.parametrize("how", ["terminate", "disconnect", "hang up", "keep"])
def test_no_way_of_leaving_leaves_a_process(editor, tmp_path, how):
    editor.launch(TROUBLE, (TROUBLE, "gated"), args=["gated"], cwd=str(tmp_path))
    editor.stopped("breakpoint", TROUBLE, "gated")
    eventually(lambda: editor.ask("threads") and "pid" in editor.output)
    pid = int(re.search(r"pid (\d+)", editor.output)[1])
    if how == "terminate":
        editor.ask("terminate")
        editor.ends_with("pid", code=143)
    if how == "hang up":
        editor.process.stdin.close()
    else:
        editor.ask("disconnect", terminateDebuggee=how != "keep")
        assert is_running(pid) == (how == "keep")
    (tmp_path / "open").touch()
    assert editor.process.wait(PATIENCE) == 0
    assert not is_running(pid)


def test_bad_requests_get_errors_and_the_adapter_goes_on(editor):
    for body in (b"{nope", b"[]", b'{"type": "request"}', b"\xff"):
        editor.write_frame(body)
        assert not editor.take(lambda message: message["type"] == "response")["success"]
    for command, arguments, message in [
        ("rewind", {}, "does not support"),
        ("stackTrace", {"threadId": 1}, "launch or attach first"),
        ("launch", {}, "missing field `program`"),
        ("launch", {"program": "absent.py"}, "cannot open absent.py"),
        ("attach", {"job": "17"}, "is not an id"),
        ("next", {"threadId": "one"}, "bad arguments for next"),
    ]:
        assert message in editor.response(command, **arguments)["message"]
    editor.launch(ROUTES)
    editor.ends_with("total 201")


def test_an_oversized_message_ends_the_adapter_with_a_reason(editor):
    editor.write(b"Content-Length: 99999999999\r\n\r\n")
    assert "over the limit" in editor.event("output")["output"]
    assert editor.process.wait(PATIENCE) == 1


def test_step_in_enters_a_launch_that_the_line_does_not_spell_out(editor, write_script):
    script = write_script("""
        import functools, hopstep

        @hopstep.remote
        def add(a, b):
            return a + b  # @add

        def wrapper(b):
            return launch(b)  # @wrapper

        launch = functools.partial(add.remote, 1)
        print("sum", hopstep.get(wrapper(2)))  # @call
    """)
    editor.launch(script, (script, "call"))
    editor.ask("stepIn", threadId=editor.stopped("breakpoint", script, "call")["threadId"])
    editor.ask("stepIn", threadId=editor.stopped("step", script, "wrapper")["threadId"])
    child = editor.stopped("step", script, "add")
    assert editor.evaluate(child, "(a, b)") == "(1, 2)"
    editor.ask("continue", threadId=child["threadId"])
    editor.ends_with("sum 3\n")


def test_the_manuals_launch_settings_work(editor):
    [settings] = examples("docs/editors.md", "json")
    launch, _attach = json.loads(settings.replace("${file}", str(ROUTES)))["configurations"]
    editor.start(launch.pop("request"), **launch)
    editor.ask("configurationDone")
    editor.ends_with("total 201\n")


def test_the_console_completes_names_attributes_and_commands(editor):
    editor.launch(ROUTES, (LEGS, "priced"), args=["1"])
    stop = editor.stopped("breakpoint", LEGS, "priced")

    def offered(text, after=""):
        column = len(text.encode("utf-16-le")) // 2 + 1
        body = editor.ask("completions", frameId=stop["frameId"], text=text + after, column=column)
        return [(it["label"], it["start"], it["length"]) for it in body["targets"]]

    assert offered("'🚚' * ra", " + 1") == [("rate", 8, 2)]
    assert offered("price") == [("price_leg", 1, 5)]
    assert offered("1 + km.real.bit_l") == [("bit_length", 13, 5)]
    assert offered(":fo") == [("follow", 2, 2)]
    assert offered("missing.") == offered("abs(km).") == []
