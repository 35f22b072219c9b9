"""In a script under `hopstep debug`, `follow` lands on the line of `asyncio.run(...)` if the coroutine reads by `gather` or
`to_thread(get)`. Its variables are out of reach, and `next` runs the whole loop. In a task and an actor it lands on the `await`.

`--control`: the coroutine awaits the ref itself.
"""
from _kit import *

SCRIPT = """
    import asyncio, hopstep
    @hopstep.remote
    def book(km):
        return km * 120
    async def post(km):
        fare = await %s
        return fare
    print(asyncio.run(post(10)))
"""


def main():
    with scratch() as top:
        must("up", "--nodes", 1, "--workers", 2, "--dir", top / "c")
        reads = ["book.remote(km)"] if CONTROL else ["asyncio.gather(book.remote(km))", "asyncio.to_thread(hopstep.get, book.remote(km))"]
        landed = []
        for read in reads:
            done = cli("debug", write(top / "script.py", SCRIPT % read), input="break book\ncontinue\nfollow\ncontinue\n",
                       env=dict(os.environ, HOPSTEP_CLUSTER=str(top / "c/cluster.json")))
            landed += [line.split()[4] for line in done.stdout.splitlines() if line.startswith("Followed the result to")]
        assert len(landed) == len(reads), done
        return set(landed) == {"post"}, f"follow landed in {landed}, and the reader is post"


run(main)
