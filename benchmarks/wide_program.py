"""A job for wide.py to debug. As a script, it takes the length of the list that the job holds."""

import sys

import hopstep


@hopstep.remote
def quote(km: int) -> int:
    return 3 * km


@hopstep.remote
def price(count: int) -> int:
    lanes = list(range(count))
    ref = quote.remote(len(lanes))
    return hopstep.get(ref)


@hopstep.remote
def survey(count: int) -> int:
    refs = [quote.remote(km) for km in range(count)]
    return sum(hopstep.get(refs))


if __name__ == "__main__":
    print("priced at", hopstep.get(price.remote(int(sys.argv[1]))))
