"""A catch at a function's start sees its parameters as the function does."""

import functools

import pydantic
import pytest
from debugging import result

import hopstep
from support import PATIENCE, eventually


def with_tariff(function):
    def wrapper(*args, **kwargs):
        return function("night", *args, **kwargs)

    return wrapper


def with_named_tariff(function):
    return functools.wraps(function)(with_tariff(function))


@hopstep.remote
@with_named_tariff
def wrapped_fare(tariff, km, kg=1):
    while km < 1000:
        km *= 2
    return km


@hopstep.remote
@with_tariff
def enclosed_fare(tariff, km, kg=1):
    while km < 1000:
        km *= 2
    return km


@hopstep.remote
def fare_with_extras(km, /, rebate=0, **extras):
    pass


class Parcel(pydantic.BaseModel, extra="allow"):
    kg: int


class Crate(pydantic.BaseModel):
    kg: int

    @pydantic.computed_field
    @property
    def heavy(self) -> bool:
        return self.kg > 20


def snapshot_of(s, name, *args, **kwargs):
    s.catch(name, pause=False)
    result(globals()[name].remote(*args, **kwargs))
    return eventually(s.snapshots, PATIENCE)[0].locals()


@pytest.mark.parametrize("name", ["wrapped_fare", "enclosed_fare"])
def test_a_snapshot_has_the_arguments_that_a_decorator_passes(s, name):
    assert snapshot_of(s, name, 900, 7) == {"tariff": "'night'", "km": "900", "kg": "7"}


@pytest.mark.parametrize("name", ["wrapped_fare", "enclosed_fare"])
def test_a_condition_sees_the_arguments_that_a_decorator_passes(s, name):
    s.catch(name, "km > 500")
    assert result(globals()[name].remote(10, 800)) == 1280
    ref = globals()[name].remote(900, 7)
    stop = s.wait(PATIENCE)
    assert (stop.reason, stop.function, stop.eval("km, kg")) == ("catch", name, "(900, 7)")
    stop.next(PATIENCE).resume()
    assert result(ref) == 1800


def test_keywords_are_parted_as_the_call_parts_them(s):
    shown = snapshot_of(s, "fare_with_extras", 1, rebate=5, km=2, lane=3)
    assert shown == {"km": "1", "rebate": "5", "extras": "{'km': 2, 'lane': 3}"}


@pytest.mark.parametrize("model", [Parcel(kg=7, coupon="free"), Crate(kg=7)], ids=repr)
def test_a_snapshot_has_all_of_a_models_fields(s, model):
    assert snapshot_of(s, "fare_with_extras", model)["km"] == repr(model)


def test_a_catch_sees_the_parameters_of_a_method(s):
    class Rates:
        def price(self, km):
            return km

    s.catch("price", "km > 500")
    price = hopstep.remote(Rates().price)
    assert hopstep.get(price.remote(100), timeout=PATIENCE) == 100
    ref = price.remote(900)
    stop = s.wait(PATIENCE)
    assert stop.eval("km") == "900"
    stop.resume()
    assert hopstep.get(ref, timeout=PATIENCE) == 900


@pytest.mark.parametrize("condition", ["km > 500", "extras['km'] > 500"])
def test_a_catch_sees_the_extra_keywords_of_a_method(s, condition):
    class Rates:
        def price(self, **extras):
            return extras["km"]

    s.catch("price", condition, pause=False)
    price = hopstep.remote(Rates().price)
    assert [result(price.remote(km=km)) for km in (100, 900)] == [100, 900]
    shown = eventually(s.snapshots, PATIENCE)[0].locals()
    assert (sorted(shown), shown["extras"]) == (["extras", "self"], "{'km': 900}")


LIMIT = 500


def test_a_keyword_hides_no_global_from_a_catch(s):
    class Rates:
        def price(self, **extras):
            return extras["km"] > LIMIT

    s.catch("price", "extras['km'] > LIMIT", pause=False)
    assert result(hopstep.remote(Rates().price).remote(km=900, LIMIT=1000))
    assert eventually(s.snapshots, PATIENCE)[0].locals()["extras"] == "{'km': 900, 'LIMIT': 1000}"


def test_a_catch_takes_a_partial_of_its_function(s):
    def fare(rate, km):
        return rate * km

    s.catch("fare", "km == 3")
    double = hopstep.remote(functools.partial(fare, 2))
    assert result(double.remote(2)) == 4
    ref = double.remote(3)
    stop = s.wait(PATIENCE)
    assert (stop.function, stop.locals()) == ("fare", {"rate": "2", "km": "3"})
    stop.resume()
    assert result(ref) == 6
