"""The cases of wide.py that debug a script from the terminal and from an editor."""

import itertools
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from typing import Any

import wide_program
from wide_measures import scaled, timed

HOPSTEP = [sys.executable, "-m", "hopstep"]
LISTS = 10, 1_000_000


def terminal() -> None:
    import pexpect  # type: ignore[import-untyped]

    for size in LISTS:
        count = scaled(size)
        commands = {
            "break price": "price",
            "continue": "lanes = list",
            "next": "ref = quote",
            "locals": "[0, 1",
            "into": "return 3 * km",
            "where": "price",
            "follow": "return hopstep.get",
            "p sum(lanes)": str(sum(range(count))),
            "back ref": "return 3 * km",
        }
        words = [*HOPSTEP[1:], "debug", wide_program.__file__, str(count)]
        with tempfile.TemporaryDirectory() as history:
            variables = os.environ | {"TERM": "dumb", "NO_COLOR": "1", "XDG_STATE_HOME": history}
            with timed(f"terminal, {size:,} items: first prompt"):
                screen = pexpect.spawn(sys.executable, words, env=variables, encoding="utf-8")
                screen.expect_exact("(hopstep) ")
            with screen:
                screen.delaybeforesend = None
                for command, answer in commands.items():
                    with timed(f"terminal, {size:,} items: {command}"):
                        screen.sendline(command)
                        for text in command, answer, "(hopstep) ":
                            screen.expect_exact(text)
                screen.sendline("quit")
                screen.expect_exact(f"priced at {3 * count}")
                screen.expect(pexpect.EOF)


class Editor:
    def __init__(self, adapter: subprocess.Popen[bytes]) -> None:
        assert adapter.stdin and adapter.stdout
        self._input, self._output = adapter.stdin, adapter.stdout
        self._numbers = itertools.count(1)
        self._unread: list[Any] = []

    def _take(self, is_wanted: Callable[[Any], bool]) -> Any:
        while not (found := next(filter(is_wanted, self._unread), None)):
            length = int(self._output.readline().split(b":")[1])
            self._output.readline()
            self._unread.append(json.loads(self._output.read(length)))
        self._unread.remove(found)
        return found

    def ask(self, command: str, **arguments: object) -> Any:
        number = next(self._numbers)
        request = {"type": "request", "seq": number, "command": command, "arguments": arguments}
        body = json.dumps(request).encode()
        self._input.write(b"Content-Length: %d\r\n\r\n%s" % (len(body), body))
        self._input.flush()
        response = self._take(lambda it: it.get("request_seq") == number)
        assert response["success"], response
        return response.get("body")

    def event(self, name: str) -> Any:
        return self._take(lambda it: it.get("event") == name).get("body")

    def move(self, command: str, thread: int, function: str) -> tuple[int, int]:
        """The thread and the frame in which it lands."""
        self.ask(command, threadId=thread)
        thread = self.event("stopped")["threadId"]
        frame = self.ask("stackTrace", threadId=thread)["stackFrames"][0]
        assert frame["name"].startswith(function), frame
        return thread, frame["id"]

    def variables(self, parent: Any, **page: object) -> list[Any]:
        rows = self.ask("variables", variablesReference=parent["variablesReference"], **page)
        return list(rows["variables"])


def editor() -> None:
    pipe = subprocess.PIPE
    for size in LISTS:
        count, name = scaled(size), f"editor, {size:,} items"
        with subprocess.Popen([*HOPSTEP, "dap"], stdin=pipe, stdout=pipe) as adapter:
            dap = Editor(adapter)
            with timed(f"{name}: launch to a breakpoint"):
                dap.ask("initialize", adapterID="hopstep")
                dap.ask("launch", program=wide_program.__file__, args=[str(count)])
                dap.event("initialized")
                dap.ask("setFunctionBreakpoints", breakpoints=[{"name": "price"}])
                thread, frame = dap.move("configurationDone", 0, "price")
            with timed(f"{name}: next"):
                thread, frame = dap.move("next", thread, "price")
            with timed(f"{name}: variables"):
                rows = dap.variables(dap.ask("scopes", frameId=frame)["scopes"][0])
            (lanes,) = (row for row in rows if row["name"] == "lanes")
            with timed(f"{name}: the last item"):
                page = dap.variables(lanes, start=count - 1, count=1)
            assert page[-1]["value"] == str(count - 1)
            for step, function in ("stepIn", "quote"), ("stepOut", "price"):
                with timed(f"{name}: {step}"):
                    thread, frame = dap.move(step, thread, function)
            dap.ask("continue", threadId=thread)
            assert dap.event("exited")["exitCode"] == 0
            printed = ""
            while f"priced at {3 * count}" not in printed:
                printed += dap.event("output")["output"]
