"""The fault run's relay does to packets what its options say."""

from faultrun.relay import Links, Wire

COUNT = 10_000


def carry(links):
    """Sends a numbered packet each millisecond, and returns each arrival with its delay."""
    wire, arrived = Wire(links, seed=1), []
    for tick in range(COUNT + 100):
        if tick < COUNT:
            wire.send(bytes(20) + tick.to_bytes(4), tick / 1000)
        numbers = (int.from_bytes(packet[20:]) for packet in wire.arrivals(tick / 1000))
        arrived += [(number, tick - number) for number in numbers]
    return arrived


def test_jitter_varies_the_delay_and_keeps_the_order():
    numbers, delays = zip(*carry(Links(delay=20, jitter=10)), strict=True)
    assert numbers == tuple(range(COUNT))
    assert 20 <= min(delays) < 25 < max(delays) <= 30


def test_loss_and_reordering_strike_their_share():
    arrived = carry(Links(loss=5, reorder=2))
    assert 0.04 < 1 - len(arrived) / COUNT < 0.06
    assert 0.01 < sum(delay >= 10 for _, delay in arrived) / COUNT < 0.03
    assert arrived != sorted(arrived)
