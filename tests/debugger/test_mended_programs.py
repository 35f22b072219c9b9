"""`retry --code` saves what the fixed program gives, or refuses by name before the key moves."""

import json
import socket
import textwrap
from concurrent.futures import ThreadPoolExecutor

import pytest

import hopstep
from support import PATIENCE, eventually, run_hopstep, run_script

SUBMIT = """
import json, os, sys

job = hopstep.submit(book, *ARGS, key=sys.argv[1])
try:
    print(json.dumps([job.id, job.result()]))
except (KeyError, FileNotFoundError):
    print(json.dumps([job.id, None]))
"""
# Each job fails until it has the rate of NOK.
RATES = 'RATES = {"SEK": 1}'
NOK = '{"SEK": 1}', '{"SEK": 1, "NOK": 2}'


def desk(price, top="", imports="rates"):
    return f"""
import hopstep, {imports}
{textwrap.dedent(top)}

@hopstep.remote
def book(amount):
    return [amount * rates.RATES["NOK"], {price}]
"""


def main(before="", after="", arguments="100"):
    return f"{before}\nimport hopstep, desk\nfrom desk import book\n{after}\nARGS = [{arguments}]"


TRIAL = 'import sys\nDRY = "--trial" in sys.argv\nOFF = {"acme": 0.5} if DRY else {}'
LOGGED = """
def logged(function):
    def wrapper(*args):
        return function(*args)
    return wrapper

def make(rate):
    def tariff(km):
        return km * rate * 10 + FEE
    return tariff

FEE = 1
"""
OF_SCRIPT = """
import hopstep, rates
from rates import RATES, VAT as TAX
DOUBLE = 2 * TAX
ARGS = [100]

@hopstep.remote
def book(amount):
    return [amount * RATES["NOK"], {}]
"""
TARIFF = """
import time

class Tariff:
    def __init__(self, rate=20):
        self.rate, self.dry, self.made = rate, False, time.time()

"""
VAT = {"rates.py": RATES + "\nVAT = 20"}

