"""The known breaks of docs/promises.md, so that a new one stands out. They still fail a run."""

from .history import History, Pause
from .record import Row

COPIED = "a_paused_task_stands_still_and_is_not_copied"
TIMED_OUT = "callers_of_a_paused_task_wait"


def known_break(history: History, rule: str, case: object) -> str | None:
    return _second_copy(history, rule, *case) if rule in (COPIED, TIMED_OUT) else None


def _retries(history: History, label: str) -> list[float]:
    return [row.at for row in history.restarts(label) if row.role in ("route", "leg")]


def _second_copy(history: History, rule: str, pause: Pause, row: Row) -> str | None:
    """The callers of a copy do not wait on the pause, so their timeouts belong to it too."""
    retries = [at for at in _retries(history, pause.label) if at < row.at]
    if not retries or (row.task, row.attempt) == (pause.task, pause.attempt):
        return None
    caught = history.visit(pause.label).mode == "caught"
    keyless = history.habit(pause.label, "launch") == "submit"
    if caught and keyless:
        return "a caught job with no key is submitted again"
    if caught and min(retries) < pause.begun:
        return "a catch takes what a replaced attempt has left"
    launches = (it.at for it in history.of("launch", pause.label) if row.task in it.children)
    if keyless and rule == COPIED and any(at < pause.begun for at in launches):
        return "a replaced attempt's job stops after its twin was submitted"
    return None
