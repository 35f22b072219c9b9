"""How a task's exception, or a value that cannot travel, reaches the reader."""

import asyncio
import json
import pickle
import signal
import sys
import threading

import numpy
import pydantic
import pytest
from runtime_tasks import add, echo, fail

import hopstep
from hopstep.exceptions import RayTaskError, TaskError

pytestmark = pytest.mark.usefixtures("cluster")


class Overweight(Exception):
    def __init__(self, *, kg, limit):
        super().__init__(f"{kg} kg is over {limit}")
        self.kg = kg


def raised_by(function) -> TaskError:
    with pytest.raises(TaskError) as caught:
        hopstep.get(hopstep.remote(function).remote())
    return caught.value


def test_an_exception_is_its_own_type_with_the_remote_traceback():
    def divide():
        return 1 / 0  # the remote line

    error = raised_by(divide)
    assert isinstance(error, ZeroDivisionError) and isinstance(error, RayTaskError)
    assert type(error.cause) is ZeroDivisionError
    assert error.args == ("division by zero",)
    assert "# the remote line" in str(error) and __file__ in str(error)


def test_the_traceback_crosses_nested_tasks():
    @hopstep.remote
    def descend(depth):
        if depth == 0:
            raise KeyError("lane")
        return hopstep.get(descend.remote(depth - 1))

    with pytest.raises(KeyError) as caught:
        hopstep.get(descend.remote(30))
    assert caught.value.args == ("lane",)
    assert str(caught.value).count("in descend") == 31


def test_a_failed_argument_fails_the_task_that_takes_it():
    with pytest.raises(ValueError, match="upstream"):
        hopstep.get(add.remote(add.remote(fail.remote(ValueError("upstream")))))


def test_attributes_survive_whatever_the_constructor():
    def weigh():
        raise Overweight(kg=9, limit=5)

    error = raised_by(weigh)
    assert isinstance(error, Overweight) and error.kg == 9 and "9 kg is over 5" in str(error)
    again = pickle.loads(pickle.dumps(error))
    assert isinstance(again, Overweight) and str(again) == str(error)

    missing = raised_by(lambda: open("/no/such/file"))  # noqa: SIM115
    assert isinstance(missing, FileNotFoundError)
    assert (missing.errno, missing.filename) == (2, "/no/such/file")
    garbled = raised_by(lambda: json.loads("{"))
    assert isinstance(garbled, json.JSONDecodeError) and garbled.pos == 1
    assert raised_by(lambda: b"\xff".decode()).start == 0


def test_exception_groups_keep_their_members():
    def both():
        raise ExceptionGroup("two", [ValueError(1), KeyError(2)])

    assert [type(member) for member in raised_by(both).exceptions] == [ValueError, KeyError]


def test_an_unpicklable_exception_keeps_its_type_and_text():
    def locked():
        error = LookupError("held", threading.Lock())
        error.lock, error.lane = threading.Lock(), "X"
        raise error

    error = raised_by(locked)
    assert isinstance(error, LookupError) and error.lane == "X" and "held" in str(error)


def test_an_exception_whose_class_the_reader_lacks_is_its_builtin_base():
    def exotic():
        module = sys.modules["only_there"] = type(sys)("only_there")
        module.Odd = type("Odd", (ValueError,), {"__module__": "only_there"})
        raise module.Odd("rare")

    error = raised_by(exotic)
    assert isinstance(error, ValueError) and "only_there.Odd: rare" in str(error)


@pytest.mark.parametrize("error", [SystemExit(3), KeyboardInterrupt("typed")])
def test_an_exit_in_a_task_does_not_end_its_reader(error):
    with pytest.raises(TaskError, match=type(error).__name__) as caught:
        hopstep.get(fail.remote(error))
    assert not isinstance(caught.value, type(error))


class Exhausted(StopIteration):
    pass


@pytest.mark.parametrize(
    "error", [StopIteration(1), Exhausted(), StopAsyncIteration(), asyncio.CancelledError()]
)
def test_an_error_that_would_end_a_loop_silently_is_raised_in_every_reader(error):
    refs = [echo.remote(1), fail.remote(error), echo.remote(3)]

    class Values:
        def __aiter__(self):
            return self

        async def __anext__(self):
            return await refs[1]

    async def collect():
        return [value async for value in Values()]

    readers = [
        lambda: list(map(hopstep.get, refs)),
        lambda: list(map(lambda ref: ref.future().result(), refs)),  # noqa: C417
        lambda: asyncio.run(collect()),
        lambda: hopstep.get(hopstep.remote(lambda all: list(map(hopstep.get, all))).remote(refs)),
        lambda: list(map(hopstep.Job.result, [hopstep.submit(fail, error)])),
    ]
    for read in readers:
        with pytest.raises(TaskError, match=type(error).__name__) as caught:
            read()
        assert not isinstance(caught.value, type(error))
        assert type(caught.value.cause) is type(error)


@pytest.mark.parametrize("wraps", [False, True])
def test_a_deep_traceback_keeps_its_two_ends_and_stops_growing(wraps):
    @hopstep.remote(shares_process=True)
    def descend(depth):
        if depth == 0:
            raise KeyError("lane")  # where it began
        try:
            return hopstep.get(descend.remote(depth - 1))
        except KeyError as error:
            if wraps:
                raise KeyError(depth) from error
            raise

    with pytest.raises(KeyError) as caught:
        hopstep.get(descend.options(name="top").remote(400))
    text = str(caught.value)
    assert "Raised by top" in text and "# where it began" in text and len(text) < 40_000


