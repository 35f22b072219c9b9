"""Which faults strike, as drawn from a seed."""

import random
from dataclasses import dataclass


@dataclass(frozen=True)
class Fault:
    how: str
    whom: str
    """A node's name, `leader`, `gateway`, `all`, or for faults of engineers, `engineer`."""
    disk: str = "same"


@dataclass(frozen=True)
class Episode:
    """Faults that strike together, and are undone together."""

    faults: tuple[Fault, ...]
    seconds: float


CUTS = ("cut", "deaf", "mute")
STALL = 0.5


def draw_episodes(seed: int, count: int, nodes: list[str], routed: bool) -> list[Episode]:
    """Deals from a shuffled deck, so that a long run has every kind of episode."""
    draw = random.Random(seed)
    harms = ["kill", "freeze", *(CUTS if routed else ())]

    def someone():
        return draw.choice([*nodes, "leader", "leader", "gateway", "gateway"])

    def disk():
        return draw.choice(("same", "old", "empty"))

    def outage():
        return draw.choice((2, 5.5, 5.5, 8))

    def deck():
        cards = [Episode((Fault(how, someone(), disk()),), outage()) for how in harms]
        for _ in range(3):
            pair = (Fault(draw.choice(harms), someone(), disk()) for _ in range(2))
            cards.append(Episode(tuple(pair), outage()))
        disks = (Fault("kill", who, draw.choice(("old", "empty"))) for who in ("leader", someone()))
        cards += [
            Episode(tuple(disks), draw.choice((0, 5.5))),
            Episode((Fault("kill", someone(), disk()),), 0),
            Episode((Fault("kill", "all"),), draw.choice((0, 2))),
            Episode((Fault("freeze", "all"),), outage()),
            Episode((Fault("stall", draw.choice((someone(), "all"))),), STALL),
            Episode((Fault("kill", "engineer"),), 0),
            Episode((Fault("freeze", "engineer"),), draw.choice((4, 18))),
        ]
        if routed:
            cards.append(Episode((Fault("link", someone()),), outage()))
            cards.append(Episode((Fault("cut", "engineer"),), outage()))
        draw.shuffle(cards)
        return cards

    episodes = []
    while len(episodes) < count:
        episodes += deck()
    return episodes[:count]


def with_crashes(seed: int, episodes: list[Episode], nodes: list[str]) -> list[Episode]:
    """Before each episode, kills the workers of a node that itself lives on."""
    draw = random.Random(seed)
    crashes = (Episode((Fault("crash", draw.choice(nodes)),), 0) for _ in episodes)
    return [episode for pair in zip(crashes, episodes, strict=True) for episode in pair]


def with_resets(seed: int, episodes: list[Episode], nodes: list[str]) -> list[Episode]:
    """Before each episode, resets the connections of a node or of the engineers' machine."""
    draw = random.Random(seed)
    whom = [*nodes, "leader", "gateway", "engineer"]
    resets = (Episode((Fault("reset", draw.choice(whom)),), 0) for _ in episodes)
    return [episode for pair in zip(resets, episodes, strict=True) for episode in pair]


def with_drains(seed: int, episodes: list[Episode], nodes: list[str]) -> list[Episode]:
    """Before every third episode, drains a node and starts it again."""
    draw, played = random.Random(seed), []
    for index, episode in enumerate(episodes):
        if index % 3 == 0:
            whom = draw.choice([*nodes, "leader", "leader", "gateway"])
            played.append(Episode((Fault("drain", whom, draw.choice(("same", "empty"))),), 0))
        played.append(episode)
    return played


def with_flaky_machines(seed: int, episodes: list[Episode], nodes: list[str]) -> list[Episode]:
    """In every other episode, one machine loses many of its packets in place of the fault."""
    draw = random.Random(seed)

    def flaky():
        whom = draw.choice([*nodes, "leader", "leader", "gateway", "gateway", "engineer"])
        return Episode((Fault("flaky", whom),), draw.choice((5.5, 8, 12)))

    return [flaky() if index % 2 else episode for index, episode in enumerate(episodes)]


def with_the_leader(seed: int, episodes: list[Episode], routed: bool) -> list[Episode]:
    """Adds a fault of the control group's leader to each episode that harms one machine."""
    draw = random.Random(seed)

    def add(episode):
        if episode.faults[1:] or episode.faults[0].whom == "all":
            return episode
        how = draw.choice(["kill", "freeze", *(CUTS if routed else ())])
        return Episode((Fault(how, "leader"), *episode.faults), episode.seconds)

    return [add(episode) for episode in episodes]
