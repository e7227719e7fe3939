"""Adding a gateway's second port closes the stations' connections to its first, which is unchanged.

1. In a retrofit, a station writes to port 502 of a gateway, at its floating address.
2. A revision adds the gateway's port 503 as a controller at the same floating address (control: it
   adds another device).
3. The station writes again.

Right: that write is confirmed, since "writes to unchanged controllers carry on".
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, write
from ..network import plug
from ..plant import FILE, FLOOR, Plant, cell, controller

BUG = 1506
EXPECT = Expect.SOUND
GATEWAY, OTHER = "10.9.0.10", "10.9.0.11"


def listed(name: str, host: str, port: int) -> str:
    return controller(name, (host, port), 5500 + port, f'floating_address = "{host}"')


def gateway_plant(controllers: str) -> Plant:
    cells = cell(settings='source_address = "10.9.0.200"', controllers=controllers)
    plant = Plant(cells, on_network=True)
    for number, node in enumerate(plant.nodes):
        plug(node, f"10.9.0.{101 + number}/32", "isolated", "eth1")
    for host, address in (("gateway", GATEWAY), ("other", OTHER)):
        plug(host, f"{address}/24", "isolated")
        for port in (502, 503):
            Device((address, port), host)
    plant.start_all()
    time.sleep(7)  # The address goes home.
    return plant


def run(trigger: bool) -> None:
    plant = gateway_plant(listed("one", GATEWAY, 502))
    station, values = Station((GATEWAY, 502), FLOOR), iter(range(1, 999))
    require(within(30, lambda: station.ask(write(next(values)), 3)), "no write passed at first")

    second = listed("two", GATEWAY if trigger else OTHER, 503)
    plant.file.write_text(plant.file.read_text() + second)
    plant.succeed("apply", FILE, "--reason", "one more line")
    answer = within(10, lambda: station.ask(write(next(values)), 3))
    verdict(
        not answer, f"the unchanged controller's connection {'works' if answer else 'was closed'}"
    )
