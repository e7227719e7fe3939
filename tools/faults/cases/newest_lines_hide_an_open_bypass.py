"""A guarded mixer's cable is moved to the stations' switch, and the nodes note that. Stations then
write in turn to the oven, through the gate, and to the mixer, past it. An auditor asks for the
newest three writes, and for all from the first one's index on. In the control the auditor gives
that write's time.

The right result is a note that a controller was not guarded, since each search begins inside that
lapse.
"""

import time

from ..bypass import command, guarded_retrofit
from ..case import Expect, require, shell, verdict, within
from ..modbus import write
from ..plant import CELL, FILE

BUG, EXPECT = 4055, Expect.SOUND


def run(trigger: bool) -> None:
    plant, mixer = guarded_retrofit()
    shell("ip link set mixer-eth0 master front")

    def noting_nodes() -> set[str]:
        return {it["node"] for it in plant.log("--events") if it["event"] == "unguarded"}

    require(within(60, lambda: len(noting_nodes()) == 3, 1), "the nodes have not noted the bypass")
    time.sleep(2)

    def is_bypassed(value: int) -> object:
        return within(30, lambda: command(value) and value in mixer.values())

    for value in (71, 72, 73):
        require(plant.takes(write(value)), "the oven took no write")
        require(is_bypassed(value), "the mixer got none")
    time.sleep(2)
    first, *_ = lines = plant.log("--cell", CELL, "--last", "3")
    require({it["controller"] for it in lines} == {"oven"}, "a write to the mixer was logged")

    def has_note(*options: str) -> bool:
        return "not guarded" in plant.qgate("log", "--plant", FILE, "--cell", CELL, *options).stderr

    asked = [("--last", "3"), ("--start", str(first["index"]))]
    noted = {it[0]: has_note(*it) for it in (asked if trigger else [("--from", first["time"])])}
    verdict(not all(noted.values()), f"the searches that have the note: {noted}")
