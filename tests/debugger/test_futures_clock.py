"""A task's `concurrent.futures` keeps one clock from pause to pause."""

from support import run_script


def test_an_earlier_pause_does_not_time_out_as_completed(make_cluster, write_script):
    # A script, as the worker must not have imported `asyncio` by the first pause.
    script = write_script("""
        import concurrent.futures, time, hopstep
        from hopstep.debug import Session

        def here():
            pass

        @hopstep.remote
        def leg(stops):
            time.sleep(0.5)
            here() if stops else time.sleep(0.5)

        @hopstep.remote
        def route():
            here()
            futures = [leg.remote(stops).future() for stops in (True, False)]
            return len([*concurrent.futures.as_completed(futures, timeout=8)])

        with Session() as session, session.marking():
            session.break_at("here")
            ref = route.remote()
            stop = session.wait(20)
            time.sleep(9)
            stop.resume()
            session.wait(20).resume()
            print(hopstep.get(ref))
    """)
    assert run_script(script, cluster=make_cluster(2, 2, connect=False)).stdout == "2\n"
