"""Two wrong outcomes of `into` on a line that makes an actor, with no fault.

For an async class with no `__init__`, it lands in a lambda of the standard library's `selectors`. For `get_if_exists=True`
with a name that exists, it raises `MachineLost`.

--control: the class has an `__init__`, and the name is new. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote
class Bare:
    async def ping(self):
        return "pong"


@hopstep.remote
class Full:
    def __init__(self):
        self.made = True

    async def ping(self):
        return "pong"


@hopstep.remote
def use(make):
    actor = make.remote()
    return hopstep.get(actor.ping.remote())


def enter(make):
    with Session() as s:
        s.break_at("use")
        with s.marking():
            ref = use.remote(make)
        got = outcome(lambda: (lambda stop: f"{stop.function}({stop.args[:50]}) in {Path(stop.file).name}")(s.wait(20).into()))
    need(hopstep.get(ref, timeout=20) == "pong", "the job's result")
    return got


def main():
    with cluster():
        hopstep.init()
        existing = Full.options(name="desk").remote()
        hopstep.get(existing.ping.remote())
        first = enter(Full if CONTROL else Bare)
        second = enter(Full.options(name="new" if CONTROL else "desk", get_if_exists=True))
        hopstep.shutdown()
        is_fair = lambda got: got.startswith(("__init__", "TaskFinished", "AmbiguousTarget", "SharedActor"))
        return is_fair(first) and is_fair(second), f"an async class: {first}; get_if_exists: {second}"


run(main)
