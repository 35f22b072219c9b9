"""A worker's import, log or exit handler loses no rows: neither its tasks' nor another's."""

import os

import pytest

from known_issues.open_bugs import expect, known
from support import run_script

HEAD = "import atexit, io, logging.handlers, os, shutil, sqlite3, sys\nPATH = __file__ + '.out'\n"
CALL = """
import logging, os, sys, threading, time, hopstep, m
hopstep.per_worker('m.atexit')
def wait_for(path):
    while not os.path.exists(path): time.sleep(0.01)
def call(function, meanwhile=int):
    # Its worker ends after `meanwhile`.
    def task():
        function(), threading.Thread(target=wait_for, args=[m.PATH + '.go']).start()
        return os.getpid()
    try: pid = hopstep.get(hopstep.remote(max_calls=1)(task).remote())
    except hopstep.exceptions.StateError: return meanwhile()
    meanwhile(), os.makedirs(m.PATH + '.go', exist_ok=True)
    while os.path.exists(f'/proc/{pid}'): time.sleep(0.01)
def put(text):
    with open(m.PATH, 'w') as it: it.write(text)
"""


@pytest.fixture
def run(shared_cluster, write_script):
    def run(module, script):
        write_script(HEAD + module, "m.py")
        return run_script(write_script(CALL + script), cluster=shared_cluster).stdout

    return run


def test_an_exit_handler_merges_the_rows_that_tasks_left_in_a_file(run):
    module = """
def add(row):
    with open(f'{PATH}.{os.getpid()}', 'a') as it: it.write(row)
@atexit.register
def merge():
    if os.path.exists(part := f'{PATH}.{os.getpid()}'):
        rows = open(PATH).read() + open(part).read()
        with open(PATH, 'w') as it: it.write(rows)
        os.remove(part)
"""
    script = """
put('a')
call(lambda: m.add('b'))
print(open(m.PATH).read())
"""
    assert run(module, script) == "ab\n"


def test_an_exit_handler_stores_the_rows_of_a_string_buffer(run):
    module = """
BUFFER = io.StringIO()
def db(): return sqlite3.connect(PATH, isolation_level=None)
def add(row): BUFFER.write(row)
@atexit.register
def flush(): db().executemany('insert or replace into t values (?)', BUFFER.getvalue())
"""
    script = """
m.db().execute('create table t (a primary key)')
call(lambda: m.add('b'))
print(*m.db().execute('select a from t'))
"""
    assert run(module, script) == "('b',)\n"


@pytest.mark.parametrize("delay", [False, True])
@pytest.mark.parametrize("order", ["client task", "task client"])
def test_only_one_process_rolls_yesterdays_log_over(run, order, delay):
    module = """
if not os.path.exists(PATH):
    with open(PATH, 'w') as it: it.write('yesterday\\n')
    os.utime(PATH, (os.path.getmtime(PATH) - 100_000,) * 2)
log = logging.getLogger('m')
log.addHandler(logging.handlers.TimedRotatingFileHandler(PATH, 'midnight', delay={}))
"""
    script = """
import glob
def task():
    os.mkdir(m.PATH + '-began'), wait_for(m.PATH + '-go'), m.log.error('task')
ref = hopstep.remote(task).remote()
wait_for(m.PATH + '-began')
for it in {}: m.log.error(it) if it == 'client' else (os.mkdir(m.PATH + '-go'), hopstep.get(ref))
old = [row for it in glob.glob(m.PATH + '.*') for row in open(it).read().split()]
print(*old, *open(m.PATH).read().split())
"""
    assert run(module.format(delay), script.format(order.split())) == f"yesterday {order}\n"


def test_an_import_does_not_remove_a_file_whose_rows_are_still_buffered(run):
    module = """
if os.path.exists(PATH): os.remove(PATH)
"""
    script = """
with open(m.PATH, 'w') as file:
    file.write('a')
    call(lambda: m.PATH)
print(os.path.exists(m.PATH))
"""
    assert run(module, script) == "True\n"


