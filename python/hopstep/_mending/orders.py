"""What a mended bundle tells its workers, and what probes answer. Saved jobs store an `Order`."""

import hashlib
from typing import NamedTuple

# A module's name, and then steps such as `.name` and `['key']`.
Path = tuple[str, ...]


class Reach(NamedTuple):
    """What an edit may affect, by the words in the source."""

    # The modules whose imports may do something else.
    modules: set[str]
    # What those imports assign, and what they read.
    written: set[str]
    read: set[str]
    # Of that, what only the new text reads. No worker gets the client's value of it in time.
    first_read: set[str]
    # What the script, or a function that an import does not call, may have made with the old code.
    stale: set[str]
    # The attributes that the script assigns.
    assigned: set[str]
    # What an edited function has begun to read, and a fresh import may not have as the client did.
    unsure: set[str]
    newly_read: set[str]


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
    reach: Reach
    plan: Plan | None = None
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
    plan: Plan | None = None
    # The places that the client has set.
    kept: tuple[str, ...] = ()
    problems: tuple[str, ...] = ()


def digest_of_file(path: str) -> bytes:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "blake2b").digest()
