"""The client's locale, which decides how numbers, money and dates read, and how text sorts."""

import _locale
import contextlib
import functools
from collections.abc import Callable, Iterator
from typing import Any

# The encoding and the language of messages belong to each machine.
_CATEGORIES = _locale.LC_COLLATE, _locale.LC_MONETARY, _locale.LC_NUMERIC, _locale.LC_TIME
_FIRST = ("C",) * len(_CATEGORIES)
_READERS = {"localeconv": (1, 2), "strcoll": (0,), "strxfrm": (0,)}

Locale = tuple[str, ...]

# In a client: that in which each module's import began, if it was not the first.
_of_imports: dict[str, Locale] = {}


def now() -> Locale:
    return tuple(map(_locale.setlocale, _CATEGORIES))


glance = functools.partial(_locale.setlocale, _locale.LC_ALL)


def note_import(name: str) -> None:
    if (locale := now()) != _FIRST:
        _of_imports[name] = locale


def describe() -> dict[str, Locale]:
    """By module. The empty name is for the launch."""
    return {"": now(), **_of_imports} if _of_imports or now() != _FIRST else {}


def choose(locale: Locale) -> None:
    for category, name in zip(_CATEGORIES, locale, strict=True):
        with contextlib.suppress(_locale.Error):  # type: ignore[attr-defined]
            _locale.setlocale(category, name)


def apply(theirs: Locale) -> None:
    """If this node lacks it, only the tasks that ask for its rules fail."""
    import locale

    choose(theirs)
    ours = now()
    for reader, places in _READERS.items():
        if lacking := [theirs[it] for it in places if ours[it] != theirs[it]]:
            setattr(locale, reader, _refusing(getattr(locale, reader), ours, lacking[0]))


def _refusing(read: Callable[..., Any], ours: Locale, lacking: str) -> Callable[..., Any]:
    def refuse(*args: object) -> Any:
        # A task may have chosen another.
        if now() == ours:
            raise RuntimeError(f"the client's locale is {lacking}: install that on this node")
        return read(*args)

    return refuse


@contextlib.contextmanager
def of_import(locales: dict[str, Locale], module: str) -> Iterator[None]:
    before = now()
    choose(locales.get(module, _FIRST))
    during = now()
    try:
        yield
    finally:
        # The module that imports it goes on in the one that it has chosen.
        if now() == during:
            choose(before)
