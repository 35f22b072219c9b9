"""What a mended bundle tells its workers, and what probes answer. Saved jobs store an `Order`."""

import hashlib
from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

# A module's name, and then steps such as `.name` and `['key']`.
Path = tuple[str, ...]


# Steps that a text does not spell out, and what a library's method does to its object.
ANY_ATTRIBUTE, ANY_ITEM, ONE_MORE, UNKNOWN = ".", "[", "[+", "?"
# Who runs a statement. Only a library could call one that no text leads to.
IMPORT, CLIENT, MAYBE = "import", "client", "maybe"


class Write(NamedTuple):
    """A statement that puts a value in an object, or in a module."""

    # The names that the object may have, and those of the objects on the way to it.
    owners: frozenset[str]
    through: frozenset[str]
    step: str
    by: str
    line: str
    # Whether the value depends on the edit; on the client's command line or environment; and on a
    # file or a service that an import reads.
    is_affected: bool
    is_of_process: bool
    is_from_outside: bool
    # Edited code can run beside it, and so decide in any way how often it runs.
    is_near_edit: bool


class Reach(NamedTuple):
    """What an edit may affect."""

    writes: Sequence[Write] = ()
    # The globals and attributes whose values may differ.
    changed: Set[str] = frozenset()
    # What the affected statements of imports read.
    read: Set[str] = frozenset()
    # Of that, what only the new text reads. No worker gets the client's value of it in time.
    first_read: Set[str] = frozenset()
    # The script's globals that it may have made with the old code, and those of which it has only
    # handed such a value to a library's method.
    stale: Set[str] = frozenset()
    touched: Set[str] = frozenset()
    # What an edited function has begun to read, and a fresh import may not have as the client did.
    unsure: Set[str] = frozenset()
    newly_read: Set[str] = frozenset()
    # Words, each with its line: those that the client gives to a library as a string, and all that
    # it uses as a string, a keyword or a target.
    given: Mapping[str, str] = {}
    spelled: Mapping[str, str] = {}


def plain(name: str) -> str:
    """The word that `m.dry_run`, `--dry-run` and `['dry_run']` have in common."""
    return name.rpartition(".")[2].replace("-", "_").strip("_[]'")


class Needs(NamedTuple):
    """From these, and from the job's state, the first probe finds the modules that the job uses."""

    named: set[str]
    imports: dict[str, set[str]]
    # By module: the names of other modules' objects in which its import writes.
    plugins: dict[str, set[str]]


class Inputs(NamedTuple):
    """What a probe saw its imports take from outside the program."""

    # By module: the lines that read a file or a service.
    lines: set[tuple[str, int]]
    # The environment variables that are not as the client had them.
    variables: set[str]
    # The modules that the client had imported, and those that the job needs.
    modules: set[str]


class Plan(NamedTuple):
    # For each object in which the client and the fix differ: the steps that are the client's.
    holders: dict[Path, set[str]]
    # By module and global: the digests that a by-value function's old value may have.
    moved: dict[tuple[str, str], set[bytes]]
    # The nested functions of which an import makes one that holds other values.
    closures: set[str]
    # Of the changes that came before an import, those that another import makes by itself.
    repeated: set[object]


class Order(NamedTuple):
    # By path: the text that each edited file had.
    texts: dict[str, bytes]
    reach: Reach = Reach()
    # Those to import, in the client's order.
    modules: Sequence[str] = ()
    plan: Plan | None = None
    needs: Needs | None = None
    # The old code can no longer be imported, so the "old" probes have the new.
    is_blind: bool = False
    # A confined probe leaves out the statements that raise, as an effect does there.
    skips: bool = False
    # For a probe: "old" or "new", and whether it loads the job's function.
    probe: str | None = None
    loads: bool = False
    # By the client's path: the digest of the fix's version of each file that did not travel.
    at_home: tuple[tuple[str, bytes], ...] = ()
    # The pickles of the old probes' `Found`.
    earlier: tuple[bytes, ...] = ()


class Report(NamedTuple):
    node: str
    # By module: why its import has failed.
    failed: dict[str, str]
    found: bytes = b""
    modules: Sequence[str] = ()
    inputs: Inputs | None = None
    plan: Plan | None = None
    # The places that the client has set.
    kept: tuple[str, ...] = ()
    problems: tuple[str, ...] = ()


def digest_of_file(path: str) -> bytes:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "blake2b").digest()
