"""A panel trims a setpoint, has a write to some other register rejected, and disconnects. The batch server
stays connected, and sends each lot's whole recipe.

The right result is that all its lots start. In the control the oven takes the panel's other write.
"""

from ..case import Expect, require, verdict
from ..modbus import write
from ..recipes import LOTS, PANEL, REJECTION, Server, running_oven

BUG, EXPECT = 4373, Expect.SOUND


def run(trigger: bool) -> None:
    _, oven, server = running_oven()
    if trigger:
        oven.refusals[write(7, 500)] = REJECTION
    panel = Server(host=PANEL)
    panel.writes(7, 500)
    require(panel.writes(7, 0), "the trim failed")
    panel.station.sock.close()
    starts = [server.download(lot := next(LOTS)) and server.start(lot) for _ in range(4)]
    verdict(not all(starts), f"the lots started: {starts}")
