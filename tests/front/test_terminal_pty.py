"""`hopstep debug` as a person meets it: on a terminal."""

import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from subprocess import PIPE

import pexpect
import pytest
from front_support import ROUTES, TROUBLE, at, listed

import hopstep
from support import (
    HOPSTEP,
    PATIENCE,
    environment,
    eventually,
    is_running,
    location_of,
    run_hopstep,
    run_script,
)

UP = "\x1b[A"


class Terminal(pexpect.spawn):
    def prompt(self) -> str:
        """Waits for a new prompt, which turns on bracketed paste, and gives what came before."""
        self.expect_exact("\x1b[?2004h")
        shown = self.before
        self.expect_exact("(hopstep) ")
        return shown

    def run(self, command: str) -> str:
        self.sendline(command)
        return self.prompt()

    def exits_with(self, code: int) -> str:
        self.expect(pexpect.EOF)
        assert self.wait() == code, self.before
        return self.before


@pytest.fixture
def terminal(shared_cluster, tmp_path):
    opened = []

    def start(*args, cluster=shared_cluster, **env) -> Terminal:
        env = {"TERM": "xterm", "NO_COLOR": "1", "XDG_STATE_HOME": str(tmp_path), **env}
        python, *words = *HOPSTEP, "debug", *map(str, args)
        options = {
            "cwd": tmp_path,
            "timeout": PATIENCE,
            "dimensions": (40, 200),
            "encoding": "utf-8",
        }
        opened.append(Terminal(python, words, env=environment(cluster, **env), **options))
        opened[-1].greeting = opened[-1].prompt()
        return opened[-1]

    yield start
    (tmp_path / "open").touch()
    for child in opened:
        child.close(force=True)


def test_completion_history_and_an_empty_line(terminal):
    first = terminal(ROUTES)
    assert "Breakpoint 1 at price_route" in first.run("tbr\t price_ro\t")
    assert "on n1" in first.run("c")
    assert at(ROUTES, "launch") in first.run("next")
    assert at(ROUTES, "read") in first.run("")
    assert "'lane': 'X'" in first.run("p ord\t")
    first.sendeof()
    assert "total 201" in first.exits_with(0)

    second = terminal(ROUTES)
    assert "name 'order' is not defined" in second.run(UP)


def test_source_is_coloured_unless_the_user_says_no(terminal):
    assert "\x1b[35mimport\x1b[0m" in terminal(ROUTES, NO_COLOR="").greeting
    assert not re.search(r"\x1b\[[0-9;]*m", terminal(ROUTES).greeting)


def test_a_slow_step_says_why_and_ctrl_c_harms_nothing(terminal, tmp_path):
    debugger = terminal(TROUBLE, "gated")
    debugger.run("tbreak gated")
    debugger.run("continue")
    debugger.sendline("follow")
    debugger.expect("Waiting for .*Ctrl-C")
    debugger.sendintr()
    assert "still under way" in debugger.prompt()
    debugger.sendintr()
    debugger.prompt()
    assert "step is under way" in debugger.run("locals")
    (tmp_path / "open").touch()
    debugger.expect("Followed the result to <module>")
    debugger.sendline("continue")
    assert "result opened" in debugger.exits_with(0)


def test_ctrl_c_does_not_run_the_scripts_own_handler(terminal, write_script, tmp_path):
    script = write_script("""
        import os, signal, time
        heard = []
        signal.signal(signal.SIGINT, lambda *_: heard.append("Ctrl-C"))
        print("started")
        while not os.path.exists("open"):
            time.sleep(0.01)
        print("heard", heard)
    """)
    debugger = terminal(script)
    debugger.sendline("continue")
    debugger.expect("started")
    debugger.sendintr()
    debugger.prompt()
    (tmp_path / "open").touch()
    debugger.expect(r"heard \[(.*)\]")
    assert debugger.match[1] == ""


def test_closing_the_terminal_ends_the_script(terminal, write_script):
    if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:
        pytest.skip("under nohup, nothing hears a hang-up")
    debugger = terminal(write_script("import os, time\nprint('pid', os.getpid())\ntime.sleep(90)"))
    debugger.sendline("continue")
    debugger.expect(r"pid (\d+)\r")
    pid = int(debugger.match[1])
    debugger.close(force=True)
    eventually(lambda: not is_running(pid))


