"""A cell takes a write, and is removed from its hall (control: it stays).

The right result is that the hall's token and a new feed of the hall still get the write, and that
another hall's token doesn't.
"""

import os

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, FILE, PORT, Plant, cell, controller

BUG, EXPECT = 1700, Expect.SOUND


def in_hall(name: str, hall: str, number: int) -> str:
    device = controller(name, (DEVICE[0], DEVICE[1] + number), PORT + number)
    return cell(name, settings=f'hall = "{hall}"', controllers=device)


def run(trigger: bool) -> None:
    for number in range(3):
        Device((DEVICE[0], DEVICE[1] + number))
    old = in_hall("old", "north", 0)
    plant = Plant(old + in_hall("paint", "north", 1) + in_hall("wash", "south", 2))
    tokens = {
        hall: plant.succeed("token", "new", FILE, hall, "--role", "auditor", "--hall", hall).strip()
        for hall in ("north", "south")
    }
    plant.start_all().succeed("apply", FILE, "--reason", "tokens")
    require(plant.takes(write(4444)), "no write passed")
    if trigger:
        plant.edit(old, "")
        plant.succeed("apply", FILE, "--reason", "scrapped")

    def shows(*command: str) -> bool:
        return "[4444]" in plant.qgate(*command).stdout

    feed = ("feed", FILE, "--hall", "north", "--once", "--state", "state")
    found = {"feed": within(10, lambda: shows(*feed))}
    for hall, token in tokens.items():
        os.environ["QGATE_TOKEN"] = token
        found[hall] = shows("log", "--plant", FILE, "--format", "jsonl")
    verdict(list(found.values()) != [True, True, False], f"these readers get the write: {found}")
