"""Files that a client and its tasks both write. No import or set-up in a worker loses a row."""

import textwrap

import pytest
from state_scripts import program, runner

run = pytest.fixture(runner)

HEAD = "import csv, io, logging, os\nPATH = __file__ + '.out'\n"
# It runs last, when the client has closed its file.
SHOW = "\nm.close()\nprint(open(m.PATH, 'rb').read())"
REPORT = """OUT = open(PATH, 'w', newline='')
WRITER, close = csv.writer(OUT), OUT.close
WRITER.writerow(['order', 'price'])
def add(order):
    WRITER.writerow([order, order * 10])
    OUT.flush()
"""
PROGRESS = """OUT = open(PATH, 'w')
close = OUT.close
def note(done):
    OUT.seek(0)
    OUT.write(f'{done:3}%')
    OUT.flush()
def add(row):
    OUT.seek(0, os.SEEK_END)
    print(row, file=OUT, flush=True)
"""
SAME = [
    program("header", "for order in range(3): call(m.add, order)", m=REPORT),
    program(
        "header and footer",
        "for order in range(3): call(m.add, order)\nm.WRITER.writerow(['total', 30])",
        m=REPORT,
    ),
    program(
        "rows that the client has not flushed",
        "for order in range(3):\n    m.WRITER.writerow(['next'])\n    call(m.add, order)",
        m=REPORT,
    ),
    program(
        "rows in turn, and a later import",
        "call(m.add, 1)\nm.add(2)\nimport late\ncall(lambda: m.add(late.N))\nm.add(4)",
        m=REPORT,
        late="N, MODE = 3, 'w'",
    ),
    program(
        "header in a wrapper",
        "call(m.add)\nm.add()",
        m="OUT = io.TextIOWrapper(open(PATH, 'wb'))\nclose = OUT.close\nOUT.write('head')\n"
        "def add(): print('row', file=OUT, flush=True)",
    ),
    program(
        "log",
        "m.note('a')\ncall(m.note, 'b')\nm.note('c')",
        m="LOG, close = logging.getLogger('m'), logging.shutdown\n"
        "LOG.addHandler(logging.FileHandler(PATH, 'w'))\ndef note(it): LOG.error(it)",
    ),
    program("tasks seek", "for done in 10, 50, 100: call(m.note, done)", m=PROGRESS),
    program(
        "both seek",
        "m.note(0)\ncall(m.add, 'a')\nm.note(50)\nm.add('b')\ncall(m.note, 70)\ncall(m.add, 'c')",
        m=PROGRESS,
    ),
    program(
        "client is not at the end",
        "m.add('a long row')\nm.note(1)\ncall(m.add, 'b')\nm.OUT.seek(4)\nm.OUT.write('!')",
        m=PROGRESS,
    ),
    program(
        "rows after a seek and back",
        "m.f()\ncall(m.f)\nm.f()\ncall(m.f)",
        m=PROGRESS + "def f():\n    end = OUT.tell()\n"
        "    OUT.seek(0), OUT.write('R'), OUT.seek(end)\n    print('row', file=OUT, flush=True)",
    ),
    program(
        "rows after a new start",
        "call(m.add, 1)\nm.OUT.seek(0), m.OUT.truncate()\ncall(m.add, 2)\nm.add(3)",
        m=REPORT,
    ),
    program(
        "offsets in another file",
        "call(m.add, 1)\nm.add(2)\ncall(m.add, 3)",
        m=REPORT + "def put(path): os.pwrite(os.open(path, os.O_WRONLY), b'x', 3)",
    ),
    *(
        program(
            name,
            "for at in 3, 0, 4:\n    call(m.put, at)\n    m.put(at + 1)",
            m="import numpy\nOUT = open(PATH, 'wb')\nclose = OUT.close\n"
            f"def put(at):\n    it = numpy.full(2, at, 'u1')\n    {write}\n    OUT.flush()",
        )
        for name, write in [
            ("arrays in turn", "it.tofile(OUT)"),
            ("saved arrays in turn", "numpy.save(OUT, it)"),
            ("arrays at offsets", "OUT.seek(2 * at), it.tofile(OUT)"),
        ]
    ),
    program(
        "row that comes as the file is shared",
        "def write(frame, event, called):\n"
        "    if event == 'c_call' and called is os.fstat: m.OUT.write(' '), m.OUT.flush()\n"
        "sys.setprofile(write)\ncall(m.add, 1)\nsys.setprofile(None)\nm.add(2)\nm.close()\n"
        "print(open(m.PATH).read().split())\nsys.exit()",
        m=REPORT,
    ),
    program(
        "client makes room",
        "call(lambda: m.OUT.name)\nm.OUT.truncate(4)\nm.OUT.write(b'a')",
        m="OUT = open(PATH, 'wb', 0)\nclose = OUT.close",
    ),
    program(
        "open as a class attribute",
        "print(call(lambda: m.SIZE))",
        m=REPORT + "class Source:\n    opener = open\nSIZE = len(Source().opener(__file__).read())",
    ),
]


