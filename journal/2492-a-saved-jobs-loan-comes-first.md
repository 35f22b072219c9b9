# A saved job's loan comes first

Subject: Refs and large values

**Problem.** A ref's owner on a node was whoever brought it first. If that stood in for a client, a saved job there needed the client. [2286](2286-a-saved-job-lost-its-clients-ref.md) turned to the saved job's owner once the ref was reported lost.
That saw only live attempts' loans, and a suspended client reports nothing, so the job waited for 63 s.

| option | on paper |
|---|---|
| Take any loan that comes with a saved job's task | Two nodes can turn to each other, as such a loan may itself name a stand-in |
| A better provenance for the object itself | It would make the value pending again, and outrank the ref's true owner |
| **A loan says that its owner has the value from the store** | Taken. Such an owner has no lender, so there is no cycle |

A borrower turns to such a loan as it comes, and asks there again if a fetch was under way. It keeps the first owner in reserve. The search through attempts' loans is deleted.

**Tests.** `tests/runtime/test_saved_jobs_refs.py`.
