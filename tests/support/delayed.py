"""Links that take a while, at any rate of traffic."""

import asyncio
import contextlib
import threading

from .relays import split


@contextlib.contextmanager
def delayed(addresses, seconds):
    """For each name, an address that leads to its own after `seconds`, each way."""
    loop = asyncio.new_event_loop()

    async def pump(reader, writer):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                loop.call_later(seconds, writer.write, data)
        loop.call_later(seconds, writer.close)

    def serve(address):
        async def relay(near_reader, near_writer):
            with (
                contextlib.suppress(OSError, asyncio.CancelledError),
                contextlib.closing(near_writer),
            ):
                far_reader, far_writer = await asyncio.open_connection(*split(address))
                with contextlib.closing(far_writer):
                    await asyncio.gather(
                        pump(near_reader, far_writer), pump(far_reader, near_writer)
                    )

        return loop.run_until_complete(asyncio.start_server(relay, "127.0.0.1", 0))

    async def end():
        for server in servers.values():
            server.close()
        others = asyncio.all_tasks() - {asyncio.current_task()}
        for task in others:
            task.cancel()
        await asyncio.gather(*others, return_exceptions=True)

    servers = {name: serve(address) for name, address in addresses.items()}
    (thread := threading.Thread(target=loop.run_forever, daemon=True)).start()
    try:
        yield {name: f"127.0.0.1:{it.sockets[0].getsockname()[1]}" for name, it in servers.items()}
    finally:
        asyncio.run_coroutine_threadsafe(end(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
