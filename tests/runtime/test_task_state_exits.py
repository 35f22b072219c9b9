"""A worker's exit handlers and finalisers destroy nothing that another process has written.

These programs say that each worker is meant to run the handlers.
"""

import os
import pickle

import pytest
from state_scripts import runner

from known_issues.open_bugs import expect, known
from support import eventually

run = pytest.fixture(runner)
UNCHECKED = known("a handler's SQL runs unchecked if tasks have used its data or its database")

HEAD = """
import atexit, glob, json, os, pathlib, shelve, sqlite3, tempfile, weakref
PATH = __file__ + '.out'
def load(): return json.load(open(PATH)) if os.path.exists(PATH) else {}
def dump(rows, path=PATH):
    with open(path, 'w') as file: json.dump(rows, file)
def unsaved(): return [open(it).read() for it in glob.glob(os.path.dirname(PATH) + '/.*.unsaved')]
def f(): pass
"""
# The worker joins the thread before it runs its handlers.
SCRIPT = """
import threading, time, m
hopstep.per_worker('m.atexit')
def wait():
    while not os.path.exists(GO): time.sleep(0.01)
def task():
    m.f(), threading.Thread(target=wait).start()
    return os.getpid()
GO = __file__ + '.go'
pid = hopstep.get(hopstep.remote(max_calls=1)(task).remote())
{}
os.mkdir(GO)
while os.path.exists(f'/proc/{{pid}}'):
    time.sleep(0.01)
print({}, *m.unsaved())
"""


@pytest.fixture
def end(run):
    def end(module, meanwhile="m.dump({'client': 1})", look="m.load()"):
        return run(SCRIPT.format(meanwhile, look), "", {"m": HEAD + module}).strip()

    return end


SAVES = "ROWS = load()\natexit.register(lambda: dump(ROWS))\n"
STALE = {
    "handler": SAVES,
    "finaliser": "class Book:\n    rows = load()\n"
    "    def __del__(self): dump(self.rows)\nIT = Book()",
    "finalize": "weakref.finalize(load, dump, load())",
    "never closed": "atexit.register(lambda: open(PATH, 'w').write('{}'))",
    "replaced": "atexit.register(lambda: (dump({}, PATH + '~'), os.replace(PATH + '~', PATH)))",
    "beside a temporary file": SAVES + "tempfile.NamedTemporaryFile(dir=os.path.dirname(PATH))",
    "opened by the import": "IT = open(PATH, 'w')\n"
    "atexit.register(lambda: (IT.seek(0), IT.truncate(), IT.write('{}')))",
    "removed": "atexit.register(os.remove, PATH)",
    "moved": "atexit.register(lambda: pathlib.Path(PATH).rename(PATH + '~'))",
    "descriptor": "atexit.register(os.open, PATH, os.O_WRONLY | os.O_TRUNC)",
    "kept open": "os.path.exists(PATH) or dump({})\nIT = open(PATH, 'r+')\n"
    "atexit.register(lambda: (IT.seek(0), IT.write('{}'), IT.truncate()))",
}


@pytest.mark.parametrize("name", STALE)
def test_a_workers_end_leaves_the_clients_file(end, name):
    assert end(STALE[name]) == "{'client': 1}"


def test_a_workers_end_leaves_the_clients_shelf(end):
    module = "import dbm.dumb\ndef book(): return shelve.Shelf(dbm.dumb.open(PATH))\nIT = book()"
    assert end(module, "m.IT['client'] = 1; m.IT.close()", "dict(m.book())") == "{'client': 1}"


TABLE = """
def db(): return sqlite3.connect(PATH, isolation_level=None)
db().execute('create table if not exists t (a)')
atexit.register(lambda: db().execute('delete from t'))
"""


def test_a_workers_end_leaves_the_clients_table(end):
    add, look = "m.db().execute('insert into t values (1)')", "*m.db().execute('select a from t')"
    assert end(TABLE, add, look) == "(1,)"


