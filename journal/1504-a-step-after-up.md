# A step ignored the selected frame

Subject: Front ends and debugged scripts

**Found** by a model that tested da515c39. After `up`, `p ref` showed one ref and `follow ref` followed the innermost frame's, into the wrong task. `next` stayed in the callee.

**Cause.** A motion carried no frame.

**Fix.** It does now, in the terminal and in an editor's console. A launching task's frame cannot move, so a name there is refused, and any other step moves the paused task as before.

**Test.** `test_selected_frames.py`.
