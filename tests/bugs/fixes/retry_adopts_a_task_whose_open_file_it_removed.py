"""A retry removes its output file and adopts a paused child that has it open, so the child's rows are lost with no error.

A removed file counts as a reset only if it has contents, and the child's rows are still in its buffer.
`--folder` has the parent move the whole output folder aside instead, which is not seen either.
--control has the child flush before the pause (and the parent remove the file), so it is not adopted.
"""
from _kit import *

JOB = '''
    import os, shutil, uuid, hopstep

    @hopstep.remote
    def export(out, flushes):
        with open(out / "rows", "a") as file:
            print(100, file=file, flush=flushes)
            print(10, file=file)  # paused

    @hopstep.remote
    def report(work, flushes, moves):
        (work / "pid").write_text(str(os.getpid()))
        out = work / "out"
        if out.exists():
            out.rename(work / uuid.uuid4().hex) if moves else shutil.rmtree(out)
        out.mkdir()
        hopstep.get(export.remote(out, flushes))
        return sum(int(row) for it in out.iterdir() for row in it.read_text().split())
'''


def main():
    import hopstep
    from hopstep.debug import Session
    moves = "--folder" in sys.argv and not CONTROL
    with cluster() as work:
        job, path = load(work, "job", JOB)
        with Session() as s:
            s.break_at(f"job.py:{line_of(path, '# paused')}", temporary=True)
            with s.marking():
                ref = job.report.remote(work, CONTROL or moves, moves)
            stop = s.wait(30)
            os.kill(int((work / "pid").read_text()), signal.SIGKILL)
            kinds = until(lambda: {e.kind for e in s.events()} & {"adopted", "relaunched"}, 20)
            if not kinds:
                return None, "the parent was not retried"
            stop.resume()
            total = hopstep.get(ref, timeout=30)
        return total == 110, f"with no debugger the total is 110; it is {total} ({', '.join(kinds)})"


run(main)
