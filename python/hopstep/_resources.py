"""What the nodes have, by Ray's names."""

import os

from hopstep import _core


def _total(only_free: bool) -> dict[str, float]:
    total: dict[str, int] = {}
    for _, _, resources in _core.node_resources(only_free):
        for name, amount in resources.items():
            total[name] = total.get(name, 0) + amount
    return {name: amount / 1000 for name, amount in total.items() if amount or not only_free}


def cluster_resources() -> dict[str, float]:
    """The CPUs, bytes of memory, GPUs and custom resources of the live nodes. A CPU is a slot."""
    return _total(only_free=False)


def available_resources() -> dict[str, float]:
    """Those of them that are free now. It asks every node, and leaves out what is used up."""
    return _total(only_free=True)


def get_gpu_ids() -> list[int | str]:
    """The GPUs that this task or actor was given."""
    has_gpus = "GPU" in (_core.assigned_resources() or {})
    devices = os.environ.get("CUDA_VISIBLE_DEVICES", "").split(",") if has_gpus else []
    return [int(it) if it.isdigit() else it for it in devices]
