"""Imports a client's modules from its code bundle. Their code keeps the client's paths."""

import _posixsubprocess
import errno
import functools
import io
import linecache
import os
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from importlib.machinery import (
    EXTENSION_SUFFIXES,
    ExtensionFileLoader,
    FileFinder,
    ModuleSpec,
    PathFinder,
    SourceFileLoader,
)
from importlib.util import decode_source, spec_from_file_location
from pathlib import PosixPath
from types import CodeType, ModuleType
from typing import Any

from hopstep import _core
from hopstep._files import counts, handlers, set_ups, tables
from hopstep._files import worker as _files
from hopstep._modules import _copy_paths, _restore
from hopstep._process import _variables
from hopstep._saved import v0_4
from hopstep._workers import _numba
from hopstep.exceptions import StateError

_bundle: _core.Bundle
is_in_working_dir = False
# Those that were on the path for the bundle, or as one of its imports ended.
_folders: set[str] = set()
_read_lines_from_disk = linecache.updatecache


class _Resource(PosixPath):
    """A file of a shipped package. One that stayed at home is a link to the client's path."""

    def is_file(self, **options: bool) -> bool:
        return super().is_file(**options) or (self.is_symlink() and not super().exists())

    def exists(self, **options: bool) -> bool:
        return super().exists(**options) or self.is_symlink()

    def open(self, *args: Any, **kwargs: Any) -> Any:
        if self.is_symlink() and not super().exists():
            problem = (
                "This file stayed with the client: name its package in runtime_env's py_modules"
            )
            raise FileNotFoundError(errno.ENOENT, problem, os.readlink(self))
        return super().open(*args, **kwargs)


class _Loader(SourceFileLoader):
    def __init__(self, name: str, location: str, clients_path: str) -> None:
        super().__init__(name, location)
        self._clients_path = clients_path

    def get_data(self, path: str) -> bytes:
        data = _bundle.read(self._clients_path if path == self.path else path)
        return _Resource(path).read_bytes() if data is None else data

    def get_code(self, fullname: str) -> CodeType:
        """Never from `__pycache__`, which may be another version's."""
        path = self._clients_path
        return _core.unfenced(
            lambda: _bundle.code(path, lambda: self.source_to_code(self.get_data(self.path), path))
        )

    def exec_module(self, module: ModuleType) -> None:
        name = self.name
        with (
            handlers.importing(name),
            counts.importing(module),
            _files.importing(name),
            tables.importing(),
            v0_4.importing(name),
            _restore.importing(module, name),
            _files.fencing(name),
        ):
            super().exec_module(module)
        set_ups.renew()
        set_ups.fence(module, self._clients_path)
        _folders.update(sys.path)

    def get_resource_reader(self, name: str) -> Any:  # type: ignore[override]
        return _Resources(os.path.dirname(self._clients_path))


class _Resources:
    def __init__(self, folder: str) -> None:
        self._folder = folder

    def files(self) -> _Resource:
        _bundle.write(True)
        return _Resource(_bundle.locate(self._folder))


def _location(path: str, is_in_package: bool) -> str:
    """Where code finds what is at the client's `path`: there, unless only our copy would do."""
    if _bundle.is_asked_for(path) or (is_in_package and not os.path.exists(path)):
        _bundle.write(True)
        return _bundle.locate(path)
    return path


def _spec(name: str, path: str) -> ModuleSpec | None:
    is_package = os.path.basename(path) == "__init__.py"
    location = _location(path, is_package or "." in name)
    if is_package:
        _Folder(os.path.dirname(path), os.path.dirname(location))
    if location != path and not os.path.exists(path):
        _copy_paths.folders.add(os.path.dirname(location))
    return spec_from_file_location(name, location, loader=_Loader(name, location, path))


class _Finder:
    @staticmethod
    def find_spec(
        name: str, path: Sequence[str] | None, target: object = None
    ) -> ModuleSpec | None:
        found = _bundle.module(name)
        if found is None:
            return None
        clients_path, is_file = found
        # The task may have put another folder first.
        is_added = sys.path and sys.path[0] not in _folders and os.path.isabs(sys.path[0])
        if is_added and not path and name not in _restore._state.imported:
            ours = map(os.path.realpath, (clients_path, _bundle.locate(clients_path)))
            first = PathFinder.find_spec(name, sys.path[:1])
            if first and first.origin and os.path.realpath(first.origin) not in ours:
                return first
            if not (os.path.exists(sys.path[0]) or _is_shipped_from(sys.path[0], clients_path)):
                _files.refuse(
                    StateError(
                        f"the task has put {sys.path[0]} first on sys.path, and this node lacks "
                        f"it, so {name} may not be the module that the client would import. "
                        "Import it at the top of its module"
                    )
                )
        # An installed package has won over the bare folder that holds this file.
        if is_file and path and not any(map(_is_ours, path)) and PathFinder.find_spec(name, path):
            return None
        return _spec(name, clients_path) if is_file else _namespace(name, clients_path, path)


