"""Every option and keyword works or is refused."""

import os

import pytest
from runtime_tasks import announce, block_until, echo

import hopstep
from hopstep.exceptions import TaskCancelledError
from support import eventually, is_running, run_hopstep, run_script


@hopstep.remote
def child(folder):
    announce(folder / "started", os.getpid())
    try:
        block_until(folder / "go")
    finally:
        (folder / "unwound").touch()
    (folder / "done").touch()


@hopstep.remote
def parent(folder):
    return hopstep.get(child.options(node="n1").remote(folder))


@hopstep.remote
def canceller(refs, **keywords):
    hopstep.cancel(refs[0], **keywords)


@hopstep.remote
def launcher(folder):
    return [parent.options(node="n0").remote(folder)]


@pytest.mark.parametrize("how", ["by its owner", "by a borrower", "once returned"])
def test_a_cancel_that_is_not_recursive_spares_the_children(cluster, tmp_path, how):
    if how == "once returned":
        (ref,) = hopstep.get(launcher.options(node="n2").remote(tmp_path))
    else:
        ref = parent.options(node="n0").remote(tmp_path)
    eventually((tmp_path / "started").exists)
    if how == "by a borrower":
        hopstep.get(canceller.options(node="n0").remote([ref], recursive=False))
    else:
        hopstep.cancel(ref, recursive=False)
    with pytest.raises(TaskCancelledError):
        hopstep.get(ref)
    (tmp_path / "go").touch()
    eventually((tmp_path / "done").exists)


@pytest.mark.parametrize("force", [False, True])
def test_only_a_forced_cancel_skips_finally_blocks(cluster, tmp_path, force):
    ref = parent.remote(tmp_path)
    eventually((tmp_path / "started").exists)
    hopstep.cancel(ref, force=force)
    with pytest.raises(TaskCancelledError):
        hopstep.get(ref)
    eventually(lambda: not is_running(int((tmp_path / "started").read_text())))
    assert (tmp_path / "unwound").exists() != force
    assert not (tmp_path / "done").exists()


@pytest.mark.parametrize(
    "keywords",
    [
        {"local_mode": True},
        {"_temp_dir": "elsewhere"},
        {"_anything": 1},
        {"adress": None},
    ],
    ids=str,
)
def test_init_refuses_what_it_would_ignore(shared_cluster, keywords):
    with pytest.raises(TypeError, match=next(iter(keywords))):
        hopstep.init(shared_cluster.file, **keywords)
    assert not hopstep.is_initialized()


@pytest.mark.parametrize(
    "size", [{"num_cpus": 2}, {"num_gpus": 1}, {"resources": {"disk": 1}}], ids=str
)
def test_init_cannot_size_a_cluster_that_is_named(shared_cluster, size):
    with pytest.raises(ValueError, match=next(iter(size))):
        hopstep.init(shared_cluster.file, **size)


def test_init_takes_what_changes_nothing(shared_cluster):
    harmless = {"include_dashboard": False, "logging_level": "error", "num_gpus": 0}
    with hopstep.init(shared_cluster.file, local_mode=False, runtime_env=None, **harmless):
        assert hopstep.get(echo.remote(1)) == 1


@pytest.mark.parametrize(("setting", "shown"), [(True, "hello\n"), (False, "")])
def test_log_to_driver_decides_whether_printing_is_shown(
    shared_cluster, write_script, setting, shown
):
    script = write_script(f"""
        import hopstep
        hopstep.init(log_to_driver={setting})
        hopstep.get(hopstep.remote(print).remote("hello"))
    """)
    assert run_script(script, cluster=shared_cluster).stdout == shown


@pytest.mark.debugger
def test_a_debugged_scripts_keywords_count_too(shared_cluster, write_script):
    script = write_script("""
        import hopstep
        hopstep.init(log_to_driver=False)
        hopstep.get(hopstep.remote(print).remote("hello".upper()))
    """)
    text = run_hopstep("debug", "-c", "continue", script, cluster=shared_cluster).stdout
    assert "exited with code 0" in text and "HELLO" not in text


@pytest.mark.parametrize(
    "options",
    [
        {"accelerator_type": "A100"},
        {"num_returns": "streaming"},
        {"scheduling_strategy": object()},
        {"runtime_env": {"pip": ["requests"]}},
        {"max_retry": 1},
    ],
    ids=lambda options: next(iter(options)),
)
def test_options_that_would_be_ignored_are_refused(options):
    for apply in (hopstep.remote, echo.options, echo.options().options):
        with pytest.raises((TypeError, ValueError), match=next(iter(options))):
            apply(**options)


def test_other_calls_take_no_unknown_keyword(cluster):
    ref = echo.remote(1)
    calls = [(hopstep.get, ref), (hopstep.wait, [ref]), (hopstep.put, 1), (hopstep.cancel, ref)]
    for call, argument in [*calls, (hopstep.submit, lambda: 0), (hopstep.job, "x")]:
        with pytest.raises(TypeError, match="max_retries"):
            call(argument, max_retries=1)
