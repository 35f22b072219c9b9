"""Tasks whose copies try to change the world."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import shutil
import socket
import sqlite3
import subprocess
import tempfile
from pathlib import Path

import hopstep


@hopstep.remote
def call(function, *args):
    value = function(*args)
    return value  # @call_return


@hopstep.remote
def only_copy(mark, function, *args):
    """The original, which makes the mark, does nothing more."""
    try:
        mark.mkdir()
    except FileExistsError:
        return function(*args)


@hopstep.remote
def note(path, text):
    with path.open("a") as file:  # @note_first
        file.write(text)
    return path.read_text()


@hopstep.remote
def quote(path, km):
    noted = note.options(node="n1").remote(path, "child ")  # @quote_first
    seen = hopstep.get(noted)
    cents = 6000 // km  # @quote_cents
    return cents, seen


@hopstep.remote
class Counter:
    def __init__(self):
        self.count = 0

    def add(self, path=None):
        self.count += 1
        if path:
            path.write_text("actor")
        return self.count


def tree(folder):
    """All that a program can see below a folder."""
    return {
        str(path.relative_to(folder)): (
            os.readlink(path) if path.is_symlink() else path.is_file() and path.read_bytes(),
            not path.is_dir() and path.lstat().st_mode,
        )
        for path in folder.rglob("*")
    }


def fill(folder):
    (folder / "deep/er").mkdir(parents=True)
    (folder / "old/er").mkdir(parents=True)
    for name in ["a", "b", "c", "d", "e", "f", "g", "deep/x", "deep/er/y", "old/er/z"]:
        (folder / name).write_text(name * 3)
    (folder / "large").write_bytes(b"x" * (2 << 20))
    (folder / "link").symlink_to("g")
    with contextlib.closing(sqlite3.connect(folder / "db")) as db:
        db.executescript("create table t (x); insert into t values (1)")


def rearrange(folder):
    """Gives all that it sees on the way."""
    seen, libc = [], ctypes.CDLL(None)
    (folder / "a").write_text("new")
    for name in "b", "large":
        with (folder / name).open("a") as file:
            file.write("more")
    (folder / "c").unlink()
    (folder / "d").rename(folder / "deep/d")
    os.truncate(folder / "e", 1)
    with (folder / "f").open("r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        pages[0] = ord("F")
    with (folder / "deep/x").open() as file:
        os.fchmod(file.fileno(), 0o600)
        os.utime(file.fileno(), (5, 5))
        fcntl.flock(file, fcntl.LOCK_EX)
    seen.append((folder / "deep/x").stat().st_mtime)
    (folder / "link").write_text("through")
    os.link(folder / "g", folder / "hard")
    (folder / "soft").symlink_to("deep/er")
    (folder / "soft/made").write_text("made")
    (folder / "old").rename(folder / "moved")
    shutil.copytree(folder / "moved", folder / "new/copy")
    shutil.rmtree(folder / "moved")
    libc.close(libc.open(os.fsencode(folder / "native"), os.O_CREAT | os.O_WRONLY, 0o600))
    with tempfile.TemporaryDirectory(dir=folder) as scratch, contextlib.chdir(scratch):
        Path("here").write_text("here")
        seen += [os.listdir(), Path("../a").read_text(), Path.cwd() == Path(scratch)]
    with tempfile.TemporaryFile(dir=folder) as file:
        seen.append(file.write(b"abc"))
    with contextlib.closing(sqlite3.connect(folder / "db")) as db:
        db.executescript("pragma journal_mode = wal; insert into t values (2)")
        seen.append(db.execute("select * from t").fetchall())
    (folder / "db").unlink()
    for fails in (folder / "deep").rmdir, (folder / "c").read_text, (folder / "new").mkdir:
        try:
            fails()
        except OSError as error:
            seen.append(error.errno)
    script = "cd new && tar cf ../all.tar copy && rm -r copy ../e && tar xf ../all.tar && ls .."
    seen.append(subprocess.check_output(script, shell=True, cwd=folder))
    (folder / "all.tar").unlink()
    return seen, tree(folder)


def send(address):
    with socket.create_connection(address) as connection:  # @send_connect
        connection.sendall(b"charge")  # @send_all
    return "sent"


def send_natively(address):
    """With Python's lock held."""
    with socket.socket() as connection:
        packed = (2).to_bytes(2, "little") + address[1].to_bytes(2) + socket.inet_aton(address[0])
        return ctypes.PyDLL(None).connect(connection.fileno(), packed + bytes(8), 16)


def errors_of(*deeds):
    errors = []
    for deed in deeds:
        try:
            deed()
        except OSError as error:
            errors.append(type(error).__name__)
    return errors


def audit(path):
    with contextlib.closing(sqlite3.connect(path)) as db:
        check = db.execute("pragma integrity_check").fetchone()
        db.execute("begin exclusive")
        total = db.execute("select sum(cents), count(*) from accounts").fetchone()
        db.execute("delete from accounts")
        return check, total  # @audit_return