MERGED = {
    "settings from before hopstep's import": (
        {
            "config.py": "DRY = False\nOFF = {}",
            "desk.py": desk("config.DRY, config.OFF", imports="config, rates"),
            "main.py": main("import config\nconfig.DRY = True\nconfig.OFF['acme'] = 0.5"),
        },
        [],
        [True, {"acme": 0.5}],
    ),
    "settings from the command line": (
        {"config.py": TRIAL, "desk.py": desk("config.DRY, config.OFF", imports="config, rates")},
        [],
        [True, {"acme": 0.5}],
    ),
    "another key of the fixed table": (
        {"desk.py": desk("rates.RATES"), "main.py": main(after="desk.rates.RATES['DKK'] = 3")},
        [],
        [{"SEK": 1, "NOK": 2, "DKK": 3}],
    ),
    "a plugin that no task imports": (
        {
            "rates.py": RATES + "\nVAT = {}",
            "norway.py": "from rates import VAT\nVAT['NOK'] = 20",
            "denmark.py": "from rates import VAT\nVAT['DKK'] = 7",
            "desk.py": desk("sorted(rates.VAT.items())"),
            "main.py": main(after="import denmark, norway"),
        },
        [("= 20", "= 25")],
        [[["DKK", 7], ["NOK", 25]]],
    ),
    "a registry that a later import names": (
        {
            "rates.py": RATES + "\nALL = {}\ndef add(mode, rate):\n    ALL[mode] = rate",
            "ferry.py": "import rates\nrates.add('ferry', lambda: 15)\nrates.add('air', 8)",
            "desk.py": desk("rates.ALL['ferry'](), rates.ALL['air']", imports="rates"),
            "main.py": main("import hopstep, ferry"),
        },
        [("15", "16"), ("8", "9")],
        [16, 9],
    ),
    "an enum, a dataclass and a new method": (
        {
            "desk.py": desk(
                "Fuel.AIR.value, Fuel(7).name, Terms().days, TERMS.due(), TERMS.owner",
                """
                import dataclasses, enum

                class Fuel(enum.Enum):
                    AIR = 70

                @dataclasses.dataclass
                class Terms:
                    days: int = 30
                    owner: str = "nobody"
                    # due

                TERMS = Terms()
                """,
            ),
            "main.py": main(after="desk.TERMS.owner = 'ada'"),
        },
        [("= 70", "= 7"), ("= 30", "= 14"), ("# due", "def due(self): return self.days + 1")],
        [7, "AIR", 14, 15, "ada"],
    ),
    "a time, a pattern and an array": (
        {
            "desk.py": desk(
                "STARTED > 0, CODE.pattern, TABLE.tolist()",
                "import numpy, re, time\nSTARTED = time.time()\nCODE = re.compile('a')\n"
                "TABLE = numpy.array([1, 5])",
            )
        },
        [("'a'", "'b'"), ("[1, 5]", "[1, 6]")],
        [True, "b", [1, 6]],
    ),
    "functions that travel by value": (
        {
            "desk.py": desk("tariff(1), OWN(1), 3", LOGGED + "OWN = None").replace(
                "def book(amount", "@logged\ndef book(amount, tariff"
            ),
            "main.py": main(after="desk.OWN = desk.make(2)", arguments="100, desk.make(7)"),
        },
        [("rate * 10", "rate"), ("FEE = 1", "FEE = 100"), (", 3]", ", 4]")],
        [107, 102, 4],
    ),
    "the script's imported constant": (
        VAT | {"main.py": OF_SCRIPT.format("TAX")},
        [("= 20", "= 25")],
        [25],
    ),
    "a module's data file": (
        {
            "shop/__init__.py": "import importlib.resources as r\nFEE = r.files('shop')/'fee.csv'",
            "shop/fee.csv": "1800",
            "desk.py": desk(
                "FIRST, shop.FEE.read_text()", "FIRST = shop.FEE.read_text()", "rates, shop"
            ),
        },
        [("1800", "180")],
        ["180", "180"],
    ),
    "a constant that another module passes on": (
        VAT
        | {
            "shop.py": "from rates import VAT",
            "main.py": OF_SCRIPT.format("TAX").replace(", VAT as", "\nfrom shop import VAT as"),
        },
        [("= 20", "= 25")],
        [25],
    ),
    "an object with a setting and a time": (
        {
            "desk.py": desk("TARIFF.rate, TARIFF.dry", TARIFF + "TARIFF = Tariff(15)"),
            "main.py": main(after="desk.TARIFF.dry = True"),
        },
        [("(15)", "(16)")],
        [16, True],
    ),
    "a renamed function and class": (
        {"desk.py": desk("fare()", TARIFF + "T = Tariff(15)\ndef fare(): return T.rate")},
        [("fare", "ferry_fare"), ("Tariff", "Ferry"), ("(15)", "(16)")],
        [16],
    ),
    "an import that can no longer read its file": (
        {
            "fee.txt": "",
            "desk.py": desk("FEE, DRY", "FEE = len(open(rates.PATH).read())\nDRY = False"),
            "rates.py": RATES + "\nPATH = 'HERE/fee.txt'",
            "main.py": main(after="import os\nos.remove(desk.rates.PATH)\ndesk.DRY = True"),
        },
        [("len(open(rates.PATH).read())", "7")],
        [7, True],
    ),
    "a variable that an import sets": (
        {"desk.py": desk("os.environ['FEE']", "import os\nos.environ['FEE'] = '15'")},
        [("15", "16")],
        ["16"],
    ),
    "a switch that the script only reads": (
        {
            "desk.py": desk("ALL", "ALL = {'round': False, 'timeout': 15}"),
            "main.py": main(after="seen = desk.ALL.get('round'), dict(timeout=desk.ALL['round'])"),
        },
        [("False", "True"), ("15", "16")],
        [{"round": True, "timeout": 16}],
    ),
    "a setter that the script has called": (
        {
            "desk.py": desk("ALL", "ALL = {'dry': 0, 'fee': 15}\ndef dry(it): ALL['dry'] = it"),
            "main.py": main(after="desk.dry(1)"),
        },
        [("15", "16")],
        [{"dry": 1, "fee": 16}],
    ),
}

