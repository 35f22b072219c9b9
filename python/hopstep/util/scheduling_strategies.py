"""Values for the option `scheduling_strategy`."""


class NodeAffinitySchedulingStrategy:
    """The same as `node=node_id`: it runs there while that node lives, and elsewhere if it is lost.

    With `soft`, a name that the cluster does not know means any node. Without, it is an error.
    """

    def __init__(self, node_id: str, soft: bool) -> None:
        self.node_id, self.soft = node_id, soft
