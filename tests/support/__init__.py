"""What the end-to-end tests share: real clusters, subprocesses, waiting, and source markers."""

from .cluster import Cluster, Node
from .manual import PAGES, ROOT, examples
from .processes import (
    HOPSTEP,
    environment,
    is_running,
    run_hopstep,
    run_script,
    signal_machine,
    suspend,
)
from .sessions import launch, pausing, stop_in
from .source import line_of, location_of
from .waiting import PATIENCE, eventually

__all__ = [
    "HOPSTEP",
    "PAGES",
    "PATIENCE",
    "ROOT",
    "Cluster",
    "Node",
    "environment",
    "eventually",
    "examples",
    "is_running",
    "launch",
    "line_of",
    "location_of",
    "pausing",
    "run_hopstep",
    "run_script",
    "signal_machine",
    "stop_in",
    "suspend",
]