@pytest.mark.parametrize("method", ["execute", "executescript"])
def test_an_imports_delete_leaves_rows_that_are_committed_meanwhile(run, method):
    module = """
db = sqlite3.connect(PATH, timeout=60)
db.execute('create table if not exists t (a)')
if os.path.exists(PATH + '.armed'):
    db.set_trace_callback(lambda it: 'delete' in it and os.mkdir(PATH + '.began'))
"""
    module += f"with db: db.{method}('delete from t')"
    script = """
os.mkdir(m.PATH + '.armed')
m.db.execute('insert into t values (1)')
ref = hopstep.remote(lambda: m.PATH).remote()
while not (os.path.exists(m.PATH + '.began') or hopstep.wait([ref], timeout=0.01)[0]): pass
m.db.commit()
try: hopstep.get(ref)
except hopstep.exceptions.StateError: pass
print(*m.db.execute('select a from t'))
"""
    assert run(module, script) == "(1,)\n"


def test_an_exit_handler_that_makes_a_backup_leaves_the_clients_rows(run):
    module = """
ROWS, MEMO = open(PATH).read() if os.path.exists(PATH) else '', {}
def price(km): return MEMO.setdefault(km, km * 2)
@atexit.register
def save():
    shutil.copy(PATH, PATH + '.bak')
    with open(PATH, 'w') as it: it.write(ROWS)
"""
    script = """
call(lambda: m.price(1), lambda: put('a'))
print(open(m.PATH).read())
"""
    assert run(module, script) == "a\n"


def test_an_exit_handler_that_saves_in_place_leaves_the_clients_rows(run):
    module = """
ROWS = open(PATH).read() if os.path.exists(PATH) else ''
@atexit.register
def save():
    with open(PATH, 'r+') as it: it.write(ROWS), it.truncate()
"""
    script = """
put('old')
call(lambda: m.PATH, lambda: put('new rows'))
print(open(m.PATH).read())
"""
    assert run(module, script) == "new rows\n"


def test_a_workers_exit_handler_leaves_the_file_that_its_task_made(run):
    module = """
os.makedirs(PATH, exist_ok=True)
atexit.register(shutil.rmtree, PATH, ignore_errors=True)
def make():
    with open(PATH + '/part', 'w') as it: it.write('a')
"""
    script = """
call(m.make)
print(os.path.exists(m.PATH + '/part'))
"""
    assert run(module, script) == "True\n"


def test_an_import_that_restores_a_template_leaves_the_clients_rows(run):
    module = """
db, template = sqlite3.connect(PATH, isolation_level=None), sqlite3.connect(PATH + '.template')
template.execute('create table if not exists t (a)')
template.backup(db)
"""
    script = """
m.db.execute('insert into t values (1)')
call(lambda: m.PATH)
print(*m.db.execute('select a from t'))
"""
    assert run(module, script) == "(1,)\n"


def test_an_import_leaves_the_rows_of_a_database_whose_uri_has_a_space(run):
    module = """
import pathlib
uri = pathlib.Path(PATH + ' 2').as_uri()
db = sqlite3.connect(uri, uri=True, isolation_level=None)
db.executescript('create table if not exists t (a); delete from t')
"""
    script = """
m.db.execute('insert into t values (1)')
call(lambda: m.PATH)
print(*m.db.execute('select a from t'))
"""
    assert run(module, script) == "(1,)\n"


def test_an_import_may_make_and_remove_a_lock_file_that_the_client_has_left(run):
    module = "open(PATH, 'w').close(), os.remove(PATH)"
    assert run(module, "put('')\ncall(lambda: print(bool(m.PATH)))") == "True\n"


def test_an_import_may_copy_a_database_that_has_not_changed(run):
    module = """
db = sqlite3.connect(PATH)
db.execute('create table if not exists t (a)'), db.backup(sqlite3.connect(PATH + '.bak'))
db.backup(sqlite3.connect(':memory:'))
"""
    assert run(module, "call(lambda: print(bool(m.PATH)))") == "True\n"


def test_a_handler_may_merge_a_queue_to_nothing(run):
    module = """
DONE = []
def add(): DONE.append('1')
@atexit.register
def save():
    for it in DONE:
        rows = open(PATH).read().replace(it, '')
        with open(PATH, 'w') as file: file.write(rows)
"""
    assert run(module, "put('[1]')\ncall(m.add)\nprint(open(m.PATH).read())") == "[]\n"


def test_an_imports_handler_removes_what_its_tasks_have_noted(run):
    module = """
HELD = []
def add(): open(PATH, 'x').close(), os.makedirs(PATH + '.d/e'), HELD.append(PATH)
atexit.register(lambda: [(os.remove(it), shutil.rmtree(it + '.d')) for it in HELD])
"""
    script = "call(m.add)\nprint(os.path.exists(m.PATH), os.path.exists(m.PATH + '.d'))"
    assert run(module, script) == "False False\n"


