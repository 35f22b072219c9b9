"""A file that a module opens to write as it is imported, which the client and its tasks share."""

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
        "both write at an offset",
        "call(m.put, 2)\nm.put(0)\ncall(m.put, 1)",
        m="OUT = open(PATH, 'wb')\nclose = OUT.close\n"
        "def put(at): os.pwrite(OUT.fileno(), b'%d' % at, at)",
    ),
    program(
        "offsets in another file",
        "call(m.add, 1)\nm.add(2)\ncall(m.add, 3)",
        m=REPORT + "def put(path): os.pwrite(os.open(path, os.O_WRONLY), b'x', 3)",
    ),
    program(
        "descriptor from the import",
        "call(m.put, 2)\nm.put(0)\ncall(m.put, 1)",
        m="OUT = open(PATH, 'wb')\nFD, close = OUT.fileno(), OUT.close\n"
        "def put(at): os.pwrite(FD, b'%d' % at, at)",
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
