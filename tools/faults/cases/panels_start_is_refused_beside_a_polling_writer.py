"""A batch server 20 ms away has sent a recipe and stays connected. Just after its polls, a panel starts a lot
on a healthy cell with the default deadline.

The right result is that these starts run. In the control the server doesn't poll.
"""

import time

from ..case import Expect, require, verdict
from ..modbus import read, write
from ..recipes import LOTS, PANEL, START, Oven, Server, oven_cell
from ..wireless import plug_distant

BUG, EXPECT = 4379, Expect.FAULT
ROUNDS = 20


def run(trigger: bool) -> None:
    plant, _ = oven_cell(), Oven()
    require(plant.edit("deadline_ms = 300", ""), "`init` refused the default deadline")
    plug_distant("far", "10.9.0.30/24", 0.02)
    plant.start_all()
    server, panel, refused = Server(host="far"), Server(host=PANEL), 0
    for _ in range(ROUNDS):
        server.make_lot()
        time.sleep(0.1)
        if trigger:
            require(all(server.station.ask(read()) for _ in range(3)), "a poll failed")
        refused += not panel.station.ask(write(next(LOTS), START), 0.2)
    reasons = {it["reason"] for it in plant.log("--outcome", "dropped")}
    verdict(refused > ROUNDS // 2, f"{refused} of {ROUNDS} starts were refused: {reasons}")
