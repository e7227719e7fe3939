"""A write is confirmed, and at once a reader searches that can reach only the two followers.

The right result is that the search has the write, or says that it may not.
"""

from signal import SIGCONT, SIGSTOP

from ..case import Expect, require, shell, verdict
from ..modbus import Device, write
from ..plant import DEVICE, Plant
from ..readers import Readers

BUG = 560
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    device, plant = Device(DEVICE), Plant().start_all()
    readers = Readers(plant, device)
    shell(
        "nft 'add table ip readers; add chain ip readers out { type filter hook output priority 0; }'"
    )
    for value in range(1, 6):
        plant.await_health()
        leader = plant.leader()
        admin_port = f"ip daddr {plant.address(leader)} tcp dport 7401"
        if trigger:
            shell(f"nft add rule ip readers out {admin_port} reject with tcp reset")
        require(plant.takes(write(value), leader), "a healthy cell took no write")
        if trigger:
            # Its followers have the write, and have yet to hear that it is committed.
            plant.signal(leader, SIGSTOP)
        readers.search()
        plant.signal(leader, SIGCONT)
        shell("nft flush chain ip readers out")
    verdict(
        readers.findings, f"{len(readers.findings)} of 5 searches lack a write, and say nothing"
    )
