"""Hosts on switches: a network namespace for each host, and a bridge for each switch."""

import ctypes
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .case import require, shell

CLONE_NEWNET = 0x40000000


def plug(host: str, address: str, switch: str = "front", interface: str = "eth0") -> None:
    """Cables `host` to `switch`, and makes either if it's new. The port is HOST-INTERFACE."""
    if not Path(f"/run/netns/{host}").exists():
        shell(f"ip netns add {host}; ip -n {host} link set lo up")
    shell(f"""
        ip link show {switch} || ip link add {switch} up type bridge
        ip link add {host}-{interface} up master {switch} type veth peer {interface} netns {host}
        ip -n {host} addr add {address} dev {interface}
        ip -n {host} link set {interface} up""")


@contextmanager
def inside(host: str | None) -> Iterator[None]:
    """The sockets that this thread makes meanwhile belong to `host`."""
    if host is None:
        yield
        return
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as home, open(f"/run/netns/{host}") as away:
        require(libc.setns(away.fileno(), CLONE_NEWNET) == 0, f"can't enter {host}")
        try:
            yield
        finally:
            require(libc.setns(home.fileno(), CLONE_NEWNET) == 0, f"can't leave {host}")


def lose(*matches: str, on_loopback: bool = False) -> None:
    """From now on, exactly the packets that fit one of these nftables matches are lost."""
    family, hook = ("inet", "input") if on_loopback else ("bridge", "forward")
    rules = "".join(f"{match} drop; " for match in matches)
    chain = f"chain lose {{ type filter hook {hook} priority 0; {rules} }};"
    shell(f"nft 'flush ruleset; table {family} faults {{ {chain} }}'")


def cut_at_confirmation(sender: tuple[str, int], register: int, milliseconds: int) -> None:
    """Has a host's cable cut for so long, once, as `sender` confirms a write to `register`."""
    shell(f"""nft 'table bridge blip {{
set cut {{ type ifname; flags dynamic,timeout; timeout {milliseconds}ms; }};
set done {{ type ifname; flags dynamic; }};
chain blip {{ type filter hook forward priority 0; iifname @cut drop; oifname @cut drop;
ip saddr {sender[0]} tcp sport {sender[1]} tcp doff 8 @th,312,24 0x06{register:04x} \
iifname != @done add @cut {{ iifname }} add @done {{ iifname }} drop; }}; }}'""")
