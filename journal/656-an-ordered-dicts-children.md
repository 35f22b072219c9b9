# An `OrderedDict` was expanded in the wrong order

Subject: Looking at values

**Found by** a model, testing 0.4.0. `children` ignored `move_to_end`, so a cache's oldest entry was not the first shown.

**Cause.** Items were listed with `dict.items`, to keep clear of a subclass's code. An `OrderedDict` has its order elsewhere.

**Fix.** They are listed with `OrderedDict.__iter__`. That hashes each key, so unless all keys are plain data it happens in the copy.

**Test.** `test_an_ordered_dicts_children_are_in_its_order`, in `tests/tracer/test_tracer_corners.py`.
