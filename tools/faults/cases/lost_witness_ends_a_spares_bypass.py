"""A spare with the mixer's address is on the stations' switch, while the mixer stays on the
isolated one. Only node c hears the spare, and notes the bypass. That node is then stopped (control:
it stays), and a station goes on writing to the spare.

The right result is that no report calls the time of those writes guarded.
"""

import time

from ..bypass import guarded_retrofit, is_guarded_since, now
from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, Station, write
from ..network import lose, plug
from ..plant import FLOOR, PATIENCE
from ..retrofit import PLACES

BUG, EXPECT = 4055, Expect.SOUND


def run(trigger: bool) -> None:
    plant, _ = guarded_retrofit()

    def noting(event: str) -> set[str]:
        return {it["node"] for it in plant.log("--events") if it["event"] == event}

    lose(*(f"iifname spare-eth0 oifname {node}-eth0" for node in "ab"))
    plug("spare", f"{PLACES['mixer'][0]}/24")
    spare = Device(PLACES["mixer"], "spare")
    card = shell("cat /sys/class/net/eth0/address", "spare").strip()
    shell(f"ip neigh replace {PLACES['mixer'][0]} lladdr {card} dev eth0", FLOOR)
    require(within(PATIENCE, lambda: noting("unguarded") == {"c"}, 1), "c alone did not note it")
    if trigger:
        plant.stop("c")
    within(12, lambda: noting("guarded"), 1)
    time.sleep(1)
    start, station = now(), Station(PLACES["mixer"], FLOOR)
    for value in range(500, 510):
        require(station.ask(write(value), 2), "the spare took no write")
        time.sleep(0.3)
    is_guarded = is_guarded_since(plant, start)
    figures = f"{len(spare.values())} writes passed the gate by, and {sorted(noting('guarded'))}"
    verdict(is_guarded, f"{figures} ended the lapse; the report says guarded: {is_guarded}")