REFUSED = {
    "both have changed a value": (
        VAT | {"desk.py": desk("rates.VAT"), "main.py": main(after="desk.rates.VAT = 7")},
        [("= 20", "= 25")],
        "the fix changes rates.VAT",
    ),
    "the script sets a default again": (
        {
            "rates.py": RATES + "\nDRY = True",
            "desk.py": desk("rates.DRY"),
            "main.py": main(after="desk.rates.DRY = bool(1)"),
        },
        [("= True", "= False")],
        "the fix changes rates.DRY",
    ),
    "a value from the command line is edited": (
        {"config.py": TRIAL, "desk.py": desk("config.OFF", imports="config, rates")},
        [("0.5", "0.1")],
        "config.OFF['acme']",
    ),
    "a setting that the old code did not use": (
        {"config.py": TRIAL, "desk.py": desk("'live'", imports="config, rates")},
        [("'live'", "config.DRY")],
        "config.DRY",
    ),
    "the script has computed with the old value": (
        VAT | {"main.py": OF_SCRIPT.format("DOUBLE")},
        [("= 20", "= 25")],
        "its DOUBLE",
    ),
    "a setting that an import begins to read": (
        {
            "rates.py": RATES + "\nDRY = False\ndef is_dry():\n    return DRY",
            "desk.py": desk("rates.is_dry(), MODE", "MODE = False"),
            "main.py": main("import hopstep, rates\nrates.DRY = True"),
        },
        [("MODE = False", "from rates import DRY as MODE")],
        "reads rates.DRY during an import",
    ),
    "a closure's factory": (
        {
            "desk.py": desk("tariff(1)", LOGGED).replace("book(amount", "book(amount, tariff"),
            "main.py": main(arguments="100, desk.make(7)"),
        },
        [("def make(rate):", "def make(rate):\n    rate /= 100")],
        "make.<locals>.tariff",
    ),
    "a data file that did not travel": (
        {
            "fee.csv": "1800",
            "desk.py": desk("open(__file__.replace('desk.py', 'fee.csv')).read()"),
        },
        [("1800", "180")],
        "fee.csv did not travel",
    ),
    "a fix that cannot be imported": (
        {"desk.py": desk("0", "LIMIT = 5")},
        [("LIMIT = 5", "LIMIT = FIVE")],
        "NameError",
    ),
    "a file that an import reads has changed since": (
        {
            "fee.txt": "15",
            "desk.py": desk("FEE", "FEE = open('HERE/fee.txt').read()"),
            "main.py": main(after="with open('HERE/fee.txt', 'w') as file: file.write('2')"),
        },
        [],
        "gives desk.FEE another value",
    ),
    "the script sets an entry to its default": (
        {
            "desk.py": desk("ALL", "ALL = {'dry': True}"),
            "main.py": main(after="desk.ALL['dry'] = True"),
        },
        [(": True", ": False")],
        "the fix changes desk.ALL['dry']",
    ),
    "the command line sets a default again": (
        {"desk.py": desk("DRY", "import sys\nDRY = True\nif sys.argv[2:]: DRY = bool(1)")},
        [("= True", "= False")],
        "the fix changes desk.DRY",
    ),
    "the script's function begins to use a setting": (
        VAT
        | {
            "fees.py": "FEE = 1",
            "main.py": "import hopstep, fees\nfees.FEE = 9" + OF_SCRIPT.format("'old'"),
        },
        [("'old'", "fees.FEE")],
        "the fix uses fees.FEE",
    ),
    "a check below the client's write": (
        {
            "desk.py": desk("T", "T = []\ndef load():\n    T.append(1)\n    assert T[20:]"),
            "main.py": main(after="try: desk.load()\nexcept AssertionError: pass"),
        },
        [("20", "0")],
        "made its desk.T",
    ),
    "a write that no text shows": (
        {
            "desk.py": desk("T", "T, VAT = [], 20\nadd = T.append"),
            "main.py": main(after="desk.add(desk.VAT)"),
        },
        [("20", "25")],
        "changed desk.T",
    ),
    "a script that a task runs": (
        {"bin/fee.py": "print(1800)", "desk.py": desk("'python bin/fee.py'")},
        [("1800", "180")],
        "fee.py did not travel",
    ),
    "the job's own options": (
        {"desk.py": desk("0").replace("remote", "remote(max_retries=3)")},
        [("=3", "=0")],
        "the options of book",
    ),
    "a setting that a library's function makes": (
        {"desk.py": desk("0", "import decimal\ndecimal.setcontext(decimal.Context(3))")},
        [("(3)", "(9)")],
        "sets in a library",
    ),
    "a cached setting that the old code did not use": (
        {
            "desk.py": desk("'live'", "import functools\n@functools.cache\ndef terms(): return {}"),
            "main.py": main(after="desk.terms()['dry'] = True"),
        },
        [("'live'", "terms()")],
        "the fix uses desk.terms",
    ),
    "a logger's level": (
        {"desk.py": desk("0", "import logging\nlog = logging.getLogger('a')\nlog.setLevel(40)")},
        [("(40)", "(20)")],
        "sets in a library",
    ),
    "the environment is set from the old value": (
        VAT
        | {
            "desk.py": desk("os.environ['VAT']", imports="os, rates"),
            "main.py": main(after="import os\nos.environ['VAT'] = str(desk.rates.VAT)"),
        },
        [("= 20", "= 25")],
        "sets in a library or the environment",
    ),
}
SWITCH = """
class Settings:
    def __init__(self):
        self._dry = self.dry_run = DEFAULT
    @property
    def dry(self):
        return self._dry
    @dry.setter
    def dry(self, value):
        self._dry = value
DRY = DEFAULT
S, T = Settings(), {"dry": DEFAULT}
"""
# Each asks for the default, which the fix changes: that, the script's line, and where it is.
PINNED = {
    "a setter": ("7", "desk.S.dry = 7", "S._dry"),
    "a patch": ("7", "mock.patch('desk.DRY', 7).start()", "DRY"),
    "a patch of a table": ("True", "mock.patch.dict(desk.T, dry=True).start()", "T['dry']"),
    "a parser": (
        "True",
        "parser = argparse.ArgumentParser()\nparser.add_argument('--dry-run', type=bool)\n"
        "parser.parse_args(['--dry-run=1'], desk.S)",
        "S.dry_run",
    ),
}
REFUSED |= {
    f"the script asks for a default by {name}": (
        {
            "desk.py": desk(place, f"DEFAULT = {value}{SWITCH}"),
            "main.py": main("import argparse\nfrom unittest import mock", line),
        },
        [(f"DEFAULT = {value}", "DEFAULT = False")],
        f"the fix changes desk.{place}",
    )
    for name, (value, line, place) in PINNED.items()
}
# Each makes the script's X with a 20 that the fix changes: what the module has, and what it does.
STALE = {
    "a default": (TARIFF, "X = rates.Tariff()"),
    "a base": (TARIFF + "class Ferry(Tariff): pass", "X = rates.Ferry()"),
    "a class's attribute": ("VAT = 20", "class X:\n    vat = rates.VAT"),
    "a parameter": ("def fill(table):\n    table['vat'] = 20", "X = {}\nrates.fill(X)"),
    "a branch": ("VAT = 20", "X = 0\nif rates.VAT > 21:\n    X = 1"),
    "a property": ("class T:\n    @property\n    def vat(_): vat = 20", "X = rates.T().vat"),
    "a computed name": (
        "class T:\n    def of_eu(_): return 20\n    def of(s, to): return getattr(s, 'of_' + to)()",
        "X = rates.T().of('eu')",
    ),
    "a registered case": (
        "import functools\n@functools.singledispatch\ndef tax(x): pass\n"
        "@tax.register\ndef _(x: int): return 20",
        "X = rates.tax(1)",
    ),
}
REFUSED |= {
    f"the script has made a value by {name}": (
        {
            "rates.py": f"{RATES}\n{module}".replace("vat = 20", "vat = 20; return vat"),
            "main.py": f"import hopstep, rates\n{script}\nARGS = []\n"
            "@hopstep.remote\ndef book(): return rates.RATES['NOK'], X",
        },
        [("20", "25")],
        "has made its X",
    )
    for name, (module, script) in STALE.items()
}


