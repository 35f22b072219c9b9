"""The programs that the front ends debug, and a DAP client."""

import contextlib
import json
import queue
import re
import subprocess
import sys
import threading
from pathlib import Path

from support import HOPSTEP, PATIENCE, environment, eventually, line_of, run_hopstep

PROGRAMS = Path(__file__).parent / "programs"
ROUTES, LEGS, TROUBLE = (PROGRAMS / name for name in ("routes.py", "legs.py", "trouble.py"))
TASK_ID = r"[0-9a-f]{16}-[0-9a-f]+"


def at(file: Path, marker: str) -> str:
    return f"{file.name}:{line_of(file, marker)}"


def debug(cluster, commands: str, *args: object, cwd: Path = PROGRAMS, code: int = 0) -> str:
    """The transcript of `hopstep debug ARGS` with these commands piped in."""
    done = run_hopstep("debug", *args, cluster=cluster, input=commands, cwd=cwd, check=False)
    assert done.returncode == code, done.stdout + done.stderr
    return done.stdout


def assert_in_order(transcript: str, *patterns: str) -> None:
    start = 0
    for pattern in patterns:
        found = re.compile(pattern, re.MULTILINE).search(transcript, start)
        assert found, f"no {pattern!r} after {transcript[:start][-60:]!r} in:\n{transcript}"
        start = found.end()


def listed(cluster, *command: object) -> list[dict]:
    return json.loads(run_hopstep(*command, "--json", cluster=cluster).stdout)[command[0]]


@contextlib.contextmanager
def gated_job(cluster, folder: Path, program: Path = TROUBLE):
    """Gives the id of an undebugged job that runs until `folder/open` exists."""
    command = [sys.executable, program, "gated"]
    with subprocess.Popen(
        command, env=environment(cluster), cwd=folder, stdout=subprocess.PIPE, text=True
    ) as client:
        try:
            jobs = eventually(
                lambda: [
                    job
                    for job in listed(cluster, "jobs")
                    if (job["function"], job["state"]) == ("gated", "running")
                ]
            )
            yield jobs[0]["job_id"]
            (folder / "open").touch()
            assert "result opened" in client.communicate(timeout=PATIENCE)[0]
        finally:
            client.kill()


class Editor:
    """Speaks to `hopstep dap`, and keeps every event that it has not been asked for yet."""

    def __init__(self, cluster=None) -> None:
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(
            [*HOPSTEP, "dap"], env=environment(cluster), stdin=pipe, stdout=pipe, stderr=pipe
        )
        self.output = ""
        self.unread: list[dict] = []
        self._seq = 0
        self._incoming: queue.Queue[dict] = queue.Queue()
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self) -> None:
        stream = self.process.stdout
        while header := stream.readline():
            stream.readline()
            self._incoming.put(json.loads(stream.read(int(header.split(b":")[1]))))

    def close(self) -> None:
        self.process.stdin.close()
        try:
            self.process.wait(PATIENCE)
        finally:
            self.process.kill()

    def write(self, data: bytes) -> None:
        self.process.stdin.write(data)
        self.process.stdin.flush()

    def write_frame(self, body: bytes) -> None:
        self.write(b"Content-Length: %d\r\n\r\n%s" % (len(body), body))

    def take(self, wanted) -> dict:
        """The oldest message that `wanted` accepts."""
        while not (found := next(filter(wanted, self.unread), None)):
            try:
                message = self._incoming.get(timeout=PATIENCE)
            except queue.Empty:
                raise AssertionError(f"still waiting, after {self.unread}") from None
            if message.get("event") == "output":
                self.output += message["body"]["output"]
            self.unread.append(message)
        self.unread.remove(found)
        return found

    def response(self, command: str, **arguments: object) -> dict:
        self._seq += 1
        message = {"type": "request", "seq": self._seq, "command": command, "arguments": arguments}
        self.write_frame(json.dumps(message).encode())
        return self.take(lambda message: message.get("request_seq") == self._seq)

    def ask(self, command: str, **arguments: object) -> dict:
        response = self.response(command, **arguments)
        assert response["success"], response
        return response.get("body")

    def event(self, name: str) -> dict:
        return self.take(lambda message: message.get("event") == name).get("body")

    def start(self, request: str, breakpoints=(), **arguments: object) -> None:
        """Each breakpoint is a file, a marker, and maybe a dict of more fields."""
        self.ask("initialize", adapterID="hopstep")
        self.ask(request, **arguments)
        self.event("initialized")
        for file, marker, *more in breakpoints:
            self.break_at(file, {"line": line_of(file, marker), **dict(*more)})

    def launch(self, program: Path, *breakpoints, **arguments: object) -> None:
        self.start("launch", breakpoints, program=str(program), **arguments)
        self.ask("configurationDone")

    def break_at(self, file: Path, *breakpoints: dict) -> list[dict]:
        source = {"path": str(file)}
        return self.ask("setBreakpoints", source=source, breakpoints=breakpoints)["breakpoints"]

    def stopped(self, reason: str, file: Path, marker: str | None = None) -> dict:
        """The next stop: its event, with the stack as `frames` and its top's id as `frameId`."""
        stop = self.event("stopped")
        frames = self.ask("stackTrace", threadId=stop["threadId"])["stackFrames"]
        assert (stop["reason"], frames[0]["source"]["name"]) == (reason, file.name), (stop, frames)
        assert marker is None or frames[0]["line"] == line_of(file, marker), frames
        return {**stop, "frames": frames, "frameId": frames[0]["id"]}

    def evaluate(self, stop: dict, expression: str) -> str:
        return self.ask("evaluate", expression=expression, frameId=stop["frameId"])["result"]

    def variables(self, reference: int, **paging: object) -> dict[str, dict]:
        rows = self.ask("variables", variablesReference=reference, **paging)["variables"]
        return {row["name"]: row for row in rows}

    def locals(self, frame: dict) -> dict[str, dict]:
        scope = self.ask("scopes", frameId=frame["id"])["scopes"][0]
        return self.variables(scope["variablesReference"])

    def thread_names(self) -> dict[int, str]:
        return {thread["id"]: thread["name"] for thread in self.ask("threads")["threads"]}

    def ends_with(self, text: str, code: int = 0) -> None:
        assert self.event("exited")["exitCode"] == code, self.output
        self.event("terminated")
        assert text in self.output
