"""The example in the manual runs as it is written."""

import re
from pathlib import Path

from support import run_script

PAGE = Path(__file__).parents[2] / "docs" / "debugging.md"


def test_the_first_example(shared_cluster, write_script):
    example = re.search(r"```python\n(.*?)```", PAGE.read_text(), re.DOTALL)[1]
    done = run_script(write_script(example), cluster=shared_cluster)
    assert done.stderr == ""
