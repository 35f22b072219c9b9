"""`hopstep drain` of a node that a signal has stopped already."""

from support import PATIENCE, eventually, run_hopstep


def test_a_voter_is_not_awaited_once_a_drain_says_that_it_has_left(make_machines):
    machines = make_machines(4, listed=2)
    machines.found(3)
    machines.stop("n2")
    machines.start("n3")
    eventually(lambda: machines.voters() == ["n0", "n1", "n3"], PATIENCE, "the vote to move")
    first = machines.order("key")
    run_hopstep("drain", "n2", cluster=machines.file)
    machines.reboot()
    machines.start("n0", "n1", "n3")
    assert machines.order("key") == first