def test_a_handler_deletes_the_row_that_its_import_added(end):
    module = TABLE.replace("from t'", "from t where a = ?', [os.getpid()]")
    module += "db().execute('insert or ignore into t values (?)', [os.getpid()])\n"
    module += "__import__('hopstep').per_worker(__name__)"
    assert end(module, "", "[*m.db().execute('select a from t')] == [(os.getpid(),)]") == "True"


COUNTS = """
def db(): return sqlite3.connect(PATH)
def rows(): return dict(db().execute('select * from t order by k'))
def run(*args):
    with db() as it: it.execute(*args)
run('create table if not exists t (k primary key, n)')
run("insert or ignore into t values ('a', 0), ('b', 0), ('c', 0)")
ROWS, CALLS = rows(), []
def f(): CALLS.append(1), {}
@atexit.register
def save():
    with db() as it:
        if CALLS: {}
"""
CHANGES = "m.db().executescript('''update t set n = 5 where k = 'a'; delete from t where k = 'c';"
CHANGES += " insert into t values ('d', 1)''')"
SAVE = "it.executemany('{} into t values (?, ?) {}', ROWS.items())"
UPSERT = "on conflict do update set n = excluded.n"
EMPTY = "it.execute('delete from t'), "
# What a task does, what the handler does, and the rows that are then not as the client left them.
HANDLERS = {
    "replaces": ("ROWS.update(b=2)", SAVE.format("insert or replace", ""), {"b": 2}),
    "upserts": ("ROWS.pop('c'), ROWS.update(e=2)", SAVE.format("insert", UPSERT), {"e": 2}),
    "updates": ("", "it.execute(\"update t set n = 0 where k = 'a'\")", {}),
    "saves it whole": ("ROWS.update(b=2, d=1)", EMPTY + SAVE.format("insert", ""), {"b": 2}),
    "has a new value": ("ROWS.update(a=7)", SAVE.format("replace", ""), {"a": 7}),
    "subtracts": ("", "it.execute(\"update t set n = n - 5 where k = 'a'\")", {"a": 0}),
    "acknowledges": ("", "it.execute(\"delete from t where k = 'd'\")", {"d": None}),
    "reads again": ("", "rows(), it.execute(\"update t set n = 0 where k = 'a'\")", {"a": 0}),
    "replaces some": (
        "",
        "it.execute(\"delete from t where k = 'b'\"),it.execute(\"replace into t values('b',0)\")",
        {},
    ),
    "undoes its own": (
        "",
        "[it.execute(\"update t set n = ? where k = 'b'\", [n]) for n in (1, 0)]",
        {},
    ),
    "undoes its task's": (
        "run(\"update t set n = 9 where k = 'b'\")",
        "it.execute(\"update t set n = 0 where k = 'b'\")",
        {},
    ),
}


OPEN = "replaces", "upserts", "updates", "saves it whole", "has a new value"


@pytest.mark.parametrize(
    "name", [pytest.param(it, marks=[UNCHECKED] * (it in OPEN)) for it in HANDLERS]
)
def test_a_handler_saves_its_tasks_rows_and_puts_no_old_one_back(end, name):
    task, handler, saved = HANDLERS[name]
    rows = {k: it for k, it in ({"a": 5, "b": 0, "d": 1} | saved).items() if it is not None}
    expect(end(COUNTS.format(task, handler), CHANGES, "m.rows()"), str(rows))


def test_a_shelf_writes_back_only_what_tasks_have_changed(end):
    module = "import dbm.dumb\ndef book(): return shelve.Shelf(dbm.dumb.open(PATH), 4, True)\n"
    module += "IT = book()\nIT.setdefault('a', 0), IT.setdefault('b', [0])\ndef f(): IT['b'][0] = 2"
    assert end(module, "m.IT['a'] = 1; m.IT.close()", "dict(m.book())") == "{'a': 1, 'b': [2]}"


ADDS = "def f(): ROWS['task'] = 2\n"


def test_tasks_rows_that_would_replace_the_clients_are_kept_beside_them(end):
    assert end(SAVES + ADDS) == """{'client': 1} {"task": 2}"""