def test_many_hits_are_one_row(terminal):
    debugger = terminal(TROUBLE, "crowd")
    debugger.run("break tiny")
    debugger.run("continue")
    table = eventually(lambda: re.search(r"40 tasks +n\d.*tiny", debugger.run("paused")))
    assert table.string.count("tiny(") == 1
    number = re.search(r"(\d+) .* tiny\((number=)?17\)", debugger.run("paused all"))[1]
    debugger.run(f"switch {number}")
    assert "\n17\r" in debugger.run("number")
    assert "Resumed tiny" in debugger.run("resume")
    shown = debugger.run("resume all")
    assert "Resumed 39 tasks" in shown
    # The script may print before the prompt comes back, or after.
    if "result 780" not in shown:
        debugger.expect("result 780")


def test_a_lost_machine_is_reported_at_the_prompt(terminal, make_cluster):
    cluster = make_cluster(3, connect=False)
    debugger = terminal(TROUBLE, "hostile", cluster=cluster)
    debugger.run("break hostile")
    assert "on n1" in debugger.run("continue")
    cluster.kill("n1")
    debugger.expect(r"\[machine lost\].*n1", timeout=5)
    debugger.expect(r"Breakpoint 1 in hostile .* on n[02] .*attempt 2")
    debugger.sendline("continue")
    assert "result 1" in debugger.exits_with(0)


@hopstep.remote(node="n1")
def spins(began):
    began.write_text(hopstep.current().task_id)
    while True:
        time.sleep(0.01)


@hopstep.remote(node="n1")
def awaits_spinner(began):
    return hopstep.get(spins.remote(began))


def test_a_stop_that_is_lost_during_bt_shows_the_frames_that_it_has(
    terminal, make_cluster, tmp_path
):
    cluster, began = make_cluster(3, node="n0"), tmp_path / "began"
    _running = awaits_spinner.remote(began)
    task = eventually(lambda: began.exists() and began.read_text())
    debugger = terminal(cluster=cluster)
    assert "Paused in spins" in debugger.run(f"pause {task}")
    cluster.kill("n1")
    debugger.sendline("bt")
    # On a slow host the loss is reported first, and then no stop is selected.
    debugger.expect(r"#1 .*awaits_spinner|no task is paused")


def test_a_second_task_is_reported_at_the_prompt(terminal, make_cluster):
    cluster = make_cluster(3, connect=False)
    debugger = terminal(TROUBLE, "fickle", cluster=cluster)
    debugger.run("break tiny")
    debugger.run("continue")
    cluster.kill("n1")
    debugger.expect(r"\[relaunched\] tiny .* keeps task .* waiting")


@pytest.mark.parametrize("how", ["kill", "quit"])
def test_a_script_that_would_never_end_can_be_ended(terminal, how):
    debugger = terminal(TROUBLE, "gated")
    debugger.run("break gated")
    pid = int(re.search(r"pid (\d+)", debugger.run("continue"))[1])
    debugger.sendline(how)
    if how == "quit":
        debugger.expect("Waiting for the script to finish")
        debugger.sendintr()
    debugger.exits_with(143)
    assert not is_running(pid)


@pytest.mark.parametrize("embedded", [False, True])
def test_a_killed_debugger_leaves_nothing_paused(shared_cluster, write_script, tmp_path, embedded):
    script = write_script("""
        import os, pathlib, hopstep
        @hopstep.remote
        def double(x):
            return x * 2
        hopstep.init()
        pathlib.Path("pid").write_text(str(os.getpid()))
        pathlib.Path("answer").write_text(str(hopstep.get(double.remote(21))))
    """)
    command = [*HOPSTEP, "debug", "-c", "break double", "-c", "continue", script]
    env = environment(None if embedded else shared_cluster)
    with subprocess.Popen(command, env=env, cwd=tmp_path, stdin=PIPE, stdout=PIPE) as debugger:
        assert any(b"Breakpoint 1 in double" in line for line in debugger.stdout)
        debugger.kill()
    eventually(lambda: not is_running(int((tmp_path / "pid").read_text())), PATIENCE)
    assert embedded or (tmp_path / "answer").read_text() == "42"


def test_the_script_can_read_the_terminal(terminal, write_script):
    debugger = terminal(write_script("print('hello', input('name? '))\n"))
    debugger.sendline("continue")
    debugger.expect(r"name\? $")
    debugger.sendline("kestrel")
    assert "hello kestrel" in debugger.exits_with(0)


def test_what_is_typed_at_the_prompt_is_not_the_scripts_input(terminal, write_script):
    debugger = terminal(write_script("print('hello', input('name? '))\n"))
    debugger.sendline("continue")
    debugger.expect_exact("name? ")
    debugger.sendintr()
    debugger.prompt()
    assert "logpoint" in debugger.run("help")
    debugger.sendline("continue")
    debugger.expect_exact("\x1b[?2004l")
    debugger.sendline("kestrel")
    assert "hello kestrel" in debugger.exits_with(0)


