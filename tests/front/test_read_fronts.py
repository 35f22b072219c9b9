"""`back` from what a `get` returned, in the terminal and an editor."""

import contextlib
from pathlib import Path

from front_support import TASK_ID, Editor, assert_in_order, debug

import hopstep
from support import PATIENCE


@hopstep.remote
def price_leg(km):
    return km * 110


@hopstep.remote(record=True)
def invoice():
    prices = hopstep.get([price_leg.remote(km) for km in (100, 320)])
    return sum(prices)


def test_an_item_leads_to_its_task_and_a_list_names_its_reads(cluster):
    ref = invoice.remote()
    hopstep.get(ref, timeout=PATIENCE)
    job = hopstep.job(ref).id
    assert_in_order(
        debug(cluster, "next\nback prices\nback prices[1]\np km", "--job", job),
        "2 reads gave prices",
        rf"{TASK_ID} price_leg\(100\)",
        rf"{TASK_ID} price_leg\(320\)",
        "^320$",
    )
    with contextlib.closing(Editor(cluster)) as editor:
        editor.start("attach", open=job)
        editor.ask("configurationDone")
        editor.ask("next", threadId=editor.event("stopped")["threadId"])
        stop = editor.stopped("step", Path(__file__))
        editor.ask(
            "evaluate", expression=":back prices[0]", frameId=stop["frameId"], context="repl"
        )
        thread = editor.event("stopped")["threadId"]
        frame = editor.ask("stackTrace", threadId=thread)["stackFrames"][0]
        assert editor.locals(frame)["km"]["value"] == "100"
