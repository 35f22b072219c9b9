"""After one failed read of its store a leader stays, answers no read from its disk, and saved jobs hang with no word in a log or in status.

Three voters hold 100 MiB of results, which is more than a store caches. strace makes one `pread` of the leader's
state.redb give EIO, and lets go. The disk is sound from then on. A number as an argument is how many seconds to wait.
"""
from _kit import *

WAIT = next((int(word) for word in sys.argv[1:] if word.isdigit()), 20)
SAVE = """
    import hopstep, json, os
    jobs = [hopstep.submit(lambda: os.urandom(1 << 20)) for _ in range(100)]
    print(json.dumps([job.id for job in jobs if job.result(30)]))
"""
USE = """
    import hopstep, sys
    for job in sys.argv[1:]:
        hopstep.job(job).result()
    hopstep.submit(abs, -1).result()
"""


def main():
    with scratch() as top, Machines(top, 3).found() as machines:
        jobs = answer(write(top / "save.py", SAVE), cluster=machines.file)
        use, trace = write(top / "use.py", USE), write(top / "trace", "")
        time.sleep(2)
        leader = machines.status()["leader"]
        fault = [] if CONTROL else ["-e", "inject=pread64:error=EIO:when=1"]
        strace = subprocess.Popen(["strace", "-f", "-p", str(machines.process[leader].pid), "-o", trace, "-e", "trace=pread64",
                                   "-P", top / leader / "control/store/state.redb", *fault], stderr=subprocess.DEVNULL)
        time.sleep(1)
        threading.Thread(target=lambda: (until(lambda: ") = " in trace.read_text()), strace.terminate())).start()
        has_read = python(use, *jobs, cluster=machines.file, timeout=WAIT)[0] == 0
        strace.wait()
        assert "pread64" in trace.read_text() and CONTROL != ("EIO" in trace.read_text()), "no read was traced"
        has_saved = python(use, cluster=machines.file, timeout=8)[0] == 0
        now = machines.status()
        print(f"failed reads: {trace.read_text().count('EIO')}; leader: {leader}, now {now['leader']}; saving_waits: {now['saving_waits']}")
        print((top / f"{leader}.out").read_text())
        return has_read and has_saved, f"the results were read within {WAIT} s: {has_read}; a new client then saved a job: {has_saved}"


run(main, WAIT + 70)
