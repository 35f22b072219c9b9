"""A module with state, for wide.py."""

import tenacity

import hopstep

surcharge = 0


@tenacity.retry(stop=tenacity.stop_after_attempt(3))
def per_km() -> int:
    return 120


@hopstep.remote
def fare(km: int) -> int:
    return per_km() * km + surcharge
