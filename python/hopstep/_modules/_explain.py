"""Says what a launch would send."""

import os
from types import ModuleType
from typing import Any

from hopstep import _core
from hopstep._core import Shape
from hopstep._modules import _declared

_SETTINGS = {
    "folder": "the working folder",
    "recursion_limit": "the recursion limit",
    "warning_filters": "the warning filters",
    "decimal": "decimal's context",
    "numpy_errors": "numpy's seterr",
    "loggers": "the loggers' levels and formats",
    "locales": "the locale",
}


class _Text(str):
    """A prompt shows its lines."""

    __repr__ = str.__str__


def explain(function: object) -> str:
    """Which module state a launch of this function would send now, and which is the worker's own.

    It names any `StateError` that the task would get before it runs. It shows no values, launches
    nothing and needs no cluster.
    """
    from hopstep._process import _settings

    if _core.installed_bundle():
        raise RuntimeError("explain() is for a client: a task's children get the state that it has")
    verdict, modules, patches, own = _core.survey_state(function)
    scripts = {"The script's, copied with the function": sorted({*own})}
    if _declared.is_fresh:
        return _lines({"The worker's own": ['every module, as module_state is "fresh"']} | scripts)
    sent = [
        f"{home}.{name}" + _remark(module, name)
        for home, module, names, _ in modules
        for name in names or ()
        if f"{home}.{name}" not in verdict.reasons
        and (_is_changed(module, name) or not _is_code(vars(module).get(name)))
    ]
    sent += [f"{library}.{name} (patched)" for library, name, _ in patches]
    if settings := _settings.describe():
        sent += [f"the variable {os.fsdecode(it)}" for it in settings.variables]
        sent += [text for field, text in _SETTINGS.items() if getattr(settings, field)]
        sent += [".".join(it) if it[1:] else f"{it[0]}'s options" for it in settings.options or ()]
    unnamed = [f"{home}.{name}" for home, _, _, changed in modules for name in changed]
    return _lines(
        {
            "StateError": verdict.errors,
            "The client's": sent,
            "The worker's own": [f"{it}: {why}" for it, why in sorted(verdict.reasons.items())],
            **scripts,
            "Changed, but not sent, as the code does not name them": unnamed,
        }
    )


def _lines(sections: dict[str, list[str]]) -> str:
    parts = ["\n  ".join([f"{title}:", *rows]) for title, rows in sections.items() if rows]
    return _Text("\n".join(parts) or "It uses no module state.")


def _remark(module: ModuleType, name: str) -> str:
    from hopstep._modules import _rule

    if not _is_changed(module, name):
        return ""
    if _core.origin_of(value := vars(module).get(name)) and not _rule.is_data(value):
        return " (only its settings: the rest is the worker's own)"
    return " (changed since the import)"


def _is_code(value: object) -> bool:
    is_defined = _core.shape_of(value) in (Shape.FUNCTION, Shape.WRAPPER)
    return is_defined or issubclass(type(value), type | ModuleType)


def _is_changed(module: ModuleType, name: str) -> bool:
    value: Any = vars(module).get(name)
    home, origin = _core.origin_of(module), _core.origin_of(value)
    if home and f".{name}" in home.changes(module):
        return not issubclass(type(value), ModuleType)
    is_inside = origin and not issubclass(type(value), ModuleType) and origin.changes(value)
    return bool(is_inside) or not _core.is_untouched(value)
