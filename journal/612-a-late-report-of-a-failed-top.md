# A failed attempt's child stopped beside its copy

Subject: Adoption and second copies

**Found by** a model, in the simulation (seed 200042908 at 3ff62c0). A saved job's top-level task raised during an attach, and a second attach began. Then the first attach's report came, naming the failed attempt. Later that attempt's child was paused, beside the retry's.

**Cause.** A report that comes after an attach began clears earlier failures, as a new owner can use a number again. The next report named attempt 2, which should have put the failure back. It went by the highest number that had ever failed, which was not cleared.

**Fix.** It goes by the failures that are on record.

**Left.** Between the two reports the failed attempt counts. Telling them apart needs the attach's id in the report.

**Test.** `a_late_report_of_a_failed_top_does_not_make_its_work_count_beside_the_retry` in `crates/session/tests/engine/retries.rs`.
