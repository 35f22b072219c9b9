"""Runs in the hub, and holds each routed packet for argv[1] ms: all of them, or those of the machines whose numbers follow."""
import collections, fcntl, os, select, struct, subprocess, sys, time
fd = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", b"slow", 0x1001))
only = sys.argv[2:]
rules = [f"ip rule add priority 30000 {side} 198.18.{it}.2 lookup 100" for it in only for side in ("from", "to")] or ["ip rule add priority 30000 from 198.18.0.0/16 lookup 100"]
subprocess.run(["sh", "-ec", "\n".join(["ip link set slow up txqueuelen 10000 mtu 60000", "for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $f; done", "ip route add default dev slow table 100", "ip rule add priority 29998 iif lo lookup main", "ip rule add priority 29999 iif slow lookup main", *rules])], check=True)
print("ready", flush=True)
delay, held = float(sys.argv[1]) / 1000, collections.deque()
while True:
    select.select([fd], [], [], max(0, held[0][0] - time.monotonic()) if held else None)
    try:
        for _ in range(200):
            held.append((time.monotonic() + delay, os.read(fd, 65536)))
    except BlockingIOError:
        pass
    while held and held[0][0] <= time.monotonic():
        os.write(fd, held.popleft()[1])
