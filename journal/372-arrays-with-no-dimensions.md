# No value could hold a 0-d array

Subject: Pickles, errors and a script's values

**Found by** two models, testing 0.4.0 from outside. A result, a `put` or a saved job with `np.where` of scalars, or a spline's value, failed with "shape is null". 0.3.0 had no such fault.

**Cause.** The callback that sets large buffers aside asked PyO3 for each one's size, and PyO3 refuses a buffer with no dimensions. The file that pickles are written to
had the same mistake, for a 0-d array of over 64 KiB in an argument.

**Fix.** Both take `PickleBuffer.raw()`, which is a row of bytes whatever the shape.

**Test.** `test_an_array_with_no_dimensions_goes_every_way`.