@pytest.mark.parametrize(("script", "before", "modules"), SAME)
def test_a_modules_file_has_what_plain_calls_write(run, script, before, modules):
    script, modules = f"import m\n{script}{SHOW}", modules | {"m": HEAD + modules["m"]}
    assert run(script, before, modules) == run(script, before, modules, "plain")


def set_up(name, body, outcome, guard="cached"):
    """The client runs it, adds a row, and launches a task that would not run it again."""
    body = textwrap.indent(body, "    ")
    module = {
        "cached": f"@functools.cache\ndef begin():\n{body}",
        "per process": "def begin():\n"
        "    if os.path.isdir(mark := f'{PATH}.{os.getpid()}'): return\n"
        f"    os.mkdir(mark)\n{body}",
        "import": f"if True:\n{body}\ndef begin(): pass",
    }[guard]
    return pytest.param(module, outcome, id=f"{guard}: {name}")


HEADER = "with open(PATH, 'w') as file: file.write('head')"
REPLACED = "pathlib.Path(PATH + '~').write_text('head')\nos.replace(PATH + '~', PATH)"
REMOVED = f"if os.path.exists(PATH): os.remove(PATH)\n{HEADER}"
SET_UPS = [
    set_up("header", HEADER, "ran", "import"),
    set_up("path", "pathlib.Path(PATH).write_text('head')", "ran", "import"),
    set_up("header", HEADER, "StateError", "per process"),
    set_up("header", HEADER, "StateError"),
    set_up("never closed", "open(PATH, 'w').write('head')", "StateError"),
    set_up("errors ignored", f"with contextlib.suppress(Exception):\n    {HEADER}", "StateError"),
    set_up("kept open", "begin.out = open(PATH, 'wb', 0)\nbegin.out.write(b'head')", "StateError"),
    set_up("last of many", f"for n in range(20): open(PATH + str(n), 'w')\n{HEADER}", "StateError"),
    *(
        set_up(name, body, "StateError", guard)
        for guard in ("import", "per process")
        for name, body in [
            ("replaced", REPLACED),
            ("removed first", REMOVED),
            ("truncated", "with open(PATH, 'a') as file: file.truncate(0), file.write('head')"),
            ("to read too", "with open(PATH, 'w+') as file: file.write('head')"),
            ("descriptor", "os.write(os.open(PATH, os.O_CREAT | os.O_TRUNC | 1), b'head')"),
        ]
    ),
]
LIBRARIES = "import contextlib, functools, gzip, pathlib, shutil\n"
TRIED = """
def tried(function, *args):
    try:
        return call(function, *args) or 'ran'
    except hopstep.exceptions.StateError as error:
        assert m.PATH in str(error), error
        return 'StateError'
"""


