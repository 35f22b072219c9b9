"""Values for the option `scheduling_strategy`."""


class NodeAffinitySchedulingStrategy:
    """Runs a task on the node of this name.

    With `soft`, it runs elsewhere if that node is unknown or lost. Without, `get` then raises
    `TaskUnschedulableError`.
    """

    def __init__(self, node_id: str, soft: bool) -> None:
        self.node_id, self.soft = node_id, soft
