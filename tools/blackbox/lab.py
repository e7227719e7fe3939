"""A plant in network namespaces, whose cables can be cut or stalled, and whose disks can fail."""

import fcntl
import os
import shutil
import signal
import struct
import subprocess
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .keeper import Events, sleep_until
from .layout import NODE_NAMES, Fault

SUBNET = "10.9.0"
NODE_HOSTS = [f"{SUBNET}.{n}" for n in (1, 2, 3)]
# Of most stations, of the flood, of a station with few rights, and of one with none.
STATION_HOSTS = [f"{SUBNET}.{n}" for n in (10, 11, 12, 13)]
FLOOR = ("stations", "controllers")
# EXT4_IOC_SHUTDOWN, with the flag that writes nothing more.
SHUT_DOWN = (0x8004587D, struct.pack("I", 2))


def cell_hosts(cells: int, first: int = 20) -> list[str]:
    return [f"{SUBNET}.{first + n}" for n in range(cells)]


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def severed(fault: Fault) -> list[tuple[str, str]]:
    """Each sender and receiver that a cut parts."""
    pairs = []
    for node in fault.nodes:
        peers = [each for each in NODE_NAMES if each != node]
        others = {
            "cut-all": [*peers, *FLOOR],
            "cut-floor": [*FLOOR],
            "cut-controllers": ["controllers"],
            "cut-link": [each for each in peers if each in fault.nodes],
        }.get(fault.kind, peers)
        pairs += [(node, other) for other in others if fault.kind != "cut-inbound"]
        pairs += [(other, node) for other in others if fault.kind != "cut-outbound"]
    return pairs


class Lab:
    """It must run in network and mount namespaces of its own, where it is the switch."""

    def __init__(self, out: Path, cells: int) -> None:
        self.out, self.events = out, Events(out, "lab")
        self.commands: dict[str, list[str]] = {}
        self.keepers: dict[str, subprocess.Popen[bytes]] = {}
        # On a busy machine, a node may not be back from one power cut when the next is due.
        self.switches = {node: threading.Lock() for node in NODE_NAMES}
        shell("mkdir -p /run/netns; mount -t tmpfs none /run/netns")
        shell("ip link add switch up type bridge")
        hosts = {node: [host] for node, host in zip(NODE_NAMES, NODE_HOSTS, strict=True)}
        hosts |= {"stations": STATION_HOSTS, "controllers": cell_hosts(cells)}
        for name, addresses in hosts.items():
            # A cable has a bridge in its middle, so that it can stall beyond the machine's capture.
            shell(f"""
                ip netns add {name}; ip -n {name} link set lo up
                ip link add m-{name} up type bridge
                ip link add e-{name} up master m-{name} type veth peer eth0 netns {name}
                ip link add p-{name} up master switch type veth peer w-{name}
                ip link set w-{name} up master m-{name}; ip -n {name} link set eth0 up""")
            for address in addresses:
                shell(f"ip -n {name} address add {address}/24 dev eth0")
        for node in NODE_NAMES:
            disk = self.disk(node)
            shell(f"mkdir {disk}; truncate -s 8G {disk}.img; mkfs.ext4 -q {disk}.img")
            shell(f"mount -o loop {disk}.img {disk}")

    def disk(self, node: str) -> Path:
        return self.out / f"disk-{node}"

    def start(self, node: str) -> None:
        self.keepers[node] = subprocess.Popen(self.commands[node], process_group=0)

    def run(self, schedule: list[Fault], start: float) -> list[int]:
        """Causes the faults that a node's keeper can't, and returns the keepers' exit codes."""
        threads = [threading.Thread(target=self.inflict, args=(it, start)) for it in schedule]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        codes = [keeper.wait() for keeper in self.keepers.values()]
        for node in NODE_NAMES:
            shell(f"umount {self.disk(node)}; rm {self.disk(node)}.img")
        return codes

    def inflict(self, fault: Fault, start: float) -> None:
        kinds = {"cut": self.cut, "stall": self.stall, "slow": self.freeze, "power": self.power}
        if cause := kinds.get(fault.kind.partition("-")[0]):
            sleep_until(start + fault.at)
            with cause(fault), self.events.span(fault.kind, fault.nodes):
                sleep_until(start + fault.at + fault.seconds)

    @contextmanager
    def cut(self, fault: Fault) -> Iterator[None]:
        table = f"table bridge t{threading.get_native_id()}"
        rules = "".join(f"iifname p-{a} oifname p-{b} drop; " for a, b in severed(fault))
        shell(f"nft '{table} {{ chain c {{ type filter hook forward priority 0; {rules}}}; }}'")
        yield
        shell(f"nft delete {table}")

    @contextmanager
    def stall(self, fault: Fault) -> Iterator[None]:
        """What the nodes send lies in their cables, or with `stall-floor` in the controllers'."""
        cables = ["p-controllers"] if fault.kind == "stall-floor" else fault.nodes
        devices = [each if each.startswith("p-") else f"w-{each}" for each in cables]
        limit = "tc qdisc replace dev {} root handle 1: tbf limit 64m rate {}\n"
        shell("".join(limit.format(each, "8kbit burst 400") for each in devices))
        yield
        shell("".join(limit.format(each, "20gbit burst 4m") for each in devices))

    @contextmanager
    def freeze(self, fault: Fault) -> Iterator[None]:
        with ExitStack() as thaw:
            for node in fault.nodes:
                shell(f"fsfreeze --freeze {self.disk(node)}")
                thaw.callback(shell, f"fsfreeze --unfreeze {self.disk(node)}")
            yield

    @contextmanager
    def power(self, fault: Fault) -> Iterator[None]:
        with ExitStack() as off:
            for node in sorted(fault.nodes):
                off.enter_context(self.switches[node])
            yield from self.cycle_power(fault)

    def cycle_power(self, fault: Fault) -> Iterator[None]:
        """The cables go first, so that no connection is seen to close."""
        with self.cut(Fault(0, "cut-all", fault.nodes, 0)):
            for node in fault.nodes:
                os.killpg(self.keepers[node].pid, signal.SIGKILL)
            for node in fault.nodes:
                disk = os.open(self.disk(node), os.O_RDONLY)
                fcntl.ioctl(disk, *SHUT_DOWN)
                os.close(disk)
            yield
            for node in fault.nodes:
                self.keepers[node].wait()
                folder = self.disk(node)
                shell(f"""
                    for _ in $(seq 50); do umount -q {folder} && break; sleep 0.1; done
                    mount -o loop {folder}.img {folder}
                    ip netns exec {node} ss --kill --tcp; rm -r {self.out}/memo-{node}""")
            if fault.kind == "power-wipe":
                shutil.rmtree(self.disk(fault.nodes[0]) / "data")
        for node in fault.nodes:
            self.start(node)


def inside(machine: str) -> list[str]:
    """Unlike `ip netns exec`, this takes no copy of the mounts, which would outlive a power cut."""
    return ["nsenter", f"--net=/run/netns/{machine}"]
