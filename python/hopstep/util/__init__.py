"""The parts of `ray.util` that hopstep has."""

from hopstep._context import get_node_ip_address
from hopstep.util import scheduling_strategies
from hopstep.util.actor_pool import ActorPool

__all__ = ["ActorPool", "get_node_ip_address", "scheduling_strategies"]
