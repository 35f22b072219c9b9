"""The guide from a wrong price to its fix: its commands as they are written, and its last table."""

import contextlib
import json
import os
import re
import sqlite3
import subprocess
import sys

import pytest
from front_support import TASK_ID, Editor, assert_in_order, debug

import hopstep
from hopstep.debug import Session
from support import PATIENCE, environment, eventually, examples, run_hopstep
from support.machines import connected

pytestmark = pytest.mark.debugger

GUIDE = "docs/guides/wrong-answer.md"
ORDER = "--label=order=O-40123"


class Desk:
    """The guide's service, in a folder that stands in for /tmp."""

    def __init__(self, root):
        self.root, self.folder = root, root / "desk"
        self.cluster = self.folder / "cluster/cluster.json"
        self.job = "JOB"

    def block(self, language, start):
        text = examples(GUIDE, language, start)[0]
        return text.replace("/tmp/", f"{self.root}/").replace("JOB", self.job)

    def shell(self, script):
        path = os.path.dirname(sys.executable) + os.pathsep + os.environ["PATH"]
        env, folder = environment(self.cluster, PATH=path), self.folder
        words, folder = ["sh", "-e", "-c", script], folder if folder.exists() else self.root
        return subprocess.check_output(words, env=env, cwd=folder, text=True, timeout=90)

    def run(self, start):
        return self.shell(self.block("sh", start))

    def play(self, transcript):
        """Types its commands, and finds each other line in what the debugger says."""
        first, *lines = transcript.replace("JOB", self.job).splitlines()
        typed = [it.removeprefix("(hopstep) ") for it in lines if it.startswith("(hopstep) ")]
        said = debug(self.cluster, "\n".join(typed), *first.split()[3:], cwd=self.folder)
        assert "***" not in said
        assert_in_order(said, *(re.escape(it).replace(r"\.\.\.", TASK_ID) for it in lines))

    def jobs(self, *words):
        done = run_hopstep("jobs", "--json", *words, cluster=self.cluster)
        return json.loads(done.stdout)["jobs"]

    def booked(self):
        with contextlib.closing(sqlite3.connect(self.folder / "desk.db")) as db:
            return dict(db.execute("select * from booking"))


@pytest.fixture
def desk(tmp_path):
    desk, front = Desk(tmp_path), None
    try:
        desk.run("mkdir /tmp/desk")
        (desk.folder / "desk.py").write_text(desk.block("py", "import sqlite3"))
        (desk.folder / "front.py").write_text(desk.block("py", "import itertools"))
        start = desk.block("sh", "python front.py")
        front = desk.shell(f"{start}echo $!").strip()
        eventually(lambda: sum(it["state"] != "running" for it in desk.jobs("--saved")) == 8)
        desk.job = desk.jobs("--finished", ORDER)[0]["job_id"]
        desk.run("mkdir fix")
        yield desk
        assert "3 nodes stopped" in desk.shell(desk.block("sh", "kill").replace("$!", front))
        front = None
    finally:
        subprocess.run(["sh", "-c", f"kill {front}" if front else ":"], check=False)
        run_hopstep("down", "--dir", desk.folder / "cluster", check=False)


def assert_has_rows(output, table):
    rows = table.splitlines()[1:]
    assert_in_order(output, *(".*".join(map(re.escape, row.split())) for row in rows))


def test_its_commands_do_what_it_shows(desk):
    assert_has_rows(desk.run("hopstep jobs --finished"), desk.block("text", "MACHINE"))
    for transcript in examples(GUIDE, "text", "$ hopstep debug"):
        desk.play(transcript)
    assert "Starting in quote" in debug(None, "", "--job", "ferry.job", cwd=desk.folder)
    assert_has_rows(desk.run("hopstep jobs --saved --state failed\n"), desk.block("text", "STATE"))
    assert len(desk.booked()) == 6
    assert desk.run("hopstep jobs --saved --state failed |").endswith(desk.block("text", "40480"))
    eventually(lambda: len(desk.booked()) == 8)


def test_an_editor_and_python_do_the_same_as_far_as_the_role_allows(desk, tmp_path):
    def issue(role):
        words = "credentials", "issue", role, f"--role={role}", "--out", tmp_path / role
        run_hopstep(*words, cluster=desk.cluster)
        return tmp_path / role / "cluster.json"

    engineer, oncall = issue("engineer"), issue("oncall")
    late, early = (it["job_id"] for it in desk.jobs("--saved", "--state=failed"))
    commands = [f"open {desk.job}", "catch quote copy", f"retry {early} --code fix"]
    said = debug(engineer, "\n".join([*commands, "jobs --saved"]), cwd=desk.folder)
    assert len(re.findall(r"\*\*\* .*oncall role", said)) == 3 and "O-40123" not in said

    with contextlib.closing(Editor(oncall)) as editor:
        editor.start("attach", open=desk.job, cwd=str(desk.folder))
        editor.ask("configurationDone")
        editor.stopped("entry", desk.folder / "desk.py")

        def console(command):
            return editor.ask("evaluate", expression=command, context="repl")["result"]

        assert desk.job in console(f":jobs --finished {ORDER}")
        console(":rerun fix")
        editor.ask("continue", threadId=editor.event("stopped")["threadId"], singleThread=True)
        editor.take(lambda it: "quote returned 40480;" in it.get("body", {}).get("output", ""))
        assert late in console(":jobs --saved --state failed")
        new, taken = console(f":retry {late} --code fix").splitlines()
        assert taken.endswith("fix: desk.py")

    with connected(oncall), Session() as s:
        [job] = s.jobs(labels={"order": "O-40123"}, finished=True)
        assert s.open(job.job_id).until(19).back("fuel", PATIENCE).retval == "528000"
        assert hopstep.job(new).result(PATIENCE) == desk.booked()["O-40127"] == 60720
        assert hopstep.job(early).retry(code=desk.folder / "fix").result(PATIENCE) == 40480
