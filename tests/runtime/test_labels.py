"""Labels go with a call, and with all that it launches or submits."""

import asyncio
import os
import pickle
import threading
from pathlib import Path

import pytest

import hopstep
from support import PATIENCE, eventually

ORDER = {"order": "O-17"}


def get(ref):
    return hopstep.get(ref, timeout=PATIENCE)


@hopstep.remote
def own():
    return hopstep.current().labels


@hopstep.remote
def below(*more):
    """What a chain of children sees, each of which adds the next of `more`."""
    if not more:
        return hopstep.current().labels
    return hopstep.get(below.options(labels=more[0]).remote(*more[1:]))


@hopstep.remote
class Desk:
    def __init__(self):
        self.first = hopstep.get(own.remote())

    def made_for(self):
        return self.first

    async def serve(self):
        await asyncio.sleep(0.01)
        return hopstep.current().labels, await own.remote()


def test_a_child_has_its_ancestors_labels_and_its_own_on_top(cluster):
    odd = {"a=b\n": "\0\x1b[2J \u202e📦", "leg": ""}
    chain = below.options(labels=ORDER).remote({"leg": "1"}, None, odd)
    assert get(chain) == ORDER | odd
    assert get(own.remote()) == {}
    assert get(own.options(labels=ORDER).options(labels=None).remote()) == {}
    assert get(pickle.loads(pickle.dumps(own.options(labels=odd))).remote()) == odd

    @hopstep.remote(labels=ORDER)
    def others():
        found = []
        thread = threading.Thread(target=lambda: found.append(hopstep.get(own.remote())))
        thread.start()
        thread.join()
        hopstep.current().labels["order"] = "changed"
        return found[0], hopstep.submit(own).result(), hopstep.current()

    by_thread, submitted, context = get(others.remote())
    assert by_thread == submitted == context.labels == ORDER


def test_each_call_of_an_actor_has_its_own(cluster):
    desk = Desk.options(labels={"desk": "7"}).remote()
    orders = [{"order": f"O-{number}"} for number in range(5)] + [{}]
    calls = [desk.serve.options(labels=it).remote() for it in orders]
    assert get(calls) == [(it, it) for it in orders]
    assert get(desk.made_for.remote()) == {"desk": "7"}
    ask = hopstep.remote(lambda desk: hopstep.get(desk.serve.remote()))
    assert get(ask.options(labels=ORDER).remote(desk)) == (ORDER, ORDER)


def test_too_many_or_too_long_raise_at_the_launch(cluster):
    eight = dict.fromkeys("abcdefgh", "é" * 63 + "x")
    assert get(below.options(labels=eight).remote({"a": "new"})) == eight | {"a": "new"}
    for more, why in [({"i": ""}, "at most 8 labels"), ({"a": "x" * 128}, "at most 1024 bytes")]:
        with pytest.raises(ValueError, match=why):
            own.options(labels=eight | more).remote()

        @hopstep.remote(labels=eight)
        def parent(more):
            try:
                own.options(labels=more).remote()
            except ValueError as error:
                return str(error)

        assert why in get(parent.remote(more))
    for wrong in [{"": "x"}, {"a": "\ud800"}]:
        with pytest.raises(ValueError):
            own.options(labels=wrong)
    for wrong in [{"order": 17}, {17: "order"}, "order=O-17"]:
        with pytest.raises(TypeError, match="a dict of strings"):
            own.options(labels=wrong)


def test_labels_do_not_change_a_key(cluster):
    first = hopstep.submit(own.options(labels=ORDER), key="labelled once")
    again = hopstep.submit(own.options(labels={"order": "other"}), key="labelled once")
    assert (again.id, again.result(PATIENCE)) == (first.id, ORDER)


def test_labels_outlast_a_crash_and_a_restart_of_the_cluster(make_cluster, tmp_path):
    cluster = make_cluster(1)

    @hopstep.remote
    def crashes():
        if hopstep.current().attempt == 1:
            os._exit(1)
        return hopstep.get(own.remote())

    assert get(crashes.options(labels=ORDER).remote()) == ORDER

    @hopstep.remote
    def waits(folder):
        Path(folder, "began").touch()
        eventually(Path(folder, "go").exists)
        return hopstep.get(own.remote())

    job = hopstep.submit(waits.options(labels=ORDER), str(tmp_path)).id
    eventually((tmp_path / "began").exists)
    hopstep.shutdown()
    cluster.kill("n0")
    (tmp_path / "go").touch()
    cluster.up()
    hopstep.init(cluster.file)
    assert hopstep.job(job).result(PATIENCE) == ORDER