def test_a_missing_module_is_named():
    error = raised_by(lambda: __import__("no_such_module"))
    assert isinstance(error, ModuleNotFoundError) and error.name == "no_such_module"


def test_what_cannot_be_pickled_says_which_and_harms_nothing():
    lock = threading.Lock()
    with pytest.raises(TypeError, match="the arguments of echo"):
        echo.remote(lock)
    with pytest.raises(TypeError, match="the function <lambda>"):
        hopstep.remote(lambda: lock).remote()
    assert "the result of <lambda>" in str(raised_by(lambda: threading.Lock()))
    assert hopstep.get(echo.remote(1)) == 1


def test_oversized_values_are_refused():
    # The pages are never touched, so this takes no memory.
    size = (8 << 30) + (2 << 20)
    for send in hopstep.put, echo.remote:
        for value in bytes(size), numpy.zeros(size, "u1"):
            with pytest.raises(ValueError, match="8194 MiB, and the limit is 8 GiB"):
                send(value)
    assert "the limit is 8 GiB" in str(raised_by(lambda: bytes(size)))
    with pytest.raises(ValueError, match="the limit is 256 MiB"):
        hopstep.remote(lambda held=bytes(257 << 20): 0).remote()


class Booking(pydantic.BaseModel):
    kg: int


class Late(Exception):
    def __init__(self, order):
        super().__init__(f"order {order} is late")


class Final(type):
    """As a native class may be."""

    def mro(cls):
        if any(isinstance(base, Final) for base in cls.__bases__):
            raise TypeError("not an acceptable base type")
        return super().mro()


class Sealed(ValueError, metaclass=Final):
    pass


def test_a_validation_error_is_its_own_type():
    error = raised_by(lambda: Booking(kg="heavy"))
    assert isinstance(error, pydantic.ValidationError)
    assert [it["loc"] for it in error.errors()] == [("kg",)]


def test_an_error_that_can_have_no_subclass_is_its_own_type_with_a_note():
    @hopstep.remote
    def descend(depth):
        if depth == 0:
            raise Sealed("lane")
        hopstep.get(descend.remote(depth - 1))

    with pytest.raises(Sealed) as caught:
        hopstep.get(descend.remote(5))
    (note,) = caught.value.__notes__
    assert note.count("in descend") == 6


def test_errors_inside_groups_and_values_are_made_without_their_constructors():
    def errors():
        return [Overweight(kg=9, limit=5), Late(7), ExceptionGroup("inner", [Late(8)])]

    def raise_all():
        all = errors()
        all[1].lock = threading.Lock()
        raise ExceptionGroup("legs", all)

    for got in raised_by(raise_all).exceptions, hopstep.get(hopstep.remote(errors).remote()):
        assert (list(map(repr, got)), got[0].kg) == (list(map(repr, errors())), 9)


@pytest.mark.parametrize("parse", [int, json.loads, lambda text: Booking(kg=text)])
def test_what_each_task_adds_to_an_error_arrives(parse):
    @hopstep.remote
    def descend(depth):
        try:
            return hopstep.get(descend.remote(depth - 1)) if depth else parse("{")
        except ValueError as error:
            error.depths = [*getattr(error, "depths", []), depth]
            error.add_note(f"at {depth}")
            raise

    with pytest.raises(ValueError) as caught:
        hopstep.get(descend.remote(2))
    for error in caught.value, caught.value.cause:
        assert (error.depths, error.__notes__) == ([0, 1, 2], ["at 0", "at 1", "at 2"])


def test_an_error_keeps_its_causes():
    def book():
        try:
            hopstep.get(fail.remote(Late(7)))
        except Late as late:
            error = KeyError("north")
            error.cause = "snow"
            raise error from late

    error = raised_by(lambda: hopstep.get(hopstep.remote(book).remote()))
    assert (error.cause, repr(error.__cause__)) == ("snow", repr(Late(7)))


def test_reading_an_error_registers_no_class():
    registered = []

    class Coded(Exception):
        def __init_subclass__(cls):
            registered.append(cls)

    class Refused(Coded):
        pass

    with pytest.raises(Refused):
        hopstep.get(fail.remote(Refused()))
    assert registered == [Refused]


def test_a_signal_handlers_error_is_not_taken_for_a_pickling_error():
    class Interrupted:
        def __reduce__(self):
            signal.raise_signal(signal.SIGUSR1)

    def late(*_):
        raise TimeoutError("late")

    before = signal.signal(signal.SIGUSR1, late)
    try:
        for send in echo.remote, hopstep.put:
            with pytest.raises(TimeoutError, match="late"):
                send(Interrupted())
    finally:
        signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize(
    ("kind", "fields"),
    [
        (OSError, {"errno": 2, "filename": "rates.csv"}),
        (OSError, {"args": (550, "refused", "ada")}),
        (BlockingIOError, {"characters_written": 512}),
        (SyntaxError, {"filename": "rates.toml", "lineno": 7}),
        (AttributeError, {"name": "rate"}),
    ],
)
def test_an_error_keeps_built_in_fields_that_were_assigned(kind, fields):
    @hopstep.remote
    def refuse():
        error = kind("no rates")
        for name, value in fields.items():
            setattr(error, name, value)
        raise error

    with pytest.raises(kind) as raised:
        hopstep.get(refuse.remote())
    assert {name: getattr(raised.value, name) for name in fields} == fields


def test_a_blocked_writes_error_names_no_file():
    @hopstep.remote
    def write():
        raise BlockingIOError(11, "full", 5)

    with pytest.raises(BlockingIOError) as raised:
        hopstep.get(write.remote())
    error = raised.value
    assert (error.filename, error.characters_written, error.args) == (None, 5, (11, "full", 5))
