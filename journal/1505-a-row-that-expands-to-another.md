# An editor's row expanded to another entry

Subject: Front ends and debugged scripts

**Found** by a model that tested da515c39, by hand. Its script could not set the scene, and the project's own test confirmed it.

**Cause.** A row was a path of positions, which are followed afresh in a live frame. Once the task had removed an earlier key, the position was another entry's.

**Fix.** Each step of a path has its name too, and a row that has moved gives an error.

**Test.** `test_a_row_of_a_live_frame_never_expands_to_another`.
