"""What the end-to-end tests share: real clusters, subprocesses, waiting, and source markers."""

from .cluster import Cluster, Node
from .manual import PAGES, ROOT, examples
from .processes import HOPSTEP, environment, is_running, run_hopstep, run_script
from .source import line_of, location_of
from .waiting import eventually

__all__ = [
    "HOPSTEP",
    "PAGES",
    "ROOT",
    "Cluster",
    "Node",
    "environment",
    "eventually",
    "examples",
    "is_running",
    "line_of",
    "location_of",
    "run_hopstep",
    "run_script",
]
