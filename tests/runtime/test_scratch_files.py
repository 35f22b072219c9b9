"""What is written in place of a client's file is judged, or is refused at once."""

from support import run_script

REPORT = """
    import concurrent.futures, multiprocessing, pathlib, threading, hopstep
    PATH = pathlib.Path(__file__).with_name("report")
    class Report:
        dirty = True
        def save(self, text="final", meanwhile=bool):
            if self.dirty:
                with open(PATH, "w") as file:
                    meanwhile()
                    file.write(text)
                self.dirty = False
            return "saved"
    def said(ref):
        try:
            return hopstep.get(ref)
        except hopstep.exceptions.StateError:
            return "StateError"
    PATH.write_text("draft")
"""


def run(cluster, write_script, text):
    return run_script(write_script(REPORT + text), cluster=cluster).stdout


def test_a_forked_process_gets_no_scratch_file(shared_cluster, write_script):
    write_script(REPORT.replace('PATH.write_text("draft")', ""), "m.py")
    text = """
    import m
    @hopstep.remote
    def publish():
        with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
            return pool.submit(m.Report().save).result()
    print(said(publish.remote()), PATH.read_text())
    """
    assert run(shared_cluster, write_script, text) == "StateError draft\n"


def test_an_actor_saves_its_own_state_over_the_clients_file(shared_cluster, write_script):
    text = """
    @hopstep.remote
    class Till(Report):
        def add(self, text):
            self.dirty = True
            return self.save(text)
    till = Till.remote()
    for text in "one", "two":
        print(said(till.add.remote(text)), PATH.read_text())
    """
    assert run(shared_cluster, write_script, text) == "saved one\nsaved two\n"


def test_a_later_actor_may_write_the_file_that_an_earlier_kept_open(shared_cluster, write_script):
    text = """
    @hopstep.remote
    class Writer:
        def __init__(self):
            self.file = open(PATH.with_name("rows"), "w")
        def add(self, row):
            print(row, file=self.file, flush=True)
    for row in "one", "two":
        said(Writer.remote().add.remote(row))
        print(PATH.with_name("rows").read_text(), end="")
    """
    assert run(shared_cluster, write_script, text) == "one\ntwo\n"


def test_an_actors_own_thread_gets_no_scratch_file(shared_cluster, write_script):
    text = """
    @hopstep.remote
    class Desk:
        def __init__(self):
            self.go, self.pool = threading.Event(), concurrent.futures.ThreadPoolExecutor(1)
            self.saving = self.pool.submit(lambda: self.go.wait() and Report().save())
        def finish(self):
            self.go.set()
            return self.saving.result()
    print(said(Desk.remote().finish.remote()), PATH.read_text())
    """
    assert run(shared_cluster, write_script, text) == "StateError draft\n"


def test_a_scratch_file_fails_only_its_own_call(shared_cluster, write_script):
    text = """
    @hopstep.remote(max_concurrency=2)
    class Desk:
        def __init__(self):
            self.opened, self.go = threading.Event(), threading.Event()
        def save(self):
            return Report().save(meanwhile=lambda: self.opened.set() or self.go.wait())
        def meet(self):
            return self.opened.wait()
        def finish(self):
            self.go.set()
    desk = Desk.remote()
    saved = desk.save.remote()
    print(said(desk.meet.remote()), said(desk.finish.remote()), said(saved), PATH.read_text())
    """
    assert run(shared_cluster, write_script, text) == "True None StateError draft\n"
