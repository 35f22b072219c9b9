"""The known breaks of docs/promises.md, so that a new one stands out. They still fail a run."""

from .history import History, Pause
from .record import Row

COPIED = "a_paused_task_stands_still_and_is_not_copied"
TIMED_OUT = "callers_of_a_paused_task_wait"


def known_break(history: History, rule: str, case: object) -> str | None:
    return _second_copy(history, *case) if rule in (COPIED, TIMED_OUT) else None


def _retries(history: History, label: str) -> list[float]:
    return [row.at for row in history.restarts(label) if row.role in ("route", "leg")]


def _second_copy(history: History, pause: Pause, row: Row) -> str | None:
    """The callers of a copy do not wait on the pause, so their timeouts belong to it too."""
    retries = [at for at in _retries(history, pause.label) if at < row.at]
    if not retries or (row.task, row.attempt) == (pause.task, pause.attempt):
        return None
    caught = history.visit(pause.label).mode == "caught"
    keyless = history.habit(pause.label, "launch") == "submit"
    if caught and not keyless and min(retries) < pause.begun:
        return "a catch takes what a replaced attempt has left"
    return None
