"""`hopstep debug` with commands from a pipe or a file."""

import re
import shutil

import pytest
from front_support import (
    LEGS,
    PROGRAMS,
    ROUTES,
    TASK_ID,
    TROUBLE,
    assert_in_order,
    at,
    debug,
    gated_job,
    listed,
)

from support import examples, is_running, line_of, run_hopstep

TOTAL = "^total 201$"


def steady(transcript: str) -> list[str]:
    """Without ids, and without the explanations of steps that a busy machine made slow."""
    lines = re.sub(TASK_ID, "ID", transcript).splitlines()
    return [line for line in lines if not line.startswith("Waiting for")]


def test_the_story_has_this_transcript(shared_cluster):
    commands = f"break {at(ROUTES, 'launch')}\ncontinue\ninto\np km * 2\nfollow\nnext\nprice\n"
    transcript = debug(shared_cluster, commands, "routes.py")
    assert [line for line in steady(transcript) if not line.startswith(" ")] == [
        f"Starting in <module> at {at(ROUTES, 'entry')} on client (the script)",
        f"(hopstep) break {at(ROUTES, 'launch')}",
        f"Breakpoint 1 at {at(ROUTES, 'launch')}",
        "(hopstep) continue",
        f"Breakpoint 1 in price_route at {at(ROUTES, 'launch')} on n1 (task ID)",
        "(hopstep) into",
        f"Stepped into price_leg at {at(LEGS, 'leg')} on n2 (task ID)",
        "(hopstep) p km * 2",
        "20",
        "(hopstep) follow",
        f"Followed the result to price_route at {at(ROUTES, 'read')} on n1 (task ID)",
        "(hopstep) next",
        f"In price_route at {at(ROUTES, 'local')} on n1 (task ID)",
        "(hopstep) price",
        "20",
        "total 201",
        "The script exited with code 0.",
    ]


def test_the_readmes_session_is_real(shared_cluster):
    [example] = examples("README.md", "", "$ hopstep debug routes.py\n")
    shown = example.split("\n", 1)[1]
    commands = "\n".join(re.findall(r"^\(hopstep\) (.*)", shown, re.MULTILINE))
    assert steady(debug(shared_cluster, commands, "routes.py")) == steady(shown)


def test_a_module_runs_as_with_python_dash_m(shared_cluster, write_script, tmp_path):
    write_script("RATE = 2\n", "freight/__init__.py")
    source = """
        import sys, hopstep
        from . import RATE

        @hopstep.remote
        def price(km):
            return km * RATE

        print("total", hopstep.get(price.remote(int(sys.argv[2]))), __name__)
    """
    write_script(source, "freight/__main__.py")
    transcript = debug(
        shared_cluster, "b price\nc\nfollow\nc\n", "-m", "freight", "-m", 21, cwd=tmp_path
    )
    assert_in_order(
        transcript,
        "Starting in <module> at freight/__main__.py:1 ",
        "Breakpoint 1 in price at freight/__main__.py:6 ",
        "Followed the result to <module> at freight/__main__.py:8 ",
        "^total 42 __main__$",
    )


def test_into_works_from_the_script_and_follow_lands_in_it(shared_cluster):
    commands = f"tbreak {line_of(ROUTES, 'submit')}\nc\ninto\nfollow\nnext\np total\nc\np 1\n"
    transcript = debug(shared_cluster, commands, "routes.py", 7, code=7)
    assert_in_order(
        transcript,
        f"Stepped into price_route at {at(ROUTES, 'route')} on n1",
        f"Followed the result to <module> at {at(ROUTES, 'result')} on client",
        "^201$",
        TOTAL,
        r"The script exited with code 7\.\n\Z",
    )


def test_stepping_off_the_end_of_the_script_is_no_error(shared_cluster, write_script):
    script = write_script("x = 1\n")
    transcript = debug(shared_cluster, "next\nnext\n", script)
    assert "***" not in transcript
    assert transcript.endswith("The script exited with code 0.\n")


def test_an_ambiguous_into_lists_its_candidates(shared_cluster):
    commands = f"tbreak {at(ROUTES, 'fan')}\nc\ninto\ninto 1\nargs\n"
    assert_in_order(
        debug(shared_cluster, commands, "routes.py"),
        "3 launches match",
        *(rf"^{index} +{TASK_ID} +price_leg\(.*{km}\)" for index, km in enumerate([20, 30, 40])),
        "Stepped into price_leg",
        "^km = 30$",
        TOTAL,
    )