def test_an_import_may_make_its_flag_anew(run):
    module = "if os.path.exists(PATH): os.remove(PATH)\nopen(PATH, 'a').close()"
    assert run(module, "call(lambda: print(bool(m.PATH)))") == "True\n"


def test_a_log_is_rolled_over_in_a_folder_that_the_program_has_locked(run):
    script = """
import fcntl
fcntl.flock(os.open(os.path.dirname(m.PATH), os.O_RDONLY), fcntl.LOCK_EX)
logging.root.addHandler(it := logging.handlers.TimedRotatingFileHandler(m.PATH))
call(int)
it.rolloverAt = 100_000
logging.error('a'), print(open(m.PATH).read().split())
"""
    assert run("", script) == "['a']\n"


def test_a_task_may_seek_to_the_start_of_an_imports_file(run):
    module = "os.path.exists(PATH) or open(PATH, 'w').write('old')\nIT = open(PATH, 'r+')\n"
    module += "def add(): IT.seek(0), IT.write('new'), IT.flush()"
    assert run(module, "call(m.add)\nprint(open(m.PATH).read())") == "new\n"


def test_an_import_may_touch_and_remove_a_file_that_another_has_just_made(run):
    module = "import pathlib\npathlib.Path(PATH).touch(), os.remove(PATH)"
    script = "call(int), os.system(f': > {m.PATH}')\ncall(lambda: print(bool(m.PATH)))"
    assert run(module, script) == "True\n"


PARTS = """
import glob, pathlib
MADE = []
def write(name='a.part', mode='w'):
    os.makedirs(PATH, exist_ok=True), MADE.append(name)
    with open(f'{PATH}/{name}', mode) as it: it.write('row')
def left(): return {it.name: it.read_text() for it in pathlib.Path(PATH).glob('*')}
"""
CLEAN_UPS = {
    "by name": "add = write\natexit.register(lambda: MADE and os.remove(PATH + '/a.part'))",
    "by pattern": "add = write\n"
    "atexit.register(lambda: [it.unlink() for it in pathlib.Path(PATH).glob('*.part')])",
}


@pytest.mark.parametrize("name", CLEAN_UPS)
@known("a worker's handlers run as it ends")
def test_a_clean_up_waits_for_the_clients_end(run, name):
    expect(run(PARTS + CLEAN_UPS[name], "call(m.add), print(m.left())"), "{'a.part': 'row'}\n")


def test_an_import_that_sweeps_a_folder_leaves_a_tasks_empty_file(run):
    module = "for it in glob.glob(PATH + '.*.done'): os.remove(it)\n"
    module += "def add(): open(PATH + '.1.done', 'x').close()"
    script = "call(m.add), call(lambda: m.PATH), print(os.path.exists(m.PATH + '.1.done'))"
    assert run(PARTS + module, script) == "True\n"


def test_a_second_workers_set_up_leaves_the_first_ones_rows_on_any_file_system(run):
    module = """
import functools
def refuse(*_): raise OSError(95, "Operation not supported")
os.getxattr = os.setxattr = refuse
@functools.cache
def file(): return open(PATH, "w", buffering=1)
"""
    script = "for row in 'ab': call(lambda: print(row, file=m.file()))\n"
    assert run(module, script + "print(open(m.PATH).read())") == "a\n\n"


CLEARS = "shutil.rmtree(PATH, ignore_errors=True), os.mkdir(PATH)"
# What an import does, and how yesterday's file comes into its way.
ARRIVALS = {
    "moved": (CLEARS, "shutil.move(m.PATH + '.in', m.PATH)"),
    "moved, and added to": (
        CLEARS,
        "open(shutil.move(m.PATH + '.in', m.PATH) + '/b', 'w').write('b')",
    ),
    "a task's copy": (
        CLEARS,
        "call(lambda: shutil.move(m.PATH + '.in/a', m.PATH))",
    ),
    "set aside": (
        "shutil.rmtree(PATH, ignore_errors=True), os.rename(PATH + '.in', PATH)\n"
        "os.mkdir(PATH + '.in')",
        "",
    ),
}


