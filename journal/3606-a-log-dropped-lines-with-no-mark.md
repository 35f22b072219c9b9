# A log dropped its old lines with no mark

Subject: Records and copies

A model tester's job printed more than a node keeps, and `hopstep logs` began in the middle with no word.

A node now remembers which tasks lost lines, for each user's last 1,024, and a listing that includes one of them begins with a line that says so (`runtime/src/logs.rs`). A flag for the whole user would have put that line before every later job's whole log. Past 1,024 the oldest marks go too.

The test is `test_a_flood_displaces_only_its_own_users_lines_and_roles_apply`, which now asks for the mark.