def test_the_stack_crosses_machines(shared_cluster):
    commands = "b price_leg if km == 10\nc\nwhere\nup\nargs\np kms\nll\nup\nup\ndown 9\nlocals\n"
    assert_in_order(
        debug(shared_cluster, commands, "routes.py"),
        rf"^task {TASK_ID} on n2\n> #0 +price_leg at {at(LEGS, 'leg')}",
        rf"^launched by task {TASK_ID} on n1\n  #1 +price_route at {at(ROUTES, 'launch')}",
        rf"^launched by the script on client\n  #2 +<module> at {at(ROUTES, 'submit')}",
        r"^#1 +price_route .* on n1 \((live variables|variables as they were at the launch)\)",
        r"^order = \{'lane': 'X'.*\nscale = 1\n\(hopstep\)",
        r"^\[10, 20, 30, 40\]",
        r"@hopstep.remote\n.*def price_route",
        r"-> .*# @launch",
        r"# @sum\n\(hopstep\) up",
        "this is the outermost frame",
        "^km = 10$",
    )


def test_a_ref_shows_how_it_stands_and_is_not_read(shared_cluster):
    commands = f"b {at(ROUTES, 'read')}\nc\np first\nfollow first\n"
    assert_in_order(
        debug(shared_cluster, commands, "routes.py"),
        rf"^ref to task {TASK_ID}.*, (ready: 20|sent|queued|running)$",
        "Followed the result to price_route",
    )


def test_conditions_ignores_logpoints_and_displays(shared_cluster):
    commands = f"""
        break {at(LEGS, "priced")}, km > 1000
        condition 1 km >= 10
        ignore 1 1
        log {at(ROUTES, "local")} first leg costs {{price}}
        display km > 10
        continue
        clear 1
        break
    """
    assert_in_order(
        debug(shared_cluster, commands, "routes.py"),
        "if km >= 10, ignoring the next 1",
        r"^\[log, n1\] first leg costs 20$",
        "^Breakpoint 1 in price_leg",
        "^km > 10 = True$",
        "Removed breakpoint 1",
        r"\(hopstep\) break\nLogpoint 2 .*hits: 1$",
        TOTAL,
    )


def test_a_breakpoint_that_moves_or_matches_nothing_says_so(shared_cluster):
    transcript = debug(shared_cluster, f"b {at(LEGS, 'comment')}\nb nowhere.py:3\nc\n", "routes.py")
    assert re.search(r"\[breakpoint unmatched\].*nowhere\.py", transcript)
    assert_in_order(transcript, r"\[breakpoint moved\]", f"in price_leg at {at(LEGS, 'priced')}")


def test_raise_stops_in_the_failed_frame(shared_cluster):
    assert_in_order(
        debug(shared_cluster, "raise on\nc\ndivisor\nc\n", "trouble.py", "failing"),
        f"Exception in failing at {at(TROUBLE, 'divide')} on n1",
        "^ZeroDivisionError",
        "^0$",
        "^raised .*ZeroDivisionError",
    )


def test_no_text_from_the_job_reaches_the_terminal_as_a_control_code(shared_cluster, tmp_path):
    script = tmp_path / "a \x1b[31mé" / "trouble.py"
    script.parent.mkdir()
    source = TROUBLE.read_text().replace("# @hostile", "# \x1b[5m").replace("\n", "\r\n")
    script.write_text("\ufeff" + source)
    commands = f"b {at(TROUBLE, 'hostile')}\nc\nloud\nlocals\nlist\nwhere\ngetattr(1, repr(loud))\n"
    transcript = debug(shared_cluster, commands, script, "hostile")
    assert not re.search(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]", transcript)
    assert_in_order(transcript, r"\\x1b\[31mé", r"\\x1b\[5m$", r"^\\x1b\[2J\\x9b\\x07loud$")


