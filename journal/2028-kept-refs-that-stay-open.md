# Refs that modules keep: what stays open

Subject: Refs and large values

Models found these. No fix was built, and each verdict is by reading.

| bug | cause | why it stays | test |
|---|---|---|---|
| A module keeps a ref that was its task's argument. Later jobs get the first job's cancel | That node only borrows the ref, and knows neither its job nor its failure until someone reads it | Retrying the reader would mend a `get`, but not a ref that is passed on or returned. It would also hide a `cancel` of the ref itself | `test_a_cancel_leaves_no_kept_argument_to_later_jobs` |
| Two jobs return one pending ref to the client, and the first is cancelled | It is one ref, and the second job has ended | Sparing its task would make the cancel miss the first job's work | `test_a_cancel_spares_a_kept_ref_that_two_jobs_returned_to_the_client` |
| The client loses a ref with [a saved job's node](1940-a-client-joins-a-refs-line.md) | The maker drops a value that has no receipt | The client could tell the maker to keep it. But once the client lets go, the job may pass the ref to an owner that runs the call again. An error would become a second value | `test_a_kept_ref_outlives_the_silent_node_of_a_saved_job_that_had_it_first` |

Nothing new was found for [a killed client's refs](1949-a-killed-clients-refs-again.md).
