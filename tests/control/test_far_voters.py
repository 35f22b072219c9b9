"""Voters whose links have a long round trip."""

from support.namespaces import run_in_namespace

LINK = "ip link set lo up && ip tuntap add slow mode tun && ip address add 10.9.0.1/24 dev slow"
PROGRAM = f"""
    import fcntl, queue, struct, threading

    subprocess.run("{LINK} && ip link set slow up", shell=True, check=True)
    link, held = os.open("/dev/net/tun", os.O_RDWR), queue.SimpleQueue()
    TUNSETIFF, TUN_WITH_NO_HEADER = 0x400454CA, 0x1001
    fcntl.ioctl(link, TUNSETIFF, struct.pack("16sH", b"slow", TUN_WITH_NO_HEADER))

    def take():
        while packet := os.read(link, 1 << 16):
            held.put((time.monotonic() + 0.15, packet))

    def give():
        "What is sent to 10.9.0.2 comes back from there."
        while True:
            due, packet = held.get()
            time.sleep(max(0, due - time.monotonic()))
            os.write(link, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])

    for work in take, give:
        threading.Thread(target=work, daemon=True).start()

    with contextlib.closing(Machines(top, 3)) as machines:
        machines.addresses = {{name: f"10.9.0.1:741{{name[1]}}" for name in machines.names}}

        def start(*first):
            for name in machines.names:
                far = f"--advertise=10.9.0.2:741{{name[1]}}", "--join=10.9.0.2:7410"
                machines.start(name, options=far + first * (name == "n0"))
            machines.settle()

        start("--found")
        first = machines.order("paid")
        machines.reboot()
        start()
        assert machines.order("paid") == first
"""


def test_a_power_cut_heals_over_round_trips_of_300_ms(tmp_path):
    run_in_namespace("--net", LINK, PROGRAM, tmp_path)
