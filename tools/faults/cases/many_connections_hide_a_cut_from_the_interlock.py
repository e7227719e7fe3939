"""A batch server with a round trip of 20 ms keeps one connection to each of 24 ovens, which is more than
a node probes. A cut takes each one's next setpoint, and the server connects again and goes on.

The right result is that no lot starts on a mixed recipe. The control has no cut.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from ..cable import Cable
from ..case import Expect, verdict
from ..modbus import write
from ..network import lose
from ..plant import NETWORK_DEVICE, PORT, controller
from ..recipes import INTERLOCK, Oven, Server, after_loss, oven_cell

BUG = 4033
EXPECT = Expect.SOUND
OVENS = 24


def run(trigger: bool) -> None:
    addresses = [(NETWORK_DEVICE[0], NETWORK_DEVICE[1] + it) for it in range(OVENS)]
    more = (controller(f"oven{it}", addresses[it], PORT + it, INTERLOCK) for it in range(1, OVENS))
    plant = oven_cell(INTERLOCK, "".join(more))
    ovens, cable = [Oven(it) for it in addresses], Cable("floor-eth0")
    plant.start_all()
    cable.delay = lambda _: 0.01
    servers = [Server((plant.address("a"), PORT + it)) for it in range(OVENS)]
    pool = ThreadPoolExecutor(OVENS)
    list(pool.map(Server.make_lot, servers))
    # The node then shares its probes out anew.
    time.sleep(2)
    lose(*(f"tcp sport {it.station.sock.getsockname()[1]}" for it in servers if trigger))

    def download(server: Server) -> None:
        def give_up() -> None:
            server.station.ask(write(1, 0), 0.6)
            server.reconnect()

        after_loss(trigger, server, 1, give_up)
        server.make_lot()

    list(pool.map(download, servers))
    mixed = sum(bool(it.mixed_lots()) for it in ovens)
    verdict(mixed, f"{mixed} of {OVENS} ovens started a lot on a mixed recipe")
