"""Delays, loses and reorders the packets of one TUN device, as not every kernel has netem.

python -m faultrun.relay FOLDER DEVICE SEED DELAY JITTER LOSS REORDER
"""

import contextlib
import fcntl
import heapq
import os
import random
import select
import struct
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass

from . import record

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
ADDRESSES = slice(12, 20)
"""The source and destination of an IPv4 packet."""
OVERTAKEN = 0.01
"""Seconds for which a reordered packet is held back."""
BURST = 64


@dataclass(frozen=True)
class Links:
    """What happens to a packet between two machines, in milliseconds and percent."""

    delay: float = 0
    jitter: float = 0
    loss: float = 0
    reorder: float = 0


class Wire:
    """The packets in flight. Jitter alone keeps those between two machines in order."""

    def __init__(self, links: Links, seed: int) -> None:
        self.links, self.draw = links, random.Random(seed)
        self.counts = Counter()
        self.late = 0.0
        """The most by which a packet has missed its time, which a busy host adds to the delay."""
        self._flying: list[tuple[float, int, bytes]] = []
        self._last_due = defaultdict(float)

    def send(self, packet: bytes, now: float) -> None:
        links, chance = self.links, self.draw.random
        self.counts["packets"] += 1
        if chance() * 100 < links.loss:
            self.counts["lost"] += 1
            return
        due = now + (links.delay + chance() * links.jitter) / 1000
        due = self._last_due[packet[ADDRESSES]] = max(due, self._last_due[packet[ADDRESSES]])
        if chance() * 100 < links.reorder:
            self.counts["reordered"] += 1
            due += OVERTAKEN
        heapq.heappush(self._flying, (due, self.counts["packets"], packet))

    def next_due(self) -> float:
        return self._flying[0][0] if self._flying else float("inf")

    def arrivals(self, now: float) -> list[bytes]:
        self.late = max(self.late, now - self.next_due())
        packets = []
        while self.next_due() <= now:
            packets.append(heapq.heappop(self._flying)[-1])
        return packets


def relay(folder: str, device: str, wire: Wire) -> None:
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", device.encode(), IFF_TUN | IFF_NO_PI))
    report_at = 0.0
    while True:
        select.select([tun], [], [], max(0, min(wire.next_due(), report_at) - time.monotonic()))
        now = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            for _ in range(BURST):
                wire.send(os.read(tun, 65536), now)
        for packet in wire.arrivals(now):
            os.write(tun, packet)
        if now >= report_at:
            record.write(folder, "relay", "relay", device=device, late=wire.late, **wire.counts)
            wire.late, report_at = 0.0, now + 1


if __name__ == "__main__":
    folder, device, seed, *numbers = sys.argv[1:]
    relay(folder, device, Wire(Links(*map(float, numbers)), int(seed)))
