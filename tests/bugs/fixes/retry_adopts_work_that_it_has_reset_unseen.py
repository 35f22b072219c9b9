"""A retry that starts afresh by killing its named actor adopts a paused child whose first addition went to the old one.

Other unseen resets: `--truncate` empties an open file, `--job` in a saved job,
and with `--logger` the child writes through a handler that its import has opened.
--control empties the file with `write_text`, which is seen.
"""
from _kit import *

JOB = '''
    import contextlib, logging, os, pathlib, hopstep

    ROWS = pathlib.Path(%r)
    LOG = logging.getLogger("rows")
    LOG.addHandler(logging.FileHandler(ROWS))

    @hopstep.remote
    class Till:
        total = 0

        def add(self, amount):
            self.total += amount
            return self.total

    def add(how, amount):
        if how == "kill":
            till = Till.options(name="till", lifetime="detached", get_if_exists=True).remote()
            return hopstep.get(till.add.remote(amount))
        if how == "logger":
            LOG.error(amount)
        else:
            with ROWS.open("a") as file:
                print(amount, file=file)
        return sum(map(int, ROWS.read_text().split()))

    def empty():
        ROWS.write_text("")

    @hopstep.remote(node="n1")
    def book(how):
        add(how, 100)
        return add(how, 10)  # paused

    @hopstep.remote(node="n0")
    def order(how):
        ROWS.with_name("pid").write_text(str(os.getpid()))
        if how == "kill":
            with contextlib.suppress(ValueError):
                hopstep.kill(hopstep.get_actor("till"))
        elif how == "truncate":
            with ROWS.open("a") as file:
                file.truncate(0)
        elif how == "job":
            hopstep.submit(empty).result()
        else:
            empty()
        return hopstep.get(book.remote(how))
'''


def main():
    import hopstep
    from hopstep.debug import Session
    how = sys.argv[-1][2:] if sys.argv[1:] else "kill"
    with cluster() as work:
        job, path = load(work, "job", JOB % str(work / "rows"))
        with Session() as s:
            s.break_at(f"job.py:{line_of(path, '# paused')}", temporary=True)
            with s.marking():
                ref = job.order.remote(how)
            stop = s.wait(30)
            os.kill(int((work / "pid").read_text()), signal.SIGKILL)
            kinds = until(lambda: {e.kind for e in s.events()} & {"adopted", "relaunched"}, 20)
            if not kinds:
                return None, "the parent was not retried"
            stop.resume()
            total = hopstep.get(ref, timeout=30)
        return total == 110, f"with no debugger the total is 110; it is {total} ({', '.join(kinds)})"


run(main)
