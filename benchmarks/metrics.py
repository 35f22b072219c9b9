"""A node's `--metrics`, by their short names."""

import contextlib
from http.client import HTTPConnection


def scrape(host: str, port: int, timeout: float) -> dict[str, float]:
    with contextlib.closing(HTTPConnection(host, port, timeout=timeout)) as server:
        server.request("GET", "/metrics")
        lines = server.getresponse().read().decode().splitlines()
    pairs = (line.split() for line in lines if line.startswith("hopstep_") and "{" not in line)
    return {name.removeprefix("hopstep_").removesuffix("_total"): float(it) for name, it in pairs}
