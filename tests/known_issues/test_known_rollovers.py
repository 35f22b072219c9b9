"""Programs that lock or move a rotating log themselves."""

from open_bugs import expect, known

from support import run_script


@known("a timed rollover holds that lock, as other machines see no other")
def test_a_timed_logs_rotator_may_lock_it(shared_cluster, write_script, tmp_path):
    script = write_script("""
        import fcntl, logging.handlers, sys, hopstep
        def move(source, target):
            with open(source, "a") as file:
                try:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    print("locked")
                except BlockingIOError:
                    print("it would wait")
        logging.root.addHandler(handler := logging.handlers.TimedRotatingFileHandler(sys.argv[1]))
        handler.rotator = move
        hopstep.get(hopstep.remote(lambda: logging.warning("paid")).remote())
        handler.doRollover()
    """)
    expect(run_script(script, tmp_path / "log", cluster=shared_cluster).stdout, "locked\n")


@known("a rename looks like another process's rollover")
def test_a_rotating_log_that_is_renamed_gets_later_records(shared_cluster, write_script, tmp_path):
    script = write_script("""
        import logging.handlers, os, sys, hopstep
        logging.root.addHandler(logging.handlers.RotatingFileHandler(sys.argv[1], "a", 9999, 9))
        hopstep.get(hopstep.remote(lambda: logging.warning("paid")).remote())
        os.rename(sys.argv[1], sys.argv[2])
        logging.warning("shipped")
    """)
    run_script(script, tmp_path / "log", tmp_path / "old", cluster=shared_cluster)
    expect((tmp_path / "old").read_text(), "paid\nshipped\n")
