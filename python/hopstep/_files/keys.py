"""Which of Redis' commands write. The server says so itself."""

import functools
import inspect
import os
from collections.abc import Callable
from typing import Any

from hopstep import _core

# Each takes the words of a command, or sends those of a pipeline.
_SENDERS = "Redis.execute_command", "Pipeline.immediate_execute_command", "Pipeline.execute"

# By command: itself if it writes, and those of its subcommands that do.
_writers: dict[str, set[str]] = {"command": set()}


def guard(module: Any, is_due: Callable[[], bool], judge: Callable[[str], object]) -> None:
    """`judge` is given each write that comes while `is_due`."""
    for kind, _, method in (it.partition(".") for it in _SENDERS):
        cls = getattr(module, kind)
        _core.replace_method(cls, method, _checking(module, getattr(cls, method), is_due, judge))


def _checking(
    module: Any, send: Any, is_due: Callable[[], bool], judge: Callable[[str], object]
) -> Any:
    def commands(owner: Any, args: tuple[Any, ...]) -> list[list[str]]:
        sent = [it[0] for it in owner.command_stack] if send.__name__ == "execute" else [args]
        return [*filter(None, map(_words, sent))]

    def ask(owner: Any, name: str) -> Any:
        is_pipeline = isinstance(owner, module.Pipeline)
        client = module.Redis(connection_pool=owner.connection_pool) if is_pipeline else owner
        return client.execute_command("COMMAND INFO", name)

    def check(words: list[str]) -> None:
        for it in _writers[words[0]] & {words[0], "|".join(words[:2])}:
            judge(f"the Redis command {it.replace('|', ' ')}")

    def checked(self: Any, /, *args: Any, **options: Any) -> Any:
        for words in commands(self, args) if is_due() else ():
            try:
                if words[0] not in _writers:
                    _writers[words[0]] = _writes(ask(self, words[0]))
            # A proxy or an access list may withhold it.
            except module.ResponseError:
                _writers[words[0]] = set()
            check(words)
        return send(self, *args, **options)

    async def awaited(self: Any, /, *args: Any, **options: Any) -> Any:
        for words in commands(self, args) if is_due() else ():
            try:
                if words[0] not in _writers:
                    _writers[words[0]] = _writes(await ask(self, words[0]))
            except module.ResponseError:
                _writers[words[0]] = set()
            check(words)
        return await send(self, *args, **options)

    return functools.wraps(send)(awaited if inspect.iscoroutinefunction(send) else checked)


def _words(args: tuple[Any, ...]) -> list[str]:
    texts = [os.fsdecode(it) if isinstance(it, str | bytes) else "" for it in args[:2]]
    return " ".join(texts).lower().split()


def _writes(reply: list[Any]) -> set[str]:
    """An entry has a name, an arity and flags, and from Redis 7 its subcommands' as the tenth."""
    entries = [*filter(None, reply)]
    entries += [each for it in entries if it[9:] for each in it[9]]
    return {os.fsdecode(it[0]).lower() for it in entries if "write" in map(os.fsdecode, it[2])}
