# A step that landed in a finder

Subject: The marker, steps and `follow`

`test_a_variable_is_tried_before_a_functions_name` failed twice on a starved host: `into` stopped in `find_spec`, with none of the child's frames.

**The first fix was a guess, and did nothing.** It kept a halt out of imports that have no frame of the user's. But everything in `site-packages` counts as the user's, and setuptools puts a finder there.

A finder that lists what is imported after a task's arguments are loaded gave one name, `_datetime`, which the tape of every marked task needs. The task could be halted before its tape began. That order is now reversed.

My first test never saw the import, as its own module had loaded pytest, and so `datetime`. It now removes that module first, and fails on the old build with the same two frames.
