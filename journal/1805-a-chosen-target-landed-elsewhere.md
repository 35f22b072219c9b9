# An editor's chosen target landed in another task

Subject: Front ends and debugged scripts

**Found by** a model as a tester. On `price.remote(rate())`, the target "price (remote)" landed in a task that `rate` launched.

**Cause.** With one launch in the statement's text, the label had its name, but the step was an `into` with no target.

**Fix.** A target that is chosen matches only a launch that the statement's own lines make. Plain Step Into is still `into`, which takes a helper's launches too.

**What failed.** The first fix went by the label's name. Reading showed that this would refuse an alias or `table[0].remote()`, which had worked.

**Test.** `test_step_into_target_passes_a_launch_in_a_helper`.
