import contextlib

import pytest

from support.machines import Machines


@pytest.fixture(autouse=True)
def _no_stores_left(tmp_path):
    """Some tests leave a gigabyte of them."""
    yield
    for store in list(tmp_path.rglob("*.redb")):
        with contextlib.suppress(OSError):
            store.unlink()


@pytest.fixture
def make_machines(tmp_path):
    with contextlib.ExitStack() as stack:

        def make(count, listed=None, witness=None):
            machines = Machines(tmp_path, count, listed, witness)
            return stack.enter_context(contextlib.closing(machines))

        yield make
