"""An open bug with variables that a script removes."""

from open_bugs import expect, known

from support import run_script


@known(
    "an embedded node starts with the script's variables, and keeps them for libraries and commands"
)
def test_a_command_lacks_a_variable_that_the_script_has_removed(write_script):
    script = write_script("""
        import os, hopstep
        from unittest import mock
        is_dry = hopstep.remote(lambda: os.system("test $DRY_RUN") == 0)
        with mock.patch.dict(os.environ, DRY_RUN="1"):
            assert hopstep.get(is_dry.remote())
        print(hopstep.get(is_dry.remote()))
    """)
    expect(run_script(script).stdout, "False\n")
