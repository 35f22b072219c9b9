# An edited script was shown with its new text

Subject: Front ends and debugged scripts

**Found by** a model, testing 0.4.0. It edited a script during the first stop. Later stops showed the new text at the old line numbers, while the old code ran.

**Cause.** The script's text was first read for the bundle at its first launch, and for `linecache` at the first listing.

**Fix.** Both have it before the first statement runs.

**Test.** `test_a_script_that_is_edited_during_a_pause_is_shown_as_it_runs`.
