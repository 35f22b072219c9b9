"""However a retry resets what a paused task has written, the total is the undebugged one."""

import asyncio
import contextlib
import ctypes
import logging
import os
import shutil
import signal
import socket
import socketserver
import sqlite3
import subprocess
import sys
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from debugging import kinds, result

import hopstep
from hopstep.util.queue import Queue
from support import PATIENCE, eventually
from support.sessions import launch


class Rows:
    """A file that is appended to, and emptied in a way that each subclass gives."""

    def __init__(self, folder):
        self.path = folder / "out" / "rows"
        self.path.parent.mkdir()
        self.path.touch()

    @contextlib.contextmanager
    def adding(self):
        with self.path.open("a") as file:
            yield lambda amount: print(amount, file=file, flush=True)

    def total(self):
        return sum(map(int, self.path.read_text().split()))


class Truncated(Rows):
    def reset(self):
        with self.path.open("a") as file:
            file.truncate(0)


class ByJob(Rows):
    def reset(self):
        hopstep.submit(os.truncate, self.path, 0).result()


class ByCommand(Rows):
    def reset(self):
        subprocess.run(["truncate", "--size=0", self.path], check=True)


class ByCtypes(Rows):
    def reset(self):
        ctypes.CDLL(None).truncate(bytes(self.path), ctypes.c_long(0))


class ByThread(Rows):
    def reset(self):
        with ThreadPoolExecutor() as pool:
            pool.submit(self.path.write_text, "").result()


class Moved(Rows):
    def reset(self):
        self.path.parent.rename(self.path.parent.with_name(uuid.uuid4().hex))
        self.path.parent.mkdir()


class Buffered(Rows):
    @contextlib.contextmanager
    def adding(self):
        with self.path.open("a") as file:
            yield lambda amount: print(amount, file=file)

    def reset(self):
        shutil.rmtree(self.path.parent)
        self.path.parent.mkdir()


class Database(Rows):
    def run(self, statement):
        with contextlib.closing(sqlite3.connect(self.path)) as db, db:
            db.execute("create table if not exists rows (amount int)")
            return db.execute(statement).fetchone()

    @contextlib.contextmanager
    def adding(self):
        yield lambda amount: self.run(f"insert into rows values ({amount})")

    def reset(self):
        self.run("delete from rows")

    def total(self):
        return self.run("select sum(amount) from rows")[0]


class Service:
    def __init__(self, address):
        self.address = address

    def ask(self, line):
        with socket.create_connection(self.address) as link:
            link.sendall(f"{line}\n".encode())
            return int(link.recv(100))

    @contextlib.contextmanager
    def adding(self):
        yield self.ask

    def reset(self):
        self.ask("reset")

    def total(self):
        return self.ask(0)


@hopstep.remote
class Till:
    total = 0

    def add(self, amount):
        self.total += amount
        return self.total


class Killed:
    def __init__(self, folder):
        self.name = folder.name

    def add(self, amount):
        till = Till.options(name=self.name, lifetime="detached", get_if_exists=True).remote()
        return hopstep.get(till.add.remote(amount))

    @contextlib.contextmanager
    def adding(self):
        yield self.add

    def reset(self):
        with contextlib.suppress(ValueError):
            hopstep.kill(hopstep.get_actor(self.name))

    def total(self):
        total = self.add(0)
        self.reset()
        return total


def midway():
    pass


def note_pid(folder):
    """By an append, which resets nothing."""
    with (folder / "pids").open("a") as file:
        print(os.getpid(), file=file)


@hopstep.remote(node="n2")
def book(store):
    with store.adding() as add:
        add(100)
        midway()
        add(10)


@hopstep.remote(node="n1")
def order(folder, store):
    note_pid(folder)
    store.reset()
    hopstep.get(book.remote(store))
    return store.total()


def outcome(s, function, folder, *args):
    """Of a job whose top loses its worker above a pause."""
    s.break_at("midway", temporary=True)
    ref = launch(s, function, folder, *args)
    stop = s.wait(PATIENCE)
    os.kill(int((folder / "pids").read_text()), signal.SIGKILL)
    (verdict,) = eventually(lambda: {"adopted", "relaunched"} & set(kinds(s)))
    stop.resume()
    return result(ref), verdict


@pytest.mark.parametrize(
    "store", [Truncated, ByJob, ByCommand, ByCtypes, ByThread, Moved, Buffered, Database, Killed]
)
def test_no_reset_loses_a_paused_tasks_rows(s, tmp_path, store):
    assert outcome(s, order, tmp_path, store(tmp_path)) == (110, "relaunched")


@pytest.fixture
def service():
    amounts = []

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            line = self.rfile.readline()
            amounts.clear() if line == b"reset\n" else amounts.append(int(line))
            self.wfile.write(b"%d" % sum(amounts))

    with socketserver.TCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield Service(server.server_address)
        server.shutdown()