@pytest.mark.parametrize("meanwhile", ["", "m.dump({})"], ids=["untouched", "saved with no rows"])
def test_tasks_rows_are_saved_where_that_loses_none(end, meanwhile):
    assert end(SAVES + ADDS, meanwhile) == "{'task': 2}"


def test_a_row_that_the_client_has_removed_stays_removed(end, tmp_path):
    (tmp_path / "m.py.out").write_text('{"old": 1}')
    assert end(SAVES + "CALLS = []\ndef f(): CALLS.append(1)", "m.dump({})") == "{}"


def test_a_handler_with_nothing_to_save_gains_nothing_by_reading_the_file(end):
    assert end("atexit.register(lambda: load() and dump({}))") == "{'client': 1}"


@pytest.mark.parametrize(
    "more",
    [
        "import array\nN = array.array('b')\ndef f(): N.append(1)",
        "MEMO = {}\ndef f(): MEMO[1] = 2",
        pytest.param("def f(): db()", marks=UNCHECKED),
    ],
    ids=["native object", "memo", "connection"],
)
def test_it_does_so_though_tasks_may_have_left_the_handler_work(end, more):
    add, look = "m.db().execute('insert into t values (1)')", "*m.db().execute('select a from t')"
    expect(end(TABLE + more, add, look), "(1,)")


# Each handler gets its task's row by no global that it names.
REACHED = {
    "method": "class Rows(list):\n    def flush(self): save(self)\n"
    "atexit.register((ROWS := Rows()).flush)",
    "argument": "atexit.register(save, ROWS)",
    "wrapped": "import contextlib\n@contextlib.contextmanager\ndef rows(): yield ROWS\n"
    "atexit.register(lambda: save(rows().__enter__()))",
    "passed on": "NEXT = []\natexit.register(lambda: NEXT and save([NEXT.pop()]))\n"
    "atexit.register(NEXT.extend, ROWS)",
    "computed": "atexit.register(lambda: save(globals()['rows'.upper()]))",
}


@pytest.mark.parametrize("name", REACHED)
def test_a_handler_saves_the_rows_that_it_reaches_in_any_way(end, name):
    module = TABLE.partition("atexit")[0] + "ROWS = []\ndef f(): ROWS.append([2])\n"
    module += "def save(rows): db().executemany('replace into t values (?)', rows)\n"
    assert end(module + REACHED[name], "", "*m.db().execute('select a from t')") == "(2,)"


LOCKED = """
import fcntl
@atexit.register
def save():
    with open(PATH + '.lock', 'w') as lock, open(PATH) as old:
        fcntl.flock(lock, fcntl.LOCK_EX), print(os.getpid(), file=lock, flush=True)
        os.system(f'echo [1] > {PATH}')
        try: fcntl.flock(open(lock.name), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError: dump([*json.load(old), *ROWS])
ROWS = {}
"""


def test_a_handler_merges_under_a_lock(end):
    assert end(LOCKED + ADDS, "m.dump([]), m.dump(1, m.PATH + '.lock')") == "[1, 'task']"


PICKLES = """
import pickle
def load(): return pickle.load(open(PATH, 'rb')) if os.path.exists(PATH) else {}
def dump(rows):
    with open(PATH + '~', 'wb') as file: pickle.dump(rows, file)
    os.replace(PATH + '~', PATH)
"""


@pytest.mark.parametrize("old", [{}, {"old": 1}], ids=["first run", "later run"])
def test_tasks_rows_replace_a_file_that_the_client_has_saved_unchanged(end, tmp_path, old):
    if old:
        (tmp_path / "m.py.out").write_bytes(pickle.dumps(old))
    assert end(PICKLES + SAVES + ADDS, "m.dump(m.ROWS)") == str(old | {"task": 2})


# Another process saves just after the worker has looked at the file.
RACED = """
from hopstep._files import leaving
@atexit.register
def save(look=leaving.is_anothers):
    def raced(path):
        leaving.is_anothers = look
        return [look(path), os.system(f'echo [1] > {PATH}.new; mv {PATH}.new {PATH}')][0]
    dump({}, PATH + '~')
    leaving.is_anothers = raced
    os.replace(PATH + '~', PATH)
"""


