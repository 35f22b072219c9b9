"""Set-ups in two workers that begin together, and imports whose writes Python does not see."""

import pytest
from state_scripts import runner

run = pytest.fixture(runner)

HEAD = """
import ctypes, functools, os, pathlib, time
HERE = pathlib.Path(__file__).parent
PATH = str(HERE / 'rows')
def meet(said, awaited):
    (HERE / said).mkdir(exist_ok=True)
    while not (HERE / awaited).exists(): time.sleep(0.01)
"""
# The first has the file open until the second has ended.
BOTH = """
import m
first, second = (hopstep.remote(num_cpus=0, max_calls=1)(it).remote() for it in (m.first, m.second))
try: hopstep.get(second)
except hopstep.exceptions.StateError: print('StateError')
m.meet('ended', 'ended')
hopstep.get(first)
print(*open(m.PATH).read().split())
"""
KEPT_OPEN = """
@functools.cache
def file(): return open(PATH, 'w', buffering=1)
def first(): meet('begun', 'ready'), print('first', file=file()), meet('written', 'ended')
def second(): {}meet('ready', 'written'), print('second', file=file())
"""


@pytest.mark.parametrize("before", ["", "file(), "], ids=["opened later", "opened while empty"])
def test_a_set_up_leaves_the_rows_of_a_task_that_is_still_running(run, before):
    assert run(BOTH, "", {"m": HEAD + KEPT_OPEN.format(before)}) == "StateError\nfirst\n"


WHOLE = """
@functools.cache
def save(text, then):
    with open(PATH, 'w') as file:
        {}
        then()
def first(): save('a longer text', lambda: meet('written', 'ended'))
def second(): meet('ready', 'written'), save('second', int)
"""


@pytest.mark.parametrize(
    "write", ["file.write(text), file.flush()", "os.write(file.fileno(), text.encode())"]
)
def test_set_ups_that_write_a_file_whole_replace_it(run, write):
    assert run(BOTH, "", {"m": HEAD + WHOLE.format(write)}) == "second\n"


@pytest.mark.parametrize(
    "statement",
    ["ctypes.CDLL(None).creat(PATH.encode(), 0o666)", "os.system(f'cd {HERE}; : > ro$()ws')"],
    ids=["native", "subprocess"],
)
def test_an_unfenced_import_that_empties_the_clients_file_raises(run, statement, tmp_path):
    script = "import m\nhopstep.per_worker('m')\n"
    script += "with open(m.PATH, 'a') as it: it.write('row')\ntry: call(lambda: m.PATH)\n"
    script += "except hopstep.exceptions.StateError as error: print(error)"
    assert "rows has lost rows of the client's" in run(script, "", {"m": HEAD + statement})
    assert [it.read_text() for it in tmp_path.glob("*rows*")] == ["row", "row"]


@pytest.mark.parametrize(
    ("mode", "place", "left"),
    [("'r+b', 0", "OUT.tell()", "a"), ("'r+b', 0", "0", "b"), ("'r+b'", "0", "b")],
)
def test_a_task_overwrites_rows_only_at_a_place_of_its_choice(run, mode, place, left):
    module = f"open(PATH, 'a').close()\nOUT = open(PATH, {mode})\n"
    module += f"def add(row): OUT.seek({place}), OUT.write(row), OUT.flush()"
    script = "import m\nm.add(b'a')\ntry: call(m.add, b'b')\n"
    script += "except hopstep.exceptions.StateError: pass\nprint(open(m.PATH).read())"
    assert run(script, "", {"m": HEAD + module}) == f"{left}\n"
