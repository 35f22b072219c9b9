"""Tasks that hold tables, whose libraries have thread pools and allocators of their own."""

import logging

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc

import hopstep

LEGS = {"lane": ["HAM", "OSL", "HAM"], "km": [10, 20, 30]}


def values(rows):
    df = pd.DataFrame(LEGS)
    lanes = np.array(["HAM", "OSL", "RIX"])[np.arange(rows) % 3]
    big = pl.DataFrame({"lane": lanes, "km": np.arange(rows)})
    return {"df": df, "small": pl.DataFrame(LEGS), "big": big, "matrix": np.ones((300, 300))}


def work(df, small, big, matrix):
    """Starts every pool, and gives all that an expression might have disturbed."""
    by_lane = big.lazy().group_by("lane").agg(pl.col("km").sum()).sort("lane").collect()
    arrow = big.to_arrow().group_by("lane").aggregate([("km", "count")]).sort_by("km_count")
    return (
        df.to_dict(),
        small.rows(),
        by_lane.rows(),
        pc.sum(arrow["km_count"]).as_py(),
        (matrix @ matrix).sum(),
    )


@hopstep.remote
def prices(df, small, big, matrix, is_warm):
    table = pa.table(LEGS)
    if is_warm:
        work(df, small, big, matrix)
    return work(df, small, big, matrix)  # @prices


@hopstep.remote
def reads(first, second):
    log = logging.Logger("rates")
    log.addHandler(logging.StreamHandler())
    with open(first) as rates, open(first, "r+") as ledger:
        rates.buffer.raw.read(2)
        return rates.read(), ledger.read()  # @reads
