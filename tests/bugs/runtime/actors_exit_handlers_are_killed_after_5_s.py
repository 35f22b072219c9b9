"""A process that ends "joins threads, runs atexit and closes files, for up to a minute". An actor's gets 5 s, with
no cancel, kill or fault: here its last handle goes, or it calls exit_actor(). Its exit handler takes 7 s, so that is
cut off, and the rows in its file's buffer are lost with no word. --control: the same object in a task's process."""
import asyncio, atexit, builtins, time
import hopstep
from _kit import CONTROL, cluster, run, until


class Writer:
    def __init__(self, path):
        self.path, self.rows = path, open(path, "w")
        atexit.register(self.upload)

    def upload(self):
        time.sleep(7)
        self.path.with_suffix(".uploaded").touch()

    def add(self, row):
        self.rows.write(row)

    def leave(self):
        hopstep.actor.exit_actor()


class AsyncWriter(Writer):
    async def rest(self):
        await asyncio.sleep(0)


@hopstep.remote(max_calls=1)
def write_in_task(path):
    builtins.kept_writer = Writer(path)
    builtins.kept_writer.add("row")


def main():
    with cluster(1) as nodes:
        paths = {how: nodes.work / how for how in ("last_handle", "last_handle_async", "exit_actor")}
        for how, path in paths.items():
            if CONTROL:
                hopstep.get(write_in_task.remote(path))
                continue
            writer = hopstep.remote(AsyncWriter if "async" in how else Writer).remote(path)
            hopstep.get(writer.add.remote("row"))
            if how == "exit_actor":
                ended = writer.leave.remote()
                hopstep.wait([ended])
            del writer
        look = lambda: {how: (path.with_suffix(".uploaded").exists(), path.read_text()) for how, path in paths.items()}
        is_right = lambda: set(look().values()) == {(True, "row")}
        until(is_right, 20)
        return is_right(), f"(did the handler finish, the file's rows): {look()}"


run(main)
