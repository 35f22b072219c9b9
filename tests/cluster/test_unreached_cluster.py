"""What a running client or debugger says once it can use no node."""

import contextlib
import json
import socket

import pytest

import hopstep
from support import PATIENCE, eventually
from support.machines import Machines
from support.relays import Relay


@hopstep.remote
def quote():
    return "priced"


def outcome():
    try:
        return hopstep.get(quote.remote(), timeout=PATIENCE)
    except ConnectionError as error:
        return str(error)


def test_a_client_that_is_refused_says_why_at_once_and_goes_on_afterwards(tmp_path):
    with (
        contextlib.closing(Machines(tmp_path / "ours", 1)) as ours,
        contextlib.closing(Machines(tmp_path / "other", 1)) as other,
    ):
        ours.found()
        hopstep.init(ours.file)
        assert outcome() == "priced"
        ours.kill()
        other.addresses = ours.addresses
        other.start("n0", options=("--found",))
        with pytest.raises(ConnectionError, match=r"^refused at \S+ the credential is not this"):
            hopstep.get(quote.remote(), timeout=PATIENCE)
        other.kill()
        ours.start("n0")
        eventually(lambda: outcome() == "priced", PATIENCE)


@pytest.mark.debugger
def test_a_debugger_that_reaches_no_node_blames_none(tmp_path):
    from hopstep.debug import MachineLost, Session

    with contextlib.ExitStack() as stack:
        machines, port = Machines(tmp_path, 1), socket.create_server(("127.0.0.1", 0))
        stack.callback(machines.close)
        # Everybody goes through the relay, so its cut leaves no other way to the node.
        relay = Relay("Holding", {"n0": port}, machines.addresses)
        stack.callback(relay.close)
        address = f"127.0.0.1:{port.getsockname()[1]}"
        machines.found(options=(f"--advertise={address}",))
        listed = {"nodes": [{"name": "n0", "address": address}], "credential": "operator.pem"}
        machines.file.write_text(json.dumps(listed))
        hopstep.init(machines.file)
        session = stack.enter_context(Session())
        session.break_at("quote")
        with session.marking():
            ref = quote.remote()
        stop = session.wait(PATIENCE)

        relay.call("cut_off", {"n0"})
        [lost] = eventually(
            lambda: [it for it in session.events() if it.kind == "machine_lost"], PATIENCE
        )
        with pytest.raises(MachineLost) as raised:
            stop.eval("1")
        relay.call("mend")
        for text in lost.detail, str(raised.value):
            assert text.startswith("this debugger can reach no node") and "stopped" not in text
        session.wait(PATIENCE).resume()
        assert hopstep.get(ref, timeout=PATIENCE) == "priced"
