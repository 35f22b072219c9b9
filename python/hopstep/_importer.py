"""Imports a client's modules from its code bundle, under the paths that the client has."""

import io
import linecache
import os
import sys
from collections.abc import Sequence
from importlib.machinery import (
    EXTENSION_SUFFIXES,
    ExtensionFileLoader,
    FileFinder,
    ModuleSpec,
    PathFinder,
    SourceFileLoader,
)
from importlib.util import decode_source, spec_from_file_location
from types import CodeType
from typing import Any

from hopstep import _core

_read_lines_from_disk = linecache.updatecache


class _Loader(SourceFileLoader):
    def get_data(self, path: str) -> bytes:
        text = _core.bundled_file(path)
        return super().get_data(path) if text is None else text

    def get_code(self, fullname: str) -> CodeType:
        """Never from a cached file, which may be another version's."""
        return self.source_to_code(self.get_data(self.path), self.path)


class _Finder:
    @staticmethod
    def find_spec(
        name: str, path: Sequence[str] | None, target: object = None
    ) -> ModuleSpec | None:
        found = _core.bundled_module(name)
        if found is None:
            return None
        location, text = found
        if text is None:
            return _namespace_package(name, location, path)
        spec = spec_from_file_location(name, location, loader=_Loader(name, location))
        if os.path.basename(location) == "__init__.py":
            _hide_sources(os.path.dirname(location))
        return spec


def _namespace_package(name: str, folder: str, path: Sequence[str] | None) -> ModuleSpec:
    """As in Python, an installed package wins over a bare folder, and installed parts join it."""
    installed = PathFinder.find_spec(name, path)
    if installed is not None and installed.loader is not None:
        return installed
    others = (installed and installed.submodule_search_locations) or []
    spec = ModuleSpec(name, None, is_package=True)
    spec.submodule_search_locations = [folder, *(other for other in others if other != folder)]
    _hide_sources(folder)
    return spec


def _hide_sources(folder: str) -> None:
    """What this machine has at the client's path may be stale. Only compiled modules count."""
    sys.path_importer_cache[folder] = FileFinder(folder, (ExtensionFileLoader, EXTENSION_SUFFIXES))


def _read_lines(filename: str, module_globals: dict[str, Any] | None = None) -> list[str]:
    text = _core.bundled_file(filename)
    if text is None:
        return _read_lines_from_disk(filename, module_globals)
    lines = io.StringIO(decode_source(text).removesuffix("\n") + "\n").readlines()
    # With no time of change, linecache never looks at the disk for it.
    linecache.cache[filename] = (len(text), None, lines, filename)
    return lines


def install() -> None:
    sys.meta_path.insert(sys.meta_path.index(PathFinder), _Finder)
    linecache.updatecache = _read_lines
