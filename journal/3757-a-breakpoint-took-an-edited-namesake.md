# A breakpoint took a namesake that had been edited too

Subject: Front ends and debugged scripts

**Found** while [2580](2580-a-breakpoint-goes-by-its-statement.md) was written. A checkout has two files of one name, both differ from production, and they share a function and a statement. A breakpoint in one stopped in the other.

**Cause.** A namesake was known only by its whole digest.

**Fix.** For each namesake that has the statement, the anchor carries up to 16 lines that only it has, and as many that only the engineer's file has. If the running text is nearer the namesake, the breakpoint does not stop there, and an event says so.
A path that matches in full still decides by itself, since a backup copy can be nearer to production than the file that is being edited.

**Test.** `two_files_that_share_the_statement_are_told_apart_after_edits`.
