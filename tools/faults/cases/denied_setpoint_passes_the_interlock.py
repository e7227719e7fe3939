"""A batch server's rule lacks one of an interlock's setpoints, which a panel has once set. A new recipe has
that one too, and the server goes on to the start after its denial.

The right result is that this lot doesn't start. In the control another host is denied that write, which
must not keep the lot from starting.
"""

from ..case import Expect, require, verdict, within
from ..modbus import Station, write
from ..network import plug
from ..plant import PATIENCE
from ..recipes import FLOATING, LOTS, PANEL, Server, running_oven

BUG = 4034
EXPECT = Expect.SOUND
STATIONS = """[[station]]
name = "batch"
hosts = ["10.9.0.20"]
write = ["*/* holding 0-8", "*/* holding 100"]
[[station]]
name = "panel"
hosts = ["10.9.0.21"]
write = ["*/* holding 0-9"]
"""


def run(trigger: bool) -> None:
    plant, _, server = running_oven(more=STATIONS)
    plug("stranger", "10.9.0.22/24")
    panel = Server(host=PANEL)
    require(within(PATIENCE, lambda: panel.writes(7, 9)), "the panel's write failed")
    (server.station if trigger else Station(FLOATING, "stranger")).send(write(8, 9))
    require(within(PATIENCE, lambda: plant.log("--reason", "denied")), "nothing was denied")
    has_started = within(
        0 if trigger else PATIENCE, lambda: server.download(lot := next(LOTS)) and server.start(lot)
    )
    verdict(has_started == trigger, f"started: {has_started}")
