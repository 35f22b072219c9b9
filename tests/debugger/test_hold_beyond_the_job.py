"""A catch's `hold` also covers the actors and saved jobs that the caught job starts."""

import os
import signal

import pytest
from debugging import event, result, within

import hopstep
from support import PATIENCE


def rate(km):
    return km * 2


@hopstep.remote
def leg(km):
    return rate(km)


@hopstep.remote
class Rates:
    def own(self, km):
        return rate(km)

    def delegated(self, km):
        return hopstep.get(leg.remote(km))


@hopstep.remote
def quote(how):
    if how == "submit":
        return hopstep.submit(leg, 21).result()
    rates = Rates.remote()
    return sum(hopstep.get(getattr(rates, how).remote(km)) for km in (20, 1))


@pytest.mark.parametrize("how", ["own", "delegated", "submit"])
def test_a_pause_there_ends_with_the_hold(s, how):
    s.catch("quote", hold=2)
    s.break_at("rate")
    ref = quote.remote(how)
    s.wait(PATIENCE).resume()
    assert s.wait(PATIENCE).function == "rate"
    event(s, "hold_expired")
    assert result(ref) == 42


@hopstep.remote
def order(folder):
    (folder / "pid").write_text(str(os.getpid()))
    return hopstep.submit(leg, 21).result()


def test_a_job_that_is_submitted_again_waits_no_longer_than_the_hold(s, tmp_path):
    s.catch("leg", hold=2)
    ref = order.remote(tmp_path)
    s.wait(PATIENCE)
    os.kill(int((tmp_path / "pid").read_text()), signal.SIGKILL)
    event(s, "hold_expired")
    # A job that has only resumed keeps its twin waiting for five seconds.
    with within(4):
        assert result(ref) == 42
