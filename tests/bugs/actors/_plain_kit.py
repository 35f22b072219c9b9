"""Runs a small program twice: with plain calls, and on a throwaway cluster. The two must print the same.

Model-made. `main.py` is the client. `before.py` and `after.py`, if there are any, run without hopstep.
"""
import contextlib, importlib.util, os, re, shutil, string, subprocess, sys, tempfile, textwrap, time
from pathlib import Path

HOPSTEP = [sys.executable, "-m", "hopstep"]
CONTROL = "--control" in sys.argv
PLAIN = """
def run(f, *args):
    return f(*args)

def actor(cls, *args):
    return cls(*args)
"""
TASKS = """
import hopstep

def run(f, *args):
    return hopstep.get(hopstep.remote(f).remote(*args))

class actor:
    def __init__(self, cls, *args):
        self.handle = hopstep.remote(cls).remote(*args)

    def __getattr__(self, name):
        return lambda *args: hopstep.get(getattr(self.handle, name).remote(*args))
"""


def end(code, text):
    print(text)
    sys.exit(code)


@contextlib.contextmanager
def redis_server():
    """Sets $REDIS to its socket."""
    if not shutil.which("redis-server"):
        end(2, "BROKEN redis-server is not on the path")
    with tempfile.TemporaryDirectory() as top:
        os.environ["REDIS"] = path = f"{top}/s"
        server = subprocess.Popen(["redis-server", "--port", "0", "--unixsocket", path, "--save", ""], cwd=top, stdout=subprocess.DEVNULL)
        try:
            for _ in range(100):
                if not os.path.exists(path):
                    time.sleep(0.1)
            yield
        finally:
            server.terminate()
            server.wait()


@contextlib.contextmanager
def postgres():
    """Sets $DSN."""
    if not shutil.which("initdb"):
        end(2, "BROKEN initdb is not on the path")
    with tempfile.TemporaryDirectory() as top:
        options = dict(cwd=top, stdout=subprocess.DEVNULL)
        if os.getuid() == 0:
            os.chown(top, 65534, 65534)
            options.update(user=65534, group=65534)
        start = ["pg_ctl", "-D", "d", "-l", "log", "-o", f"-k {top} -c listen_addresses= -F", "start"]
        for command in ["initdb", "-A", "trust", "-U", "u", "-N", "d"], start:
            if subprocess.run(command, **options).returncode:
                end(2, "BROKEN PostgreSQL did not start")
        os.environ["DSN"] = f"host={top} user=u dbname=postgres"
        try:
            yield
        finally:
            subprocess.run(["pg_ctl", "-D", "d", "-m", "immediate", "stop"], **options)


def run_program(folder, files, words, env):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(string.Template(textwrap.dedent(text).lstrip("\n")).substitute(words, here=folder))
    lines = []
    for script in [it for it in ("before.py", "main.py", "after.py") if it in files]:
        if script == "after.py" and "HOPSTEP_CLUSTER" in env:
            time.sleep(4)  # The client's workers end.
        try:
            done = subprocess.run([sys.executable, script], cwd=folder, env=env, stdin=subprocess.DEVNULL,
                                  capture_output=True, text=True, timeout=30)
        except subprocess.TimeoutExpired:
            return lines, "no end within 30 s"
        lines += done.stdout.replace(str(folder), ".").splitlines()
        if done.returncode:
            return lines, (re.findall(r"(?m)^[\w.]*(?:Error|Exception).*", done.stderr) or [done.stderr[-200:] or "failed"])[0]
    return lines, None


def compare(programs, trigger, needs=(), may_refuse=True):
    """`trigger` maps each `$name` in the files to (its text, its text under --control).

    With `may_refuse`, a StateError counts as right, if nothing wrong was printed first.
    """
    if missing := [it for it in needs if not importlib.util.find_spec(it)]:
        end(2, f"BROKEN this needs {', '.join(missing)}")
    words, faults = {name: both[CONTROL] for name, both in trigger.items()}, []
    env = {k: v for k, v in os.environ.items() if k not in ("HOPSTEP_CLUSTER", "PYTHONPATH")}
    with tempfile.TemporaryDirectory() as top:
        top = Path(top)
        env.update(XDG_STATE_HOME=str(top), PYTHONDONTWRITEBYTECODE="1")
        home = top / "cluster"
        try:
            up = [*HOPSTEP, "up", "--nodes", "1", "--workers", "2", "--dir", str(home)]
            if subprocess.run(up, cwd=top, env=env, capture_output=True, timeout=30).returncode:
                end(2, "BROKEN the cluster did not start")
            for number, (name, files) in enumerate(programs.items()):
                expected, error = run_program(top / f"plain{number}", {**files, "calls.py": PLAIN}, words, env)
                if error:
                    end(2, f"BROKEN {name} fails with plain calls too: {error}")
                got, error = run_program(top / f"tasks{number}", {**files, "calls.py": TASKS}, words,
                                         {**env, "HOPSTEP_CLUSTER": str(home / "cluster.json")})
                is_refusal = may_refuse and error and "StateError" in error and got == expected[: len(got)]
                if not is_refusal and (error or got != expected):
                    ending = f"and then {error[:170]}" if error else "with no error"
                    faults.append(f"{name}: plain calls give {' / '.join(expected)}, "
                                  f"hopstep gave {' / '.join(got) or 'nothing'}, {ending}")
        finally:
            subprocess.run([*HOPSTEP, "down", "--dir", str(home)], env=env, capture_output=True, timeout=20)
    end(1, "FAIL " + "; ".join(faults)) if faults else end(0, "PASS hopstep gave what plain calls give")


def far_client(files):
    """Runs `main.py` in a folder that the node lacks, as on another machine. `$node` is the node's folder.

    Gives its output with its errors, and the names in the node's folder.
    """
    env = {k: v for k, v in os.environ.items() if k not in ("HOPSTEP_CLUSTER", "PYTHONPATH")}
    with tempfile.TemporaryDirectory() as top:
        top = Path(top)
        for it in "node", "source", "laptop":
            (top / it).mkdir()
        for name, text in files.items():
            (top / "source" / name).write_text(string.Template(textwrap.dedent(text)).substitute(node=top / "node"))
        env.update(XDG_STATE_HOME=str(top), PYTHONDONTWRITEBYTECODE="1")
        try:
            if subprocess.run([*HOPSTEP, "up", "--nodes", "1", "--dir", top / "c"], cwd=top / "node", env=env, capture_output=True).returncode:
                end(2, "BROKEN the cluster did not start")
            steps = f"mount -t tmpfs t laptop && cp source/* laptop && cd laptop && echo READY && {sys.executable} main.py"
            done = subprocess.run(["unshare", "-m" if os.getuid() == 0 else "-rm", "sh", "-c", steps], cwd=top, text=True, timeout=60,
                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env={**env, "HOPSTEP_CLUSTER": str(top / "c/cluster.json")})
        finally:
            subprocess.run([*HOPSTEP, "down", "--dir", top / "c"], env=env, capture_output=True, timeout=20)
        if "READY" not in done.stdout:
            end(2, "BROKEN no mount namespace can be made")
        return done.stdout, os.listdir(top / "node")