@pytest.mark.parametrize("name", ARRIVALS)
def test_an_import_leaves_an_old_file_that_this_run_has_moved(run, tmp_path, write_script, name):
    os.utime(write_script("only", "m.py.out.in/a"), (0, 0))
    module, script = ARRIVALS[name]
    run(module, f"import shutil\n{script}\ncall(lambda: m.PATH)")
    assert [it.read_text() for it in tmp_path.glob("m.py.out/**/a")] == ["only"]


@pytest.mark.parametrize("when", ["move()", "atexit.register(move)"])
def test_a_worker_does_not_move_the_clients_folder(run, when):
    module = "def move(): os.path.exists(PATH) and os.rename(PATH, PATH + '.old')\n" + when
    script = "m.write(), call(lambda: m.PATH), print(m.left())"
    assert run(PARTS + module, script) == "{'a.part': 'row'}\n"


@pytest.mark.parametrize("mode", "wa")
def test_a_shared_files_buffer_writes_only_whole_lines(run, mode):
    module = f"""
OUT = open(PATH, '{mode}', buffering=8192)
def add():
    at = {{print(f'{{it:4}}', 'row x', file=OUT) or os.path.getsize(PATH) for it in range(9000)}}
    OUT.flush(), print({{it % 11 for it in at}}, os.path.getsize(PATH) / 11)
"""
    assert run(module, "call(m.add)") == "{0} 9000.0\n"


@pytest.mark.parametrize(("encoding", "row"), [("utf-16-le", "row\n"), ("utf-8", "\nrow\nend")])
def test_a_shared_files_buffer_cuts_no_single_write(run, encoding, row):
    module = f"""
OUT, SIZE = open(PATH, 'a', encoding={encoding!r}), {len(row.encode(encoding))}
def add():
    at = {{OUT.write({row!r}) and os.path.getsize(PATH) for it in range(200_000)}}
    OUT.flush(), print(len(at) > 1, {{it % SIZE for it in at}}, os.path.getsize(PATH) / SIZE)
"""
    assert run(module, "call(m.add)") == "True {0} 200000.0\n"


@pytest.mark.parametrize(
    ("save", "look"),
    [
        ("open(PATH, mode='at').writelines(ROWS)", "open(m.PATH).read()"),
        ("db().executemany('INSERT INTO t VALUES (?)', ROWS)", "*sum(m.db().execute(m.ALL), ())"),
    ],
    ids=["file", "table"],
)
@known('a buffer is known only if it is emptied, or a file is opened with "a" by position')
def test_a_handler_does_not_add_the_clients_buffered_rows_again(run, save, look):
    module = f"""
ROWS, ALL = [], 'select a from t'
def db(): return sqlite3.connect(PATH + '.db', isolation_level=None)
db().execute('create table if not exists t (a)'), atexit.register(lambda: {save})
"""
    script = "m.ROWS.append('c'), hopstep.share('m.ROWS'), call(lambda: m.ROWS.append('t'))\n"
    expect(run(module, f"{script}print({look})"), "t\n")


def test_a_handler_publishes_its_tasks_folder(run):
    module = "os.makedirs(PATH, exist_ok=True)\n"
    module += "atexit.register(lambda: MADE and os.rename(PATH, PATH + '.final'))"
    assert run(PARTS + module, "call(m.write), print(*os.listdir(m.PATH + '.final'))") == "a.part\n"


def test_a_handler_that_appends_has_the_clients_settings(run):
    module = "NAMES, ROWS = [], []\n"
    module += "atexit.register(lambda: open(PATH, mode='a').writelines(map(max, NAMES, ROWS)))"
    script = "m.NAMES += 'b'\ncall(lambda: m.NAMES and m.ROWS.append('a'))\n"
    assert run(module, script + "print(open(m.PATH).read())") == "b\n"


def test_an_exit_handlers_command_leaves_the_clients_rows(run):
    script = "put('row'), call(lambda: m.PATH), print(open(m.PATH).read())"
    assert run("atexit.register(lambda: os.system(f': > {PATH}'))", script) == "row\n"


def test_an_imports_clean_up_on_another_machine_leaves_a_shared_disk_to_the_client(run):
    script = "import types\nos.uname = lambda: types.SimpleNamespace(nodename='laptop')\n"
    module = PARTS + "os.makedirs(PATH, exist_ok=True), atexit.register(shutil.rmtree, PATH)"
    assert run(module, script + "call(m.write), print(m.left())") == "{'a.part': 'row'}\n"