@pytest.fixture
def retry(cluster, tmp_path):
    """Gives the failed job's id, and what retries it with some edits."""

    def write(folder, files, edits):
        for name, text in files.items():
            for old, new in edits:
                text = text.replace(old, new)
            (path := tmp_path / folder / name).parent.mkdir(parents=True, exist_ok=True)
            text = text.replace("HERE", str(tmp_path / "old"))
            path.write_text(text + SUBMIT * name.endswith("main.py"))
        return tmp_path / folder

    def fail(files, script="main.py"):
        files = {"rates.py": RATES, script: main()} | files
        words = write("old", files, []) / script, tmp_path, "--trial"
        job, value = json.loads(run_script(*words, cluster=cluster).stdout)
        assert value is None

        def retry(edits, job=job):
            fix = write("fix", files, edits)
            return run_hopstep("retry", job, "--code", fix, cluster=cluster, check=False)

        return job, retry

    return fail


def saved(tmp_path):
    return json.loads(json.dumps(hopstep.job(key=str(tmp_path)).result(PATIENCE)))


@pytest.mark.parametrize("case", MERGED)
def test_a_retry_has_the_fix_and_the_clients_settings(retry, tmp_path, case):
    files, edits, expected = MERGED[case]
    done = retry(files)[1]([NOK, *edits])
    assert done.returncode == 0, done.stderr
    assert saved(tmp_path) == [200, *expected], done.stderr