def test_nor_does_one_of_a_service(s, tmp_path, service):
    assert outcome(s, order, tmp_path, service) == (110, "relaunched")


class Opened:
    """It arrives as a descriptor, which is opened before the task begins."""

    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return os.open, (str(self.path), os.O_RDONLY)


@hopstep.remote(node="n2")
def read_rate(path, is_open):
    rate = os.pread(path, 100, 0).decode() if is_open else path.read_text()
    midway()
    return rate


@hopstep.remote(node="n1")
def publish_rate(folder, name, is_open):
    note_pid(folder)
    (folder / name).write_text(rate := uuid.uuid4().hex)
    path = Opened(folder / name) if is_open else folder / name
    return hopstep.get(read_rate.remote(path, is_open)) == rate


@pytest.mark.parametrize(("name", "is_open"), [("rate", False), ("rate.py", False), ("rate", True)])
def test_a_task_that_has_read_what_the_retry_replaces_runs_again(s, tmp_path, name, is_open):
    assert outcome(s, publish_rate, tmp_path, name, is_open) == (True, "relaunched")


@hopstep.remote
def double(x):
    return x * 2


def computes():
    import numpy

    return int(numpy.linalg.norm(numpy.ones((300, 300)) @ numpy.ones(300)) > 0)


def prints():
    print("pricing", flush=True)
    print("pricing", file=sys.stderr)
    logging.getLogger("pricing").warning("pricing")


def launches():
    hopstep.get([double.remote(hopstep.put(bytes(3 << 20))) for _ in range(3)])


def awaits():
    async def main():
        await asyncio.to_thread(sum, [1])
        await double.remote(1)

    asyncio.run(main())


@hopstep.remote(node="n2")
def harmless(work):
    work()
    midway()
    return 7


@hopstep.remote(node="n1")
def resets_then_calls(folder, service, work):
    note_pid(folder)
    service.reset()
    return hopstep.get(harmless.remote(work))


@pytest.mark.parametrize("work", [computes, prints, launches, awaits])
def test_a_task_with_no_effect_is_adopted_whatever_the_retry_does(s, tmp_path, service, work):
    assert outcome(s, resets_then_calls, tmp_path, service, work) == (7, "adopted")


@hopstep.remote(node="n1")
def works_then_books(folder, service, work):
    note_pid(folder)
    work()
    hopstep.get(book.remote(service))
    return service.total()


@pytest.mark.parametrize("work", [computes, prints, launches, awaits])
def test_a_retry_with_no_effect_adopts_whatever_the_task_has_done(s, tmp_path, service, work):
    assert outcome(s, works_then_books, tmp_path, service, work) == (110, "adopted")


@hopstep.remote(node="n2")
def add_later(till):
    till = hopstep.get_actor(till) if isinstance(till, str) else till
    midway()
    return hopstep.get(till.add.remote(10))


@hopstep.remote(node="n0")
def make_till():
    return Till.remote()


@hopstep.remote(node="n1")
def opens_a_till(folder, is_named):
    note_pid(folder)
    till = Till.options(name=folder.name).remote() if is_named else hopstep.get(make_till.remote())
    hopstep.get(till.add.remote(100))
    hopstep.get(add_later.remote(folder.name if is_named else till))
    return hopstep.get(till.add.remote(0))


@pytest.mark.parametrize("is_named", [False, True])
def test_a_task_with_the_lost_attempts_actor_runs_again(s, tmp_path, is_named):
    assert outcome(s, opens_a_till, tmp_path, is_named) == (110, "relaunched")


@hopstep.remote
def reset(store):
    store.reset()


@hopstep.remote
def book_after(store, done):
    hopstep.get(done or [])
    hopstep.get(book.remote(store))


@hopstep.remote(node="n1")
def delegates(folder, store, is_boxed):
    note_pid(folder)
    done = reset.remote(store)
    hopstep.get(book_after.remote(store, [done] if is_boxed else done))
    return store.total()


@pytest.mark.parametrize("is_boxed", [False, True])
def test_a_reset_counts_if_a_middle_task_has_waited_for_it(s, tmp_path, is_boxed):
    assert outcome(s, delegates, tmp_path, Truncated(tmp_path), is_boxed) == (110, "relaunched")


@hopstep.remote(node="n2")
def produce(queue, folder):
    queue.put(100)
    eventually((folder / "taken").exists)
    midway()
    queue.put(10)
    queue.put(None)


@hopstep.remote(node="n1")
def consume(folder, queue):
    note_pid(folder)
    producer, total = produce.remote(queue, folder), 0
    if hopstep.current().attempt > 1:
        hopstep.get(producer)
    while (amount := queue.get()) is not None:
        total += amount
        (folder / "taken").open("a").close()
    return total


def test_a_producer_whose_items_the_lost_attempt_took_runs_again(s, tmp_path):
    assert outcome(s, consume, tmp_path, Queue()) == (110, "relaunched")