def test_the_scripts_input_is_a_terminal_with_its_own_modes(terminal, write_script):
    script = write_script("""
        import getpass, sys
        secret = getpass.getpass("key? ")
        print("got", secret[::-1], sys.stdin.isatty())
        print("then", sys.stdin.read().split())
    """)
    debugger = terminal(script)
    debugger.sendline("continue")
    debugger.expect_exact("key? ")
    assert debugger.waitnoecho(PATIENCE)
    debugger.sendline("kestrel")
    debugger.expect_exact("got lertsek True")
    assert "kestrel" not in debugger.before
    debugger.send("a\nb\n\x04")
    assert "then ['a', 'b']" in debugger.exits_with(0)


def test_commands_that_are_typed_ahead_reach_the_prompt(terminal, write_script, tmp_path):
    script = write_script("""
        import os, time
        print("waits")
        while not os.path.exists("open"):
            time.sleep(0.01)
        breakpoint()
        print("over")
    """)
    debugger = terminal(script)
    debugger.sendline("continue")
    debugger.expect_exact("waits\r")
    debugger.send("p 6 * 7\np 7 * 8\n")
    debugger.expect_exact("7 * 8")
    (tmp_path / "open").touch()
    debugger.expect_exact("\n42\r")
    debugger.expect_exact("\n56\r")


def test_catch_takes_one_task_out_of_live_traffic(terminal, shared_cluster):
    debugger = terminal()
    assert "Catch 1 for tiny" in debugger.run("catch tiny if number == 23")
    with ThreadPoolExecutor() as pool:
        traffic = pool.submit(run_script, TROUBLE, "crowd", cluster=shared_cluster)
        debugger.expect("Caught tiny")
        assert "\n23\r" in debugger.run("number")
        debugger.run("resume")
        assert "result 780" in traffic.result().stdout


def test_a_bare_prompt_leads_from_break_to_catches_and_snapshots(terminal, shared_cluster):
    debugger, place = terminal(), location_of(TROUBLE, "tiny")
    assert re.search("Nothing is attached.*catch", debugger.run(f"break {place}"))
    assert "keep without pausing" in debugger.run(f"catch {place} pause=False if number == 5")
    assert "when it returns" in debugger.run("catch crowd returns if __return__ > 700")
    with ThreadPoolExecutor() as pool:
        traffic = pool.submit(run_script, TROUBLE, "crowd", cluster=shared_cluster)
        news = ["number = 5", "Returning: 780"]
        news.pop(debugger.expect(news))
        debugger.expect(news)
        assert "Snapshot 1 in tiny at trouble.py" in debugger.run("snapshots")
        assert "number = 5" in debugger.run("snapshots 1")
        assert "there is no snapshot 2" in debugger.run("snapshots 2")
        debugger.run("resume")
        assert "result 780" in traffic.result().stdout


def test_a_match_that_ran_on_is_shown_and_the_next_is_caught(terminal, shared_cluster):
    debugger = terminal()
    debugger.run("catch tiny if number == 23")
    debugger.kill(signal.SIGSTOP)
    run_script(TROUBLE, "crowd", cluster=shared_cluster)
    debugger.kill(signal.SIGCONT)
    debugger.expect("matched catch 1, but will not stop")
    with ThreadPoolExecutor() as pool:
        traffic = pool.submit(run_script, TROUBLE, "crowd", cluster=shared_cluster)
        debugger.expect("Caught tiny")
        debugger.run("resume")
        assert "result 780" in traffic.result().stdout


def test_an_operator_sees_a_session_and_releases_it(terminal, shared_cluster):
    debugger = terminal(ROUTES)
    debugger.run("break price_route")
    debugger.run("continue")
    [session] = [
        session
        for session in listed(shared_cluster, "sessions")
        if [task["function"] for task in session["paused"]] == ["price_route"]
    ]
    assert "price_route on n1" in run_hopstep("sessions", cluster=shared_cluster).stdout
    run_hopstep("sessions", "--release", session["id"], cluster=shared_cluster)
    debugger.expect("The script exited with code 0")
    debugger.sendline("")
    debugger.exits_with(0)


def test_python_goes_on_over_several_lines(terminal):
    debugger = terminal(ROUTES)
    assert re.search(r"^42\r$", debugger.run("(40 +\r2)"), re.MULTILINE)
    assert "LANE X" in debugger.run("for lane in 'xy':\r    print('lane'.upper(), lane.upper())\r")
    assert "SyntaxError" in debugger.run("p (1 +\r")
