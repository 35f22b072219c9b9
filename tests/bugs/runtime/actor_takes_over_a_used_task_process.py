"""An actor starts in an idle process that tasks have used. So it finds the folder that
some earlier task changed to, and `kill` of the actor destroys the rows which finished tasks had left in a file's buffer.
Without the actor those are written as the process ends. --control: the actor is made before the task runs."""
import builtins, os, time
import hopstep
from _kit import CONTROL, cluster, run, until


@hopstep.remote
def export(folder):
    os.chdir(folder)
    builtins.kept_file = open("rows", "a")
    builtins.kept_file.write("confirmed row")
    return os.getpid()


@hopstep.remote
class Scratch:
    def where(self):
        return os.getpid(), os.getcwd()


def main():
    with cluster(1, workers=1) as nodes:
        def make():
            scratch = Scratch.remote()
            return scratch, *hopstep.get(scratch.where.remote())

        made = CONTROL and make()
        task_pid = hopstep.get(export.remote(nodes.work))
        time.sleep(0.5)
        scratch, pid, folder = made or make()
        hopstep.kill(scratch)
        hopstep.shutdown()
        rows = until((nodes.work / "rows").read_text, 10)
        return rows == "confirmed row" and folder != str(nodes.work), (
            f"same process: {pid == task_pid}; in the task's folder: {folder == str(nodes.work)}; the task's rows: {rows!r}")


run(main)