def test_mistakes_get_a_message_and_change_nothing(shared_cluster):
    commands = (
        "contnue\nup x\nclear 9\nswitch 99\nattach nonsense\nhelp nope\ncancel\n1/0\nhelp b\n"
    )
    transcript = debug(shared_cluster, commands, "routes.py")
    assert transcript.count("\n*** ") == 8
    assert_in_order(transcript, "not a command", r"Usage: up \[COUNT\]", "Also: b$", TOTAL)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_command_file_as_people_save_it(shared_cluster, tmp_path, encoding):
    file = tmp_path / "commands.txt"
    text = "break price_route  \r\n\r\n# to the task\r\n  continue  # go\r\nnext\r\n\r\n"
    file.write_bytes(text.encode(encoding))
    transcript = debug(shared_cluster, "p kms[1]", "-x", file, "-c", "p kms[0]", "routes.py")
    assert transcript.count("(hopstep) ") == 5
    assert_in_order(transcript, f"In price_route at {at(ROUTES, 'launch')}", "^10$", "^20$", TOTAL)


def test_the_script_gets_its_options_and_none_of_the_commands(shared_cluster, write_script):
    script = write_script("import sys\nprint(sys.argv[1:], repr(sys.stdin.read()))\n")
    transcript = debug(shared_cluster, "next\nnext\np 1\n", script, "-c", "--help")
    assert "['-c', '--help'] ''" in transcript


def test_the_working_folder_does_not_shadow_an_embedded_nodes_modules(write_script):
    shadow = write_script("raise ImportError('a namesake')", "elsewhere/signal.py")
    script = write_script("print('it ran')")
    assert "it ran" in debug(None, "c\n", script, cwd=shadow.parent)


def test_an_embedded_cluster_leaves_no_process(write_script):
    script = write_script("""
        import os, psutil, hopstep
        @hopstep.remote
        def double(x):
            return x * 2
        hopstep.init()
        answer = hopstep.get(double.remote(21))
        family = psutil.Process().parent().children(recursive=True)
        print(answer, "pids", *(process.pid for process in family))
    """)
    transcript = debug(None, "b double\nc\nquit\n", script)
    pids = re.search(r"^42 pids (.*)", transcript, re.MULTILINE)[1].split()
    assert len(pids) >= 3
    assert not [pid for pid in pids if is_running(int(pid))]


def test_what_cannot_start_gets_a_clear_error(shared_cluster, write_script):
    for args, cluster, message in [
        (["absent.py"], shared_cluster, "cannot open absent.py"),
        (["-x", "absent.txt", ROUTES], shared_cluster, "cannot read commands from absent.txt"),
        (["--attach", "17"], shared_cluster, "is not an id"),
        ([], None, "name a cluster"),
    ]:
        done = run_hopstep("debug", *args, cluster=cluster, check=False)
        assert (done.returncode, message in done.stderr) == (1, True), done
    broken = run_hopstep("debug", write_script("def (\n"), cluster=shared_cluster, check=False)
    assert (broken.returncode, "SyntaxError" in broken.stderr) == (1, True), broken


def test_attach_and_pause_a_job_whose_source_is_gone(shared_cluster, tmp_path):
    program = shutil.copytree(PROGRAMS, tmp_path / "copy") / "trouble.py"
    with gated_job(shared_cluster, tmp_path, program) as job:
        shutil.rmtree(program.parent)
        commands = f"tasks\npause {job}\nll\npaused\ndetach\n"
        assert_in_order(
            debug(shared_cluster, commands, "--attach", job),
            f"Attached to job {job}",
            rf"^{job} +n1 +running .* gated\(",
            rf"Paused in \w+ at .* on n1 \(task {job}\)",
            rf"^\* +\d+ +{job} +n1",
        )


def test_jobs_and_tasks_list_what_runs(shared_cluster, tmp_path):
    with gated_job(shared_cluster, tmp_path) as job:
        [task] = listed(shared_cluster, "tasks", job)
        assert (task["task_id"], task["node"], task["depth"]) == (job, "n1", 0)
        for command, user in ((["jobs"], "operator +"), (["tasks", job], "")):
            table = run_hopstep(*command, cluster=shared_cluster).stdout
            assert_in_order(table, "MACHINE +STATE +AGE", rf"^{job} +{user}n1 +running .*gated\(")
    ended = run_hopstep("tasks", job, cluster=shared_cluster, check=False)
    assert (ended.returncode, job in ended.stderr) == (1, True)


def test_a_crowd_of_candidates_fits_on_a_screen(shared_cluster):
    commands = "b crowd\nc\ninto\nbreak tiny if number == 33\nc\np number\n"
    assert_in_order(
        debug(shared_cluster, commands, "trouble.py", "crowd"),
        "40 launches match",
        r"^19 .*\n\.\.\. and 20 more.*break FUNCTION if COND",
        "^33$",
    )
