"""All that only the jobs and results which earlier releases saved need.

Their pickles name this package's modules as they were before it had folders.
"""

import importlib
import os
from importlib.machinery import ModuleSpec
from types import ModuleType

_PACKAGE = os.path.dirname(os.path.dirname(__file__))
_RENAMED = {"_state": "_saved.v0_4", "_outputs": "_saved.v0_5"}


def _home(old: str) -> str | None:
    folders = "_modules", "_pickles", "_process", "_workers"
    found = (f"{it}.{old}" for it in folders if os.path.exists(f"{_PACKAGE}/{it}/{old}.py"))
    return next(found, _RENAMED.get(old))


class OldNames:
    @classmethod
    def find_spec(cls, name: str, path: object, target: object = None) -> ModuleSpec | None:
        package, _, old = name.partition(".")
        home = package == "hopstep" and _home(old)
        return ModuleSpec(name, cls, loader_state=home) if home else None  # type: ignore[arg-type]

    @staticmethod
    def create_module(spec: ModuleSpec) -> None:
        return None

    @staticmethod
    def exec_module(module: ModuleType) -> None:
        assert module.__spec__
        for home in module.__spec__.loader_state, "_saved.v0_5":
            names = vars(importlib.import_module(f"hopstep.{home}"))
            vars(module).update({name: it for name, it in names.items() if name[:2] != "__"})
