from collections.abc import Iterator

import pytest

from hopstep.debug import Session


@pytest.fixture
def session(cluster: object) -> Iterator[Session]:
    with Session() as session:
        yield session
