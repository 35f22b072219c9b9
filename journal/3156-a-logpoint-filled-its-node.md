# A logpoint filled its node

Subject: The tracer and breakpoints

A model tester put a logpoint in a busy loop, with the debugger behind a link of 100 Mbit/s. The node queued every line, grew by 50 MiB a second, and ended production's task for memory within 12 s. A step elsewhere waited behind the lines.

A node now drops a logpoint's line while over 4 MiB wait for that session, and says so once for each set of breakpoints, by `breakpoints_dropped`. To slow the task instead would have changed its timing by as much as the link is slow, and would have hung it beside a suspended debugger.

The cost is that dropped lines are missing from the point's `hit_count`. The test is `a_logpoints_lines_do_not_pile_up_for_a_slow_session`.
