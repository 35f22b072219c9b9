# A forked child answered for its actor

Subject: Workers and their processes

**Found** by a model tester. A method's forked child raised, the caller got that as the answer, and the actor hung. In a task, a child's `sys.exit(0)` gave status 70 and lost its row.

**Cause.** A method had no check for a child, which wrote to its parent's ring. A task's check took every way out for a mistake.

**Fix.** A child that leaves a task, a constructor or a method by an exception ends as a script would, with that status and its functions' files closed. It runs none of its parent's exit handlers, so a file that it left in a global is not flushed. One that returns still ends with 70.

**Test.** `test_a_forked_child_ends_by_itself_and_answers_nothing`.