@pytest.mark.parametrize(("module", "outcome"), SET_UPS)
def test_what_a_worker_runs_again_leaves_the_clients_rows(run, module, outcome):
    script = f"import m\n{TRIED}m.begin()\nwith open(m.PATH, 'a') as file: file.write('+row')\n"
    script += "print(tried(lambda: m.begin()), open(m.PATH).read())"
    assert run(script, "", {"m": HEAD + LIBRARIES + module}) == f"{outcome} head+row\n"


ADD = "\ndef add():\n    with open(PATH, 'a') as file: file.write('+row')\n"
CLOSED = [
    program("import before hopstep's", "m.add()\ncall(m.add)", "import m", m=HEADER + ADD),
    program(
        "import that imports hopstep", "call(m.add)", "import m", m=f"{HEADER}{ADD}import hopstep"
    ),
    program(
        "child's import",
        "m.add()\ndef child():\n    import m\n    m.add()\ncall(lambda: call(child))",
        m=HEADER + ADD,
    ),
    program(
        "import with scratch files",
        "m.add()\ncall(m.add)",
        m=f"import tempfile\n{HEADER}\n"
        "with tempfile.NamedTemporaryFile('w', 1) as it: print('x', file=it)\n"
        f"with tempfile.TemporaryDirectory() as it: os.system('echo x > %s/x' % it){ADD}",
    ),
    program(
        "set-up that writes the same",
        "m.get()\nprint(call(lambda: m.get() and open(m.PATH).read()))",
        m=f"import threading\n@functools.cache\ndef get():\n    {HEADER}\n"
        "    return threading.Lock()",
    ),
    program(
        "function that always replaces it",
        "m.save('first')\ncall(m.save, 'second')",
        m="def save(text): pathlib.Path(PATH).write_text(text.upper() if text else '')",
    ),
    program(
        "task that rewrites its input",
        "open(m.PATH, 'w').write('input')\ncall(m.shout)",
        m="def shout():\n    if text := open(PATH).read(): open(PATH, 'w').write(text.upper())",
    ),
    program(
        "log that is opened on first use",
        "m.note('a')\ncall(m.note, 'b')\nm.note('c')",
        m="def note(it):\n    log = logging.getLogger('m')\n"
        "    if not any(isinstance(it, logging.FileHandler) for it in log.handlers):\n"
        "        log.addHandler(logging.FileHandler(PATH, 'w'))\n    log.error(it)",
    ),
]


@pytest.mark.parametrize(("script", "before", "modules"), CLOSED)
def test_a_file_that_both_sides_write_ends_as_after_plain_calls(run, script, before, modules):
    script = f"import m\n{script}\nprint(open(m.PATH).read())"
    modules = {"m": HEAD + LIBRARIES + modules["m"]}
    assert run(script, before, modules) == run(script, before, modules, "plain")


@pytest.mark.parametrize(
    ("module", "read"),
    [
        ("OUT = open(PATH, 'wb')\ndef put(): os.pwrite(OUT.fileno(), b'row', 0)", "open"),
        ("OUT = open(PATH, 'wb')\nFD = OUT.fileno()\ndef put(): os.pwrite(FD, b'row', 0)", "open"),
        ("OUT = gzip.open(PATH, 'wb')\ndef put(): OUT.tell() or OUT.write(b'row')", "m.gzip.open"),
    ],
    ids=["offsets", "descriptor from the import", "archive"],
)
def test_an_open_file_that_cannot_be_shared_raises(run, module, read):
    script = f"import m\n{TRIED}m.put()\nprint(tried(m.put))\nm.put()\nm.OUT.close()\n"
    script += f"print({read}(m.PATH, 'rt').read())"
    assert run(script, "", {"m": HEAD + LIBRARIES + module}) == "StateError\nrow\n"


def test_an_import_does_not_clear_the_clients_folder(run):
    module = "PATH += '/rows'\nshutil.rmtree(os.path.dirname(PATH), ignore_errors=True)\n"
    module += "os.makedirs(os.path.dirname(PATH))"
    script = f"import m\n{TRIED}m.add()\nprint(tried(m.add), open(m.PATH).read())"
    assert run(script, "", {"m": HEAD + LIBRARIES + module + ADD}) == "StateError +row\n"