@pytest.mark.parametrize("is_there", [False, True])
def test_a_handlers_rename_leaves_a_file_that_came_after_the_check(end, tmp_path, is_there):
    if is_there:
        (tmp_path / "m.py.out").write_text("{}")
        os.utime(tmp_path / "m.py.out", (0, 0))
    assert end(RACED, "") == "[1]"


def test_a_handler_that_reads_the_file_again_saves_it(end):
    module = "ROWS = {}\natexit.register(lambda: dump(load() | ROWS))\n" + ADDS
    assert end(module) == "{'client': 1, 'task': 2}"


OVERTAKEN = """
@atexit.register
def save():
    with open(PATH, 'w', 1) as file:
        file.write('{\\n')
        os.system(f'echo [1, 2, 3] > {PATH}')
        file.write('}\\n')
"""


def test_a_handler_stops_writing_a_file_that_another_process_has_begun_anew(end):
    assert end(OVERTAKEN, "") == "[1, 2, 3]"


OWN = """
def f():
    if not os.path.exists(PATH):
        atexit.register(os.remove, PATH)
        f.scratch = tempfile.NamedTemporaryFile(prefix=PATH, buffering=0)
        f.folder = tempfile.TemporaryDirectory(prefix=PATH)
        os.system(f'echo row | tee {f.folder.name}/rows > {PATH}.part')
        atexit.register(os.rename, PATH + '.part', PATH + '.whole')
    dump({}), f.scratch.write(b'row')
"""


def test_a_worker_finishes_and_removes_its_own_files(end, tmp_path):
    look = "sorted(it[len(m.PATH):] for it in m.glob.glob(m.PATH + '*'))"
    # The plain removal waits for the client's end.
    assert end(OWN, "", look) == "['', '.whole']"
    eventually(lambda: not (tmp_path / "m.py.out").exists(), what="the removal")
    assert [it.name for it in tmp_path.glob("m.py.out*")] == ["m.py.out.whole"]


def test_a_copys_finaliser_leaves_what_the_client_has_written_since(run, tmp_path):
    module = "class Book:\n    def __init__(self): self.rows = {}\n"
    module += "    def __del__(self): dump(self.rows)"
    script = """
import gc, time, m
def use(refs):
    (book := hopstep.get(refs[0])).rows['task'] = 2
    os.mkdir(m.PATH + '.begun')
    while not os.path.exists(m.PATH + '.saved'): time.sleep(0.01)
    del book
    gc.collect()
ref = hopstep.remote(use).remote([hopstep.put(book := m.Book())])
while not os.path.exists(m.PATH + '.begun'): time.sleep(0.01)
m.dump({'client': 1}), os.mkdir(m.PATH + '.saved'), hopstep.get(ref)
print(m.load())
"""
    assert run(script, "", {"m": HEAD + module}) == "{'client': 1}\n"
    kept = [it.read_text() for it in tmp_path.glob("*m.py.out*") if it.is_file()]
    assert kept.count('{"task": 2}') == 1


# Where a task leaves its row, and how the handler gets it.
PLACES = {
    "buffer": ("IT = io.StringIO()", "IT.write('b')", "IT.getvalue()"),
    "temporary": ("IT = tempfile.TemporaryFile('a+')", "IT.write('b')", "IT.seek(0) or IT.read()"),
    "log": (
        "IT = logging.getLogger('m')",
        "IT.addHandler(logging.handlers.BufferingHandler(9)), IT.error('b')",
        "''.join(it.msg for at in IT.handlers for it in getattr(at, 'buffer', ()))",
    ),
    "equal hash": ("IT = [-1]", "IT[0] = -2", "'b' * (-1 - IT[0])"),
    "thread": ("IT = threading.local()", "IT.b = 1", "''.join(vars(IT))"),
    "unseen": ("", "os.environ['ROW'] = 'b'", "os.environ.get('ROW')"),
}
LEAVES = """
import io, logging.handlers, threading
{}
def f(): {}
@atexit.register
def save():
    if row := {}: dump({})
"""


