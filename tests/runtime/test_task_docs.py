"""The manual's examples run."""

import re
from pathlib import Path

from support import run_script

MANUAL = Path(__file__).parents[2] / "docs" / "tasks.md"


def test_the_examples_run(write_script):
    examples = re.findall(r"```python\n(.*?)```", MANUAL.read_text(encoding="utf-8"), re.DOTALL)
    assert len(examples) == 2
    run_script(write_script("\n".join(examples)))
