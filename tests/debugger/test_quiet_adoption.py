"""An adoption ends the failed attempt's launch, and that is no loss."""

import json

from debugging import event, result

import hopstep
from support import run_hopstep, stop_in
from traces import note, until


def test_an_adopted_task_is_not_reported_as_lost(s, cluster, tmp_path, capfd):
    def book():
        return 120

    @hopstep.remote
    def child():
        return book()

    @hopstep.remote(retry_exceptions=True)
    def parent():
        ref = child.remote()
        if hopstep.current().attempt == 1:
            until((tmp_path / "paused").exists)
            raise LookupError("no rate")
        return hopstep.get(ref)

    ref, stop = stop_in(s, "book", parent)
    note(tmp_path / "paused")
    event(s, "adopted")
    stop.resume()
    assert result(ref) == 120
    failures = json.loads(run_hopstep("failures", "--json", cluster=cluster).stdout)["failures"]
    assert [it["error"] for it in failures if "lost" in it["error"]] == []
    assert "lost" not in capfd.readouterr().err
