"""A cell has no source address. A drive stops when the connection that started it ends. A line
controller starts it through the leader's own address, and a screen polls there. The leader is cut
from its peers (control: it isn't), and the line controller leaves.

The right result is that the drive's connection ends.
"""

from ..case import Expect, require, verdict, within
from ..drives import hall, start_drive
from ..modbus import Device, read
from ..network import lose
from ..plant import NETWORK_DEVICE, NODES, PATIENCE, PORT

BUG, EXPECT = 4042, Expect.SOUND


def run(trigger: bool) -> None:
    plant, drive = hall(has_source=False), Device(NETWORK_DEVICE, "oven")
    plant.start_all()
    require(within(PATIENCE, lambda: plant.leader() == NODES[0]), "the lead didn't go home")
    leader = plant.address(NODES[0])
    line, commanding = start_drive(drive, (leader, PORT))
    if trigger:
        peers = "{ " + ", ".join(map(plant.address, NODES[1:])) + " }"
        lose(f"ip saddr {leader} ip daddr {peers}", f"ip daddr {leader} ip saddr {peers}")
    within(2, lambda: line.ask(read(5), 0.5) and False)
    line.sock.close()
    has_ended = within(20, lambda: commanding.fileno() < 0)
    verdict(not has_ended, f"the drive's connection ended: {has_ended}")
