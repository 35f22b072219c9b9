# `TaskFinished` for a live task

Subject: Adoption and second copies

**Found by** a model, reading the manual. A step past the budget for paused memory raised `TaskFinished`, though its target ran on. Only the text told a program, or a front end, which it was.

**Fix.** It raises `StopRefused`. In Python that is a kind of `TaskFinished`, so that handlers which followed the manual keep working. To let a step pass the budget would take memory that production needs.

**Test.** `test_a_step_or_a_catch_past_the_budget_is_refused`.
