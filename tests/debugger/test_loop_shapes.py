"""Which loops a debugged task takes for polls. Each version of Python compiles them differently."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from hopstep._debugged._loops import Loop, around_caller


def once(rest, is_up):
    rest()


def fixed(rest, is_up):
    for _ in range(2):
        rest()


def checked(rest, is_up):
    for row in range(2):
        rest()
        if row < 0:
            raise ValueError


def counter(rest, is_up):
    turns = 0
    while turns < 2:
        rest()
        turns += 1


def work_list(rest, is_up):
    rows = [1, 2]
    while rows:
        rest()
        rows.pop()


def for_a_while(rest, is_up):
    end = time.monotonic() + 0.5
    while time.monotonic() < end:
        rest()
        time.sleep(0.2)


def patient(rest, is_up):
    while not is_up():
        rest()


def by_a_flag(rest, is_up):
    done = False
    while not done:
        rest()
        done = is_up()


def in_its_test(rest, is_up):
    while not bool(rest() or is_up()):
        pass


def limited(rest, is_up):
    end = time.monotonic() + 60
    while not is_up():
        if time.monotonic() > end:
            raise TimeoutError
        rest()


def counted(rest, is_up):
    for _ in range(9):
        if is_up():
            return
        once(rest, is_up)


def retries(rest, is_up):
    for _ in range(9):
        try:
            return 1 / is_up()
        except ZeroDivisionError:
            rest()


def work_in_a_poll(rest, is_up):
    while not is_up():
        for _ in range(2):
            rest()


SHAPES = {
    once: (Loop.NONE, False),
    fixed: (Loop.FIXED, False),
    checked: (Loop.FIXED, False),
    counter: (Loop.PATIENT, False),
    work_list: (Loop.PATIENT, False),
    for_a_while: (Loop.PATIENT, False),
    patient: (Loop.PATIENT, True),
    by_a_flag: (Loop.PATIENT, True),
    in_its_test: (Loop.PATIENT, True),
    limited: (Loop.LIMITED, True),
    counted: (Loop.COUNTED, True),
    retries: (Loop.COUNTED, True),
    work_in_a_poll: (Loop.PATIENT, False),
}


@pytest.mark.parametrize("loop", SHAPES)
def test_a_loop_has_its_shape_at_every_turn(loop):
    seen, answers = set(), iter([False, False, True])
    # pytest's own thread is in loops.
    with ThreadPoolExecutor() as pool:
        pool.submit(loop, lambda: seen.add(around_caller()[:2]), answers.__next__).result()
    assert seen == {SHAPES[loop]}