def test_a_file_for_each_launch_needs_no_new_process(run):
    script = "pids = set()\nfor n in range(40):\n    open(f'{__file__}.{n}', 'w').close()\n"
    script += "    pids.add(call(os.getpid))\nprint(len(pids))"
    assert int(run(script, "", {})) < 8


def test_an_import_spares_what_the_client_writes_after_the_launch(run):
    module = "import time\nwhile 'RATE' not in os.environ and not os.path.exists(PATH + '.go'):\n"
    module += "    time.sleep(0.01)\nif os.path.exists(PATH): os.remove(PATH)"
    script = f"import m\n{TRIED}ref, call = hopstep.remote(m.add).remote(), hopstep.get\n"
    script += "m.add()\nos.mkdir(m.PATH + '.go')\nprint(tried(ref), open(m.PATH).read())"
    assert run(script, "", {"m": HEAD + module + ADD}) == "StateError +row\n"


PARENT = """
import hopstep

@hopstep.remote(scheduling_strategy="SPREAD")
def parent():
    return hopstep.get(hopstep.remote(add).options(scheduling_strategy="SPREAD").remote())
"""
STEPPED = """
import time, m
from hopstep.debug import Session

m.add()
with Session() as s:
    s.break_at("parent")
    with s.marking():
        ref = m.parent.remote()
    stop = s.wait()
    time.sleep(0.5)
    stop.into()
hopstep.get(ref)
print(open(m.PATH).read())
"""


@pytest.mark.debugger
def test_an_import_ahead_of_a_debugged_task_spares_the_clients_file(run):
    assert run(STEPPED, "", {"m": HEAD + HEADER + ADD + PARENT}) == "head+row+row\n"


@pytest.mark.parametrize(
    "begin",
    [
        "ON = set()\ndef begin():\n    open(PATH, 'a' if ON else 'w').close()\n    ON.add(1)",
        "MODE = 'w'\ndef begin():\n    global MODE\n    open(PATH, MODE).close()\n    MODE = 'a'",
        "@functools.cache\ndef begin(): pathlib.Path(PATH).unlink(missing_ok=True)",
        "ON = False\ndef begin():\n    global ON\n    if ON: return\n"
        "    pathlib.Path(PATH).unlink(missing_ok=True)\n    ON = True",
    ],
    ids=["mode by a flag", "mode in a global", "cached removal", "flagged removal"],
)
def test_a_first_call_that_clears_the_file_raises_in_a_worker(run, begin):
    script = f"import m\n{TRIED}m.begin()\nm.add()\n"
    script += "print(*{tried(lambda: m.begin()) for _ in range(3)}, open(m.PATH).read())"
    assert run(script, "", {"m": HEAD + LIBRARIES + begin + ADD}) == "StateError +row\n"


BUSY = """
import itertools, m
add = hopstep.remote(m.add).options(max_calls=1, scheduling_strategy="SPREAD")
refs = [add.remote(-1 - n) for n in range(16)]
for count in itertools.count(0, 200):
    if not hopstep.wait(refs, num_returns=16, timeout=0)[1]: break
    for n in range(count, count + 200): m.add(n)
hopstep.get(refs)
print(sorted(open(m.PATH).read().split()) == sorted(map(str, range(-16, count))))
"""


def test_workers_that_start_while_the_client_writes_overwrite_no_row(run):
    # A slow `fstat` lets a row in between a worker's look at the file's end and its first write.
    module = "import time\nif 'RATE' not in os.environ:\n"
    module += "    os.fstat = lambda it, fstat=os.fstat: time.sleep(0.02) or fstat(it)\n"
    module += "OUT = open(PATH, 'w', 1)\ndef add(row): OUT.write(f'{row}\\n')"
    assert run(BUSY, "", {"m": HEAD + module}) == "True\n"
