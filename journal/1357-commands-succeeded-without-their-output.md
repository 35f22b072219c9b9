# Commands succeeded without their output

Subject: Operating and security

**How it showed.** A model-made reading of each command's exit code found it. `hopstep status --json` to a full disk wrote nothing, and exited with 0.

**Cause.** Every failed write was ignored, for the sake of `head`.

**Fix.** Only a closed pipe is ignored.

**Test.** In `tests/cluster/test_command_outcomes.py`: `test_output_that_cannot_be_written_is_an_error`.
