"""A task gets to its worker, however long that takes."""

import hopstep
from support import PATIENCE


def test_a_large_argument_arrives_amid_short_tasks(make_cluster):
    make_cluster(1, 1)
    size, rows = hopstep.remote(len), bytes(30 << 20)
    for _ in range(8):
        large, small = size.remote(rows), [size.remote(b"") for _ in range(4)]
        while not hopstep.wait([large], timeout=0)[0]:
            assert hopstep.get(small.pop(0), timeout=PATIENCE) == 0
            small.append(size.remote(b""))
        assert hopstep.get([large, *small], timeout=PATIENCE) == [len(rows), 0, 0, 0, 0]
