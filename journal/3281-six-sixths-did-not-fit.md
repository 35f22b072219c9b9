# Six sixths of a GPU did not fit in one

Subject: Actors and resources

**Found** by a model tester. The sixth actor with `num_gpus=1/6` waited for ever.

**Cause.** Amounts were rounded to the nearest thousandth, 167. They are now rounded down, for CPUs and custom resources too.

**Test.** `test_six_sixths_of_a_gpu_fit_in_one`.
