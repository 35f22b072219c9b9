"""A log record has the context and the handler of its own launch, and reaches its client."""

import pytest

from support import run_script

HEAD = """
    import contextvars, io, logging, threading, time, hopstep

    request, rows = contextvars.ContextVar("request", default="none"), []
    log = logging.getLogger("shop")
    log.propagate = False

    class Audit(logging.Handler):
        def emit(self, record):
            rows.append((request.get(), record.getMessage()))

    @hopstep.remote
    def serve(name, *_):
        logging.getLogger("shop").warning(name)

    @hopstep.remote(node="n2")
    class Server:
        def serve(self, name):
            logging.getLogger("shop").warning(name)

        def hand_on(self, name):
            hopstep.get(serve.remote(name))

    @hopstep.remote
    def await_file(path):
        import os
        while not os.path.exists(path):
            time.sleep(0.01)
"""


def check(cluster, write_script, tmp_path, program):
    run_script(write_script(HEAD + program), tmp_path / "go", cluster=cluster)


def test_each_record_has_its_own_launchs_context(shared_cluster, write_script, tmp_path):
    program = """
    import sys
    log.addHandler(Audit())
    gate, refs = await_file.remote(sys.argv[1]), []

    class Slow:
        def __reduce__(self):
            time.sleep(0.001)
            return int, ()

    def launch(thread):
        for n in range(400):
            request.set(name := f"{thread}-{n}")
            refs.append(serve.remote(name, gate, Slow() if n < 20 else None))

    threads = [threading.Thread(target=launch, args=(it,)) for it in range(4)]
    [it.start() for it in threads], [it.join() for it in threads]
    open(sys.argv[1], "w").close()
    server = Server.remote()
    for name in "ab":
        request.set(name)
        refs.append(server.serve.remote(name))
    hopstep.get(refs)
    assert len(rows) == 1602 and not [it for it in rows if it[0] != it[1]], rows[:5]
    """
    check(shared_cluster, write_script, tmp_path, program)


def test_each_record_goes_to_its_own_launchs_handler(shared_cluster, write_script, tmp_path):
    program = """
    import sys
    gate, logs, refs = await_file.remote(sys.argv[1]), {it: io.StringIO() for it in "abc"}, []
    for name, text in logs.items():
        log.addHandler(handler := logging.StreamHandler(text))
        refs.append(serve.remote(name, gate))
        log.removeHandler(handler)
    open(sys.argv[1], "w").close()
    hopstep.get(refs)
    assert [it.getvalue() for it in logs.values()] == ["a\\n", "b\\n", "c\\n"]
    """
    check(shared_cluster, write_script, tmp_path, program)


@pytest.mark.parametrize(
    "make",
    [
        'Server.options(lifetime="detached").remote()',
        'hopstep.get(hopstep.remote(node="n1")(lambda: Server.remote()).remote())',
    ],
    ids=["detached", "a task's"],
)
def test_an_actors_records_come_before_its_answers(shared_cluster, write_script, tmp_path, make):
    program = f"""
    log.addHandler(Audit())
    server = {make}
    for count in range(1, 51):
        hopstep.get(server.serve.remote("method"))
        assert len(rows) == count
    hopstep.get(server.hand_on.remote("task"))
    for _ in range(2000):
        len(rows) == 51 or time.sleep(0.01)
    hopstep.kill(server)
    assert rows[-1][1] == "task"
    """
    check(shared_cluster, write_script, tmp_path, program)
