# Resets that adoption misses

Subject: Adoption and second copies

A retry does not adopt a paused task whose earlier work it has wiped out. A model tester found resets that this rule does not see, and got 10 or 0 for 110: `kill` of an actor, `truncate(0)`, a saved job, a moved folder, and the removal of a file whose rows were still buffered. `deeds_in` skips empty files and folders, and the others are not noted at all.

They are open, with two scripts in `tests/bugs/fixes`. A list of effects will always miss one. The only rule that ends the family is to adopt just the tasks that are known to have had no effect, which would make most paused calls run twice.
