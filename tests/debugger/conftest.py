import pytest

from hopstep.debug import Session


@pytest.fixture
def s(cluster):
    """A session on the shared cluster."""
    with Session() as session:
        yield session


@pytest.fixture
def gate(tmp_path):
    """Tasks wait for this file. It appears at the latest when the test ends."""
    path = tmp_path / "gate"
    yield path
    path.touch()


@pytest.fixture
def log(tmp_path):
    return tmp_path / "log"
