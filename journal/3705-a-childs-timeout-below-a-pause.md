# A child's timeout below a pause cannot be kept

Subject: Holds, timeouts and races

[1803](1803-a-childs-long-limit-failed-its-parent.md) left a fix to try: keep a polling child's own timeout running, while its polls are not charged to its paused parent. It cannot be right.

Take a child with `timeout=6` that polls for a file, below a parent with `timeout=5` that is paused for 9 s.

| who makes the file | with no debugger | so in the pause the child's timeout must |
|---|---|---|
| The parent, on its next line | The child ends at once | stand still |
| Somebody else, after 9 s | The child times out | run |

The two runs are the same in everything that has happened until the parent resumes, and the timeout is due before that. Running it gives a false timeout in the first, which promise 3 forbids. So it stays stopped, and `test_a_childs_longer_timeout_passes_while_its_parent_is_paused` stays an expected failure.
