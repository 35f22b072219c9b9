"""Open bugs with variables that a script removes."""

import pytest
from open_bugs import expect, known

from support import run_script


@known("nothing shows which of the imports before hopstep's have read the variable")
def test_a_removed_variable_from_before_hopsteps_import_is_gone(write_script):
    script = write_script("""
        import os
        os.environ["DRY_RUN"] = "1"
        import hopstep
        hopstep.init(num_cpus=1)
        del os.environ["DRY_RUN"]
        print(hopstep.get(hopstep.remote(lambda: "DRY_RUN" in os.environ).remote()))
    """)
    expect(run_script(script).stdout, "False\n")


# numpy's default depends on the kernel.
@known("a worker changes no variable for an import while it has other threads", always=False)
def test_a_library_that_a_thread_imports_finds_a_removed_variable(write_script):
    pytest.importorskip("numpy", minversion="2")
    script = write_script("""
        import os, hopstep
        from concurrent.futures import ThreadPoolExecutor
        from unittest import mock

        with mock.patch.dict(os.environ, NUMPY_MADVISE_HUGEPAGE="0"):
            import numpy
            hopstep.init(num_cpus=1)

        def mode():
            import numpy
            return numpy._core.multiarray._get_madvise_hugepage()

        def threaded():
            with ThreadPoolExecutor() as pool:
                return pool.submit(mode).result()

        print(mode(), hopstep.get(hopstep.remote(threaded).remote()))
    """)
    expect(run_script(script).stdout, "False False\n")
