"""Where no repr has run, nothing is shown that a value's own repr hides."""

import collections
import dataclasses
import functools
from fractions import Fraction
from pathlib import Path

import pydantic
import pytest

import hopstep
from hopstep.debug import AmbiguousTarget
from support import PATIENCE, launch, location_of, run_hopstep, stop_in

SECRET = "made-up"


@dataclasses.dataclass
class Login:
    user: str
    password: str = dataclasses.field(repr=False)


@dataclasses.dataclass(repr=False)
class Grant(Login):
    token: str


@dataclasses.dataclass
class Card:
    number: str


Card.__repr__ = functools.wraps(Card.__repr__)(lambda _: "Card()")


class Account(pydantic.BaseModel):
    user: str
    password: str = pydantic.Field(repr=False)


class Vault(pydantic.BaseModel):
    key: str

    def __repr_args__(self):
        return []


class Masked(str):
    def __repr__(self):
        return "***"


class Headers(dict):
    def __repr__(self):
        return "Headers()"


class Connection:
    def __init__(self, password):
        self.password = password


class RefusalError(Exception):
    def __repr__(self):
        return "refused"

    __str__ = __repr__


# Each with what the tracer shows, which has the object and not only its pickle.
VALUES = [
    (Login("ann", SECRET), "Login(user='ann')"),
    (Grant("ann", SECRET, SECRET), "Grant(user='ann')"),
    (Card(SECRET), "<Card object>"),
    (Account(user="ann", password=SECRET), "Account(user='ann')"),
    (Vault(key=SECRET), "<Vault object>"),
    (pydantic.SecretStr(SECRET), "<SecretStr object>"),
    (Masked(SECRET), "<Masked object>"),
    (Headers(key=SECRET), "<Headers object>"),
    (Connection(SECRET), "<Connection object>"),
    (RefusalError(SECRET), "<RefusalError object>"),
]


@hopstep.remote
def log_in(login):
    raise RefusalError(login)


@hopstep.remote
def log_in_twice(login):
    kept = hopstep.put(login)
    refs = [log_in.remote(login), log_in.remote([login])]  # @launches
    hopstep.wait(refs, num_returns=2)
    return len([kept, *refs])  # @ends


@pytest.mark.parametrize(("value", "shown"), VALUES, ids=[it for _, it in VALUES])
def test_no_listing_shows_what_a_repr_hides(s, cluster, value, shown):
    assert SECRET not in repr(value)
    kind = f"<{type(value).__name__} object>"
    ref, stop = stop_in(s, location_of(__file__, "launches"), log_in_twice, value)
    assert stop.args == f"login={shown}"
    assert [task.args for task in s.tasks(stop.job_id)] == [kind]
    assert kind in run_hopstep("jobs", "--json", cluster=cluster).stdout
    assert stop.describe("kept").value == kind
    with pytest.raises(AmbiguousTarget) as raised:
        stop.into()
    assert [each.args for each in raised.value.candidates] == [shown, f"[{shown}]"]
    s.resume_all()
    assert hopstep.get(ref, timeout=PATIENCE) == 3
    failures = run_hopstep("failures", "--json", "--function", "log_in", cluster=cluster).stdout
    assert kind in failures and SECRET not in failures


def test_an_error_keeps_its_arguments_hidden(s):
    s.stop_on_raise()
    launch(s, log_in, "plain")
    assert s.wait(PATIENCE).exception == "RefusalError"
    s.stop_on_raise(False)
    _, stop = stop_in(s, location_of(__file__, "ends"), log_in_twice, "plain")
    assert stop.describe("refs[0]").value == "RefusalError: refused"


def test_plain_standard_types_are_shown(s):
    values = [Fraction(1, 3), collections.deque([1]), collections.Counter("a"), Path("rates")]
    _, stop = stop_in(s, "log_in", log_in, values)
    assert stop.args == f"login={values}"
    assert [task.args for task in s.tasks(stop.job_id)] == [repr(values)]