def _is_shipped_from(folder: str, path: str) -> bool:
    inside = os.path.normpath(folder) + os.sep
    return path.startswith(inside) or os.fspath(_bundle.locate(path)).startswith(inside)


def _is_ours(folder: str) -> bool:
    return type(sys.path_importer_cache.get(folder)) is _Folder or "-packages/" not in folder


def _namespace(name: str, folder: str, path: Sequence[str] | None) -> ModuleSpec:
    """As in Python, an installed package wins over a bare folder, and installed parts join it."""
    location, ours = _location(folder, True), _bundle.locate("")
    others = [it for it in (sys.path if path is None else path) if not it.startswith(ours)]
    installed = PathFinder.find_spec(name, others) if "." not in name or others else None
    if installed is not None and installed.loader is not None:
        return installed
    parts = (installed and installed.submodule_search_locations) or []
    spec = ModuleSpec(name, None, is_package=True)
    spec.submodule_search_locations = [location, *(it for it in parts if it != location)]
    _Folder(folder, location)
    return spec


class _Folder:
    """One of the client's folders. What this machine has at its path may be stale, so of that only
    compiled modules count."""

    def __init__(self, clients_path: str, location: str) -> None:
        self.path, self._clients_path = location, clients_path
        self._compiled = FileFinder(location, (ExtensionFileLoader, EXTENSION_SUFFIXES))
        sys.path_importer_cache[location] = self

    def find_spec(self, name: str, target: ModuleType | None = None) -> ModuleSpec | None:
        path = _bundle.module_in(self._clients_path, name.rpartition(".")[2])
        return _spec(name, path) if path else self._compiled.find_spec(name, target)

    def iter_modules(self, prefix: str = "") -> Iterator[tuple[str, bool]]:
        """For pkgutil."""
        for name, path in _bundle.modules_in(self._clients_path).items():
            yield prefix + name, os.path.basename(path) == "__init__.py"

    def invalidate_caches(self) -> None:
        self._compiled.invalidate_caches()


def _read_lines(filename: str, module_globals: dict[str, Any] | None = None) -> list[str]:
    text = _bundle.read(filename)
    if text is None:
        return _read_lines_from_disk(filename, module_globals)
    lines = io.StringIO(decode_source(text).removesuffix("\n") + "\n").readlines()
    # With no time of change, linecache never looks at the disk for it.
    linecache.cache[filename] = (len(text), None, lines, filename)
    return lines


def _start_process(fork_exec: Callable[..., int], *args: Any) -> int:
    """A pool's new interpreter imports from our `sys.path`, so the files must be there."""
    _bundle.write(False)
    return fork_exec(*args)


def set_variables(variables: Mapping[str, str]) -> None:
    os.environ.update(variables)
    _variables.fixed.update(variables)
    if bundle := _core.installed_bundle():
        _variables.mentioned.update(it for it in variables if bundle.mentions(it, False))


def enter(bundle: _core.Bundle) -> None:
    """In a new worker."""
    global _bundle, is_in_working_dir
    _bundle = bundle
    set_variables(bundle.env_vars)
    # The client has its own modules under these names.
    if shadowed := {name for name in bundle.top_levels() if name in sys.modules}:
        for name in [name for name in sys.modules if name.partition(".")[0] in shadowed]:
            del sys.modules[name]
    if bundle.working_dir is not None:
        os.chdir(_location(bundle.working_dir, True))
        is_in_working_dir = True
    sys.path[:0] = [_Folder(root, bundle.locate(root)).path for root in bundle.roots()]
    _folders.update(sys.path)
    sys.meta_path.insert(sys.meta_path.index(PathFinder), _Finder)
    linecache.updatecache = _read_lines
    _numba.install(bundle.has)
    _posixsubprocess.fork_exec = functools.partial(_start_process, _posixsubprocess.fork_exec)
