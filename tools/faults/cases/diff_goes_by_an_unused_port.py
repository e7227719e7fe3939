"""`diff` names no lost right if a controller at a floating address gets a new name and port.

A station may write "*/oven", and does so at the oven's floating address. The oven is renamed, and
gets another `port`, which no station uses (control: it keeps its port).

Right: `diff` says that the station loses its right, exactly if its next write is denied.
"""

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, write
from ..network import plug
from ..plant import FILE, FLOOR, Plant, cell, controller

BUG, EXPECT = 1352, Expect.SOUND
STATION = '[[station]]\nname = "hmi"\nhosts = ["10.9.0.20"]\nwrite = ["*/oven holding 40"]\n'
PLC = "10.9.0.10"


def pair(name: str, port: int, other_port: int) -> str:
    oven = controller(name, (PLC, 502), port, 'floating_address = "10.9.0.50"')
    return oven + controller("dryer", (PLC, 503), other_port)


def takes(value: int, seconds: float) -> bool:
    def attempt() -> bool:
        try:
            return bool(Station(("10.9.0.50", 502), FLOOR).ask(pdu := write(value, 40), 2) == pdu)
        except OSError:
            return False

    return within(seconds, attempt)


def run(trigger: bool) -> None:
    plug("plc", f"{PLC}/24")
    for port in (502, 503, 504):
        Device((PLC, port), "plc")
    before = pair("oven", 6001, 6002)
    after = pair("kiln", 6005 if trigger else 6001, 6002)
    weld = cell("weld", controllers=controller("oven", (PLC, 504), 6003))
    plant = Plant(cell(controllers=before) + weld + STATION, on_network=True).start_all()
    require(takes(1, 60), "the cell took no write")
    require(within(20, lambda: plant.log("--outcome", "forwarded")), "it has no outcome")
    require(plant.edit(before, after), "the change was refused")
    is_foretold = "hmi loses" in plant.qgate("diff", FILE).stdout
    plant.succeed("apply", FILE, "--reason", "A change")
    is_denied = not takes(2, 10)
    require(not is_denied or plant.log("--reason", "denied"), "the write was lost otherwise")
    verdict(is_foretold != is_denied, f"diff foretold a loss: {is_foretold}; denied: {is_denied}")
