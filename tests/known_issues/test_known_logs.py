"""Secrets that pass a program's redaction."""

from known_issues.open_bugs import expect, known
from support import run_script


@known("a saved job's records are printed by a plain handler")
def test_a_saved_jobs_record_passes_the_programs_handler(shared_cluster, write_script):
    script = write_script("""
        import hopstep, logging, sys
        class Hiding(logging.StreamHandler):
            def format(self, record): return "****"
        logging.basicConfig(level="INFO", handlers=[Hiding(sys.stdout)])
        hopstep.submit(lambda: logging.info("4111")).result()
    """)
    expect(run_script(script, cluster=shared_cluster).stdout, "****\n")


@known("only the client's copy of the record is changed")
def test_a_file_has_what_an_earlier_filter_with_no_pickle_left(shared_cluster, write_script):
    script = write_script("""
        import hopstep, logging, threading
        console, file = logging.StreamHandler(), logging.FileHandler(__file__ + ".log")
        console.addFilter(lambda it, lock=threading.Lock(): setattr(it, "msg", "****"))
        logging.basicConfig(handlers=[console, file], format="%(msg)s")
        hopstep.get(hopstep.remote(lambda: logging.error("4111")).remote())
    """)
    run_script(script, cluster=shared_cluster)
    expect(script.with_suffix(".py.log").read_text(), "****\n")
