"""What tests ask of a cluster that has a witness."""

import uuid

import pytest

import hopstep
from hopstep.exceptions import RefusedError
from support import PATIENCE, eventually, run_hopstep
from support.machines import connected

AWAY, REFUSED = "saving waits, as the witness", "saved jobs are refused, as the witness"


def assert_refused(file, key):
    with connected(file):
        with pytest.raises(RefusedError, match=REFUSED):
            hopstep.submit(uuid.uuid4, key=key)
        assert hopstep.get(hopstep.remote(abs).remote(-1), timeout=PATIENCE) == 1


def wait_of(machines, words, through=None):
    def wait():
        waits = machines.status(through).get("saving_waits")
        return waits and words in waits["notice"] and waits

    return eventually(wait, PATIENCE, f"status to say {words!r}")


def give_token(machines, words, through=None):
    through = through or next(iter(machines.processes))
    command = wait_of(machines, words, through)["command"]
    run_hopstep(*command.split()[1:], cluster=machines.through(through))
    return command.split()[-1]


def point(link, target):
    """As a mount does, in one step."""
    link.with_suffix(".new").symlink_to(target)
    link.with_suffix(".new").rename(link)
