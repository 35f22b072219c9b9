# A data folder that was away was made anew

Subject: Restarts, backups and recovery

**Found by** a model, from outside, as a regression. The data folders were renamed for 8 s, and one voter was lost meanwhile. Every voter closed its sound store, and nothing was saved until they were restarted.

**Cause.** Recording the new voters made the whole path again. The store then seemed to have been moved out of a folder that was still there.

**Fix.** That makes only `control/`, and fails if the data folder is away. Looking for the node's lock file would also have kept the store open, but left a new folder in the way of the old one's return.

**Test.** `test_a_change_of_voters_makes_no_data_folder_that_is_away`.
