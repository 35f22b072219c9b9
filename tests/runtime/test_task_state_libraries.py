"""What a program has set in libraries: its tasks print what plain calls do."""

import shutil
import subprocess

import pytest
from state_scripts import program, runner

run = pytest.fixture(runner)

SHOW = "import pandas\ndef f(): return repr(pandas.Series([1 / 3]))"
SAME = [
    program(
        "pandas' options",
        "import m, pandas as pd\nprint(call(m.f))\npd.set_option('display.precision', 2)\n"
        "print(call(m.f))\nwith pd.option_context('display.float_format', lambda it: 'x'):\n"
        "    print(call(m.f))\npd.options.display.float_format = '{:.1f}'.format\nprint(call(m.f))",
        m=SHOW,
    ),
    program(
        "option that an import had set",
        "import m\nprint(call(m.f))\nm.pandas.reset_option('display.precision')\nprint(call(m.f))",
        m=SHOW + "\npandas.set_option('display.precision', 2)",
    ),
    program(
        "options of the standard library and numpy",
        "import calendar, csv, m, numpy, socket\ncalendar.setfirstweekday(6)\n"
        "csv.field_size_limit(1 << 20)\nsocket.setdefaulttimeout(30)\n"
        "sys.set_int_max_str_digits(0)\nnumpy.set_printoptions(precision=2)\nprint(call(m.f))",
        m="def f():\n    import calendar, csv, numpy, socket, sys\n"
        "    return (calendar.monthcalendar(2020, 1), csv.field_size_limit(), "
        "socket.getdefaulttimeout(), sys.get_int_max_str_digits(), str(numpy.array([1 / 3])))",
    ),
    program(
        "assignments in a library",
        "import json, m, http.client as web\nfrom mimetypes import suffix_map\n"
        "json.JSONEncoder.item_separator = ';'\nsuffix_map['.r'] = '.txt'\n"
        "for most in (5, 6):\n    web._MAXHEADERS = most\n"
        "    m.configure(most)\n    print(call(m.f))",
        m="import ftplib, http.client, json, mimetypes\nftplib.FTP.port = 1\n"
        "def configure(port): ftplib.FTP.port = port\n"
        "def f(): return (json.JSONEncoder().encode([1, 2]), http.client._MAXHEADERS, "
        "ftplib.FTP.port, mimetypes.suffix_map.get('.r'))",
    ),
    program(
        "assignment that each import makes for itself",
        "import m\nprint(call(m.f))",
        m="import ftplib, os\nftplib.FTP.port = os.getpid()\n"
        "def f(): return ftplib.FTP.port == os.getpid()",
    ),
    program(
        "set-up that a task makes once",
        "import m\nprint([call(m.f) for _ in range(5)])",
        m="import ftplib\n_done = False\ndef f():\n    global _done\n    if not _done:\n"
        "        ftplib.FTP.port, _done = 5, True\n    return ftplib.FTP.port",
    ),
]


@pytest.mark.parametrize(("script", "before", "modules"), SAME)
def test_tasks_give_what_plain_calls_give(run, script, before, modules):
    plain = run(script, before, modules, "plain")
    assert plain
    assert run(script, before, modules) == plain


def test_an_option_imports_no_library_in_a_worker(run):
    # No other test imports it, or a fork server might have it.
    script = "import poplib\npoplib.POP3_PORT = 5\nprint(call(lambda: 'poplib' in sys.modules))"
    assert run(script, "", {}) == "False\n"


@pytest.fixture
def german(tmp_path):
    """The start of a script that can choose that locale."""
    command = ["localedef", "-i", "de_DE", "-f", "UTF-8", tmp_path / "de_DE.UTF-8"]
    if not shutil.which(command[0]) or subprocess.run(command, capture_output=True).returncode:
        pytest.skip("it needs localedef and the locales' sources")
    return f"import locale\nos.environ['LOCPATH'] = {str(tmp_path)!r}\n"


def test_a_task_has_its_clients_locale(run, german):
    module = "import locale, time\nDAY = time.strptime('March', '%B')\n"
    module += "def f(): return locale.atof('1.500'), time.strftime('%B', DAY)"
    script = "import m\nprint(call(m.f))\nlocale.setlocale(locale.LC_ALL, 'de_DE.UTF-8')\n"
    script += "print(ascii(call(m.f)))"
    assert run(german + script, "", {"m": module}) == "(1.5, 'March')\n(1500.0, 'M\\xe4rz')\n"


def test_a_locale_that_the_node_lacks_fails_only_the_tasks_that_use_it(run, german):
    script = "locale.setlocale(locale.LC_ALL, 'de_DE.UTF-8')\ndel os.environ['LOCPATH']\n"
    script += "print(call(lambda: 1))\ntry:\n    call(lambda: locale.atof('1.500'))\n"
    script += "except RuntimeError as error:\n    print('locale is de_DE.UTF-8' in str(error))"
    assert run(german + script, "", {}) == "1\nTrue\n"
