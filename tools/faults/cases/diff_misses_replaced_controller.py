"""`diff` names no lost right if a controller gets a new name and a new address, behind the same port.

A station may write "*/oven", and does. One cell's oven becomes "kiln" at another address (control: at
the same one).

Right: `diff` says that the station loses its right, exactly if its next write is denied.
"""

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, Plant, cell, controller

BUG = 1352
EXPECT = Expect.SOUND
DRYER, SPARE = ("127.0.0.11", 5020), ("127.0.0.12", 5020)
STATION = '[[station]]\nname = "hmi"\nhosts = ["127.0.0.0/8"]\nwrite = ["*/oven holding 40"]\n'
BEFORE = controller() + controller("dryer", DRYER, 6002)


def attempt(after: str) -> None:
    for address in (DEVICE, DRYER, SPARE):
        Device(address)
    weld = cell("weld", controllers=controller("oven", ("127.0.0.13", 5020), 6003))
    Device(("127.0.0.13", 5020))
    plant = Plant(cell(controllers=BEFORE) + weld + STATION).start_all()
    require(plant.takes(write(1, 40)), "the cell took no write")
    require(plant.edit(BEFORE, after), "the change was refused")
    is_foretold = "hmi loses" in plant.qgate("diff", FILE).stdout
    plant.succeed("apply", FILE, "--reason", "A change")
    is_denied = not plant.takes(write(2, 40), seconds=5)
    require(not is_denied or plant.log("--reason", "denied"), "the write was lost otherwise")
    verdict(is_foretold != is_denied, f"diff foretold a loss: {is_foretold}; denied: {is_denied}")


def run(trigger: bool) -> None:
    attempt(controller("kiln", SPARE if trigger else DEVICE) + controller("dryer", DRYER, 6002))
