"""A task that nobody waits for needs no machine but its parent's."""

from open_bugs import expect, first_line, known

import hopstep
from support import PATIENCE
from traces import lines, note, until


@hopstep.remote(node="n2")
def archive(folder, papers):
    note(folder / "began")
    until((folder / "go").exists)
    note(folder / "archived", hopstep.get(papers[0]))


@hopstep.remote(node="n1")
def accept(folder, papers):
    archive.remote(folder, papers)
    return "accepted"


@known("a child that loses a borrowed ref leaves the retry to its parent, which has ended")
def test_an_unread_child_outlives_the_owner_of_its_saved_job(make_cluster, tmp_path):
    cluster = make_cluster(node="n0")
    job = hopstep.submit(accept, tmp_path, [hopstep.put("paper")])
    assert job.result(timeout=PATIENCE) == "accepted"
    first_line(tmp_path / "began")
    cluster.kill("n0")
    note(tmp_path / "go")
    until(lambda: lines(tmp_path / "archived"), PATIENCE / 3)
    expect(lines(tmp_path / "archived"), ["paper"])
