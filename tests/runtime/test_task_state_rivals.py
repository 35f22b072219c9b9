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


@pytest.mark.parametrize("mode", ["'r+b', 0", "'r+b'"])
@pytest.mark.parametrize("first", ["m.add", "m.append"])
def test_a_task_that_seeks_from_its_position_leaves_the_clients_rows(run, mode, first):
    module = f"""open(PATH, 'a').close()
OUT = open(PATH, {mode})
def add(row): OUT.seek(max(0, OUT.tell() - 1)), OUT.write(row + b'.'), OUT.flush()
def append(row): OUT.seek(0, 2), OUT.write(row + b'.'), OUT.flush()
"""
    script = f"""import m
def both():
    {first}(b'1')
    return os.getpid()
call(both), m.OUT.seek(0, 2), m.add(b'2')
try: call(m.add, b'3')
except hopstep.exceptions.StateError: print('StateError')
print(open(m.PATH).read())"""
    assert run(script, "", {"m": HEAD + module}) == "StateError\n12.\n"


def test_tasks_may_update_records_at_places_of_their_choice(run):
    module = """open(PATH, 'a').close()
OUT = open(PATH, 'r+b')
def put(at, row): OUT.seek(at), OUT.write(row), OUT.flush(), OUT.seek(0), OUT.read(1), OUT.tell()
"""
    script = "import m\nm.put(0, b'....')\nfor at in range(3): call(m.put, at, b'%d' % at)\n"
    assert run(script + "print(open(m.PATH).read())", "", {"m": HEAD + module}) == "012.\n"


def test_a_set_up_with_no_buffer_leaves_the_rows_of_a_running_task(run):
    module = KEPT_OPEN.format("").replace("'w', buffering=1", "'wb', 0")
    module += "def print(row, file): file.write(row.encode())"
    assert run(BOTH, "", {"m": HEAD + module}) == "StateError\nfirst\n"


# The second stands between its look and its `open`, until the first has written or waits.
SAME_INSTANT = """
import sys
from hopstep._files import worker
@functools.cache
def file(): return open(PATH, 'w', buffering=1)
def first():
    meet('begun', 'looked')
    sys.addaudithook(lambda event, _: event == 'fcntl.flock' and meet('go', 'go'))
    print('first', file=file()), meet('go', 'go'), meet('written', 'ended')
def second():
    plain = worker.plain_open
    def late(*args, **options):
        worker.plain_open = plain
        meet('looked', 'go')
        return plain(*args, **options)
    worker.plain_open = late
    file(), meet('ready', 'written'), print('second', file=file())
"""


def test_set_ups_that_open_a_file_in_the_same_instant_lose_no_row(run):
    assert run(BOTH, "", {"m": HEAD + SAME_INSTANT}) == "StateError\nfirst\n"
