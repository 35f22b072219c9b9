"""What a task's forked pool process writes over a file of the client's is silently thrown away.

The function tests an attribute that it also assigns, so it looks like a set-up and gets a scratch file. That is judged
as the task ends, but in the child no task ends. --control uses a pool of threads, and is refused with StateError.
"""
from _kit import check

PROGRAM = {"reports.py": """
    import concurrent.futures, multiprocessing

    class Report:
        dirty = True

        def save(self):
            if self.dirty:
                with open("$here/report.txt", "w") as file:
                    file.write("final")
                self.dirty = False
            return "saved"

    def publish():
        with concurrent.futures.$pool as pool:
            return pool.submit(Report().save).result()
""", "main.py": """
    import pathlib, hopstep, reports

    (path := pathlib.Path("report.txt")).write_text("draft")
    print(hopstep.get(hopstep.remote(reports.publish).remote()))
    print(path.read_text())
"""}
check({"a report": (PROGRAM, ["saved", "final"])},
      {"pool": ('ProcessPoolExecutor(1, multiprocessing.get_context("fork"))', "ThreadPoolExecutor(1)")})