@pytest.mark.parametrize("name", PLACES)
def test_a_handler_merges_rows_wherever_tasks_have_left_them(end, name):
    sums = "{row: load()['client'] + 1}"
    module = LEAVES.format(*PLACES[name], "load() | {row: 2}" if name == "unseen" else sums)
    assert end(module, look="m.load().get('b')") == "2"


def test_rows_that_no_module_shows_are_kept_aside(end):
    assert end(LEAVES.format(*PLACES["unseen"], "[row]")) == """{'client': 1} ["b"]"""


MEMO = "ROWS, MEMO = load(), []\ndef f(): MEMO.append(1)\n@atexit.register\ndef save():\n    "
OLD_COPIES = {
    "compared": "if load() != ROWS: dump(ROWS)",
    "moved first": "os.replace(PATH, PATH + '.bak'), dump(ROWS)",
    "compared in place": "with open(PATH, 'r+') as it:\n"
    "        if json.load(it) != ROWS: it.seek(0), json.dump(ROWS, it), it.truncate()",
    "emptied first": "with open(PATH, 'a+') as it: it.truncate(0), json.dump(ROWS, it)",
}


@pytest.mark.parametrize("name", OLD_COPIES)
def test_an_old_copy_replaces_nothing(end, tmp_path, name):
    if name != "moved first":
        (tmp_path / "m.py.out").write_text('{"old": 1}')
    assert end(MEMO + OLD_COPIES[name]) == "{'client': 1}"


def test_a_handler_that_reads_and_does_not_merge_destroys_neither_version(end):
    """Which of the two stays in place is left to an expected failure."""
    aside = "*m.glob.glob(m.PATH[:-8] + '.*.replaced')"
    look = f"*sorted(open(it).read() for it in (m.PATH, {aside}))"
    kept = end(MEMO + OLD_COPIES["compared"] + "\n" + ADDS, look=look)
    assert kept == '{"client": 1} {"task": 2}'


@pytest.mark.parametrize(
    ("change", "rows"),
    [
        ("it.seek(11), it.write('2')", "{'client': 2}"),
        ("rows = json.load(it); it.seek(0), json.dump([*rows], it), it.truncate()", "['client']"),
    ],
    ids=["one place", "merged"],
)
def test_a_handler_updates_anothers_file_in_place(end, change, rows):
    assert end(f"{MEMO}with open(PATH, 'r+') as it: {change}") == rows


CLEANS = """
import shutil, uuid
os.mkdir(MINE := PATH + uuid.uuid4().hex), os.makedirs(PATH + '.all', exist_ok=True)
def f(): dump({}, f'{PATH}.{os.getpid()}'), vars(f).update(it=tempfile.mkstemp(prefix=PATH)[1])
@atexit.register
def clean(mine=MINE):
    open(PATH + '.lock', 'x').close(), os.remove(PATH + '.lock'), shutil.rmtree(PATH + '.all')
    if vars(f): shutil.rmtree(mine), os.remove(f.it), os.remove(f'{PATH}.{os.getpid()}')
"""


def test_an_imports_handler_removes_just_what_is_the_workers_alone(end):
    look = "*[it[len(m.PATH):] for it in m.glob.glob(m.PATH + '*') if it != m.MINE]"
    assert end(CLEANS, "", look) == ".all"


SAVES_THE_SAME = """
@atexit.register
def save():
    with open(PATH, 'r+') as it:
        rows = it.read(); it.seek(0), it.write(rows), it.flush()
        before = os.stat(PATH).st_mtime_ns
        while dump(0, PATH + '.new') or os.stat(PATH + '.new').st_mtime_ns <= before: pass
    dump(os.stat(PATH).st_mtime_ns == before, PATH + '.new')
"""


def test_a_file_that_is_saved_unchanged_is_not_written_again_after_its_lock_may_have_gone(end):
    assert end(SAVES_THE_SAME, look="open(m.PATH + '.new').read()") == "true"
