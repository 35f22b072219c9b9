"""The module beside the script."""

import hopstep


@hopstep.remote
def price_leg(km):
    rate = 2  # @leg
    # @comment
    return km * rate  # @priced
