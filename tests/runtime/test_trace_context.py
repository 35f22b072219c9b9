"""OpenTelemetry's context reaches tasks."""

import textwrap

import pytest

from support import run_script

HEAD = """
import contextlib, os, hopstep
from opentelemetry import baggage, context, trace

@contextlib.contextmanager
def span(number):
    ids = trace.SpanContext(7, number, False, trace.TraceFlags(1))
    token = context.attach(baggage.set_baggage("customer", "ada & co"))
    with trace.use_span(trace.NonRecordingSpan(ids)):
        yield
    context.detach(token)

def seen():
    ids = trace.get_current_span().get_span_context()
    return ids.trace_id, ids.span_id, baggage.get_baggage("customer")

def within(number):
    return 7, number, "ada & co"

NONE = 0, 0, None
look = hopstep.remote(seen)
"""


@pytest.fixture
def run(shared_cluster, write_script):
    def run(source):
        script = write_script(HEAD + textwrap.dedent(source))
        assert run_script(script, cluster=shared_cluster).stderr == ""

    return run


def test_a_task_has_the_context_of_its_launch_and_no_earlier_tasks(run):
    run("""
        @hopstep.remote
        async def parent():
            with span(2):
                inner = look.remote()
            return seen(), await inner, await look.remote()

        with span(1):
            ref, job = parent.remote(), hopstep.submit(look)
            assert hopstep.get(look.options(node="n1").remote()) == within(1)
        assert hopstep.get(ref) == (within(1), within(2), within(1))
        assert job.result() == within(1)
        assert hopstep.get([look.options(node="n1").remote() for _ in range(8)]) == [NONE] * 8
    """)


@pytest.mark.parametrize("kind", ["def", "async def"])
def test_each_call_of_a_method_has_its_own_context(run, kind):
    run(f"""
        @hopstep.remote
        class Desk:
            {kind} look(self):
                return seen()

        with span(1):
            desk = Desk.remote()
        with span(2):
            first = desk.look.remote()
        assert hopstep.get([first, desk.look.remote()]) == [within(2), NONE]
    """)


@pytest.mark.debugger
def test_a_run_from_a_record_has_the_context_that_the_task_had(run):
    run("""
        from hopstep.debug import Session

        with span(3):
            hopstep.get(ref := look.options(record=True).remote())
        with Session() as session:
            stop = session.open(hopstep.job(ref).id, timeout=60).next(timeout=60)
            assert (stop.function, stop.eval("ids.span_id")) == ("seen", "3")
    """)


@pytest.mark.debugger
def test_a_retry_with_a_new_span_adopts_its_paused_child(run):
    run("""
        from hopstep.debug import Session
        import time

        @hopstep.remote
        def parent():
            with open(__file__ + ".pid", "a") as file:
                print(os.getpid(), file=file)
            with span(hopstep.current().attempt):
                return hopstep.get(look.remote()), hopstep.current().attempt

        with Session() as session:
            session.break_at("seen")
            with session.marking():
                ref = parent.remote()
            stop = session.wait(60)
            os.kill(int(open(__file__ + ".pid").read()), 9)
            while not any(it.kind == "adopted" for it in session.events()):
                time.sleep(0.02)
            stop.resume()
            assert hopstep.get(ref) == (within(1), 2)
    """)


def test_a_program_without_it_imports_none_of_it(write_script):
    script = """
        import sys, hopstep
        def loaded(): return [it for it in sys.modules if it.startswith("opentel")]
        print(hopstep.get(hopstep.remote(loaded).remote()), loaded())
    """
    assert run_script(write_script(script)).stdout == "[] []\n"