@pytest.mark.parametrize("case", REFUSED)
def test_what_cannot_be_merged_is_refused_before_the_key_moves(retry, tmp_path, case):
    files, edits, words = REFUSED[case]
    job, again = retry(files)
    done = again([NOK, *edits])
    assert (done.returncode, words in done.stderr) == (1, True), done.stderr
    assert hopstep.job(key=str(tmp_path)).id == job


def test_modules_that_the_job_does_not_use_are_not_imported(retry, tmp_path):
    sends = "import os, hopstep, rates\nos.system('echo sent >> HERE/sent')\n"
    files = {
        "desk.py": desk("0"),
        "front.py": sends + "if __name__ == '__main__':\n    print(rates.RATES)",
        "mailer.py": sends + "@hopstep.remote\ndef send(): pass",
        "main.py": main(after="import front, mailer\nhopstep.get(mailer.send.remote())"),
    }
    again = retry(files)[1]
    (sent := tmp_path / "old/sent").write_text("")
    again([NOK])
    assert (saved(tmp_path), sent.read_text()) == ([200, 0], "")


def test_a_retry_that_another_has_overtaken_says_so(retry, tmp_path):
    gate = tmp_path / "old/gate"
    waits = """
    import os
    while os.path.exists("HERE/gate"):
        os.system("echo >> HERE/in; sleep 0.05")
    """
    job, again = retry({"desk.py": desk("0", waits)})
    gate.touch()
    with ThreadPoolExecutor() as pool:
        done = pool.submit(again, [NOK])
        eventually(gate.with_name("in").exists)
        new = hopstep.job(job).retry().id
        gate.unlink()
    assert done.result().returncode == 1
    assert f"as job {new}, so this code is not used" in done.result().stderr


def test_a_script_below_the_projects_folder_is_taken_too(retry, tmp_path):
    script = "import sys\nsys.path.append(sys.path[0] + '/..')" + OF_SCRIPT.format("'old'")
    done = retry(VAT | {"bin/main.py": script}, "bin/main.py")[1]([NOK, ("'old'", "'new'")])
    assert "bin/main.py, rates.py" in done.stderr
    assert saved(tmp_path) == [200, "new"]


def test_a_second_fix_is_merged_with_the_clients_own_code(retry, tmp_path):
    files = MERGED["settings from before hopstep's import"][0] | VAT
    files["desk.py"] = desk("config.DRY, rates.VAT", imports="config, rates")
    again = retry(files)[1]
    second = again([("= 20", "= 21")]).stdout.strip()
    with pytest.raises(KeyError):
        hopstep.job(second).result(PATIENCE)
    assert (
        "the client's values are kept for config.DRY"
        in again([NOK, ("= 20", "= 25")], second).stderr
    )
    assert saved(tmp_path) == [200, True, 25]


CONNECTS = """
import socket
LINK = socket.create_connection(("127.0.0.1", {port}))
DRY = False
FEE = {fee}
ALL = dict(peer=len(LINK.getpeername()) * {fee})
"""


@pytest.mark.parametrize("setting", ["DRY = True", "FEE = 1"])
def test_a_rerun_checks_a_module_whose_import_connects(s, tmp_path, cluster, setting):
    with socket.create_server(("127.0.0.1", 0)) as server:
        for folder, fee in ("old", 15), ("fix", 16):
            (tmp_path / folder).mkdir()
            text = CONNECTS.format(port=server.getsockname()[1], fee=fee)
            (tmp_path / folder / "rates.py").write_text(text)
        script = f"""
import rates
rates.{setting}
import hopstep
ref = hopstep.remote(lambda: (rates.DRY, rates.FEE, rates.ALL)).options(record=True).remote()
hopstep.get(ref)
print(hopstep.job(ref).id)
"""
        (tmp_path / "old/main.py").write_text(script)
        stop = s.open(
            run_script(tmp_path / "old/main.py", cluster=cluster).stdout.strip(), PATIENCE
        )
        if setting == "FEE = 1":
            with pytest.raises(ValueError, match=r"the fix changes rates\.FEE"):
                stop.rerun(tmp_path / "fix", PATIENCE)
        else:
            stop = stop.rerun(tmp_path / "fix", PATIENCE).allow(PATIENCE)
            assert stop.eval("rates.DRY, rates.FEE, rates.ALL") == "(True, 16, {'peer': 32})"
