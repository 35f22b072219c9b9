"""Invoices, with a planted bug: a ferry is charged far too much.

invoice ─┬─ haulage
         ├─ fuel_surcharge     takes haulage's ref
         └─ add_up             takes both refs
"""

import hopstep

CENTS_PER_KM = 110
FUEL_RATES = {"road": 0.12, "rail": 0.04, "ferry": 15}


@hopstep.remote(record=True)
def invoice(km: int, mode: str, nodes: list[str]) -> int:
    base = haulage.options(node=nodes[1]).remote(km)
    fuel = fuel_surcharge.options(node=nodes[2]).remote(base, mode)
    total = add_up.options(node=nodes[1]).remote(base, fuel)
    return hopstep.get(total)


@hopstep.remote
def haulage(km: int) -> int:
    return km * CENTS_PER_KM


@hopstep.remote
def fuel_surcharge(base: int, mode: str) -> int:
    rate = FUEL_RATES[mode]
    return round(base * rate)


@hopstep.remote
def add_up(base: int, fuel: int) -> int:
    return base + fuel
