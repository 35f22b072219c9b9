# An editor's Step Into entered an earlier child

Subject: Front ends and debugged scripts

**Found** by a model that tested dbaa961f, on `leg, fee = tasks.leg.remote(km), tasks.fee.remote(km)` in a loop's second turn.

**Cause.** The adapter named the launch `leg`, and a name is first tried as a variable that holds a ref.

**Fix.** It says `leg.remote`, which is only ever a function's name. The dotted name as written would not do, as its owner may be a call.

**Test.** `test_step_into_enters_this_lines_child_beside_a_ref_of_its_name`.
