"""A batch server closes its connection after a recipe, and a panel starts two lots on that. Then the server
stays connected, but can't be reached, and the panel sends a start with a Stop right behind it.

The right result is that `status` names the server after each refusal and says what to change, and that the
Stop runs. In the control the server stays connected and in reach, and no start is refused.
"""

from ..case import Expect, require, verdict, within
from ..modbus import write
from ..network import lose
from ..plant import FILE, PATIENCE
from ..recipes import PANEL, START, Server, running_oven

BUG = 4035
EXPECT = Expect.SOUND
CLOSED = "The writes from 10.9.0.20 came over UDP or on a connection that has closed"
SILENT = "The connection from 10.9.0.20 has broken, or didn't answer a probe in time"


def run(trigger: bool) -> None:
    plant, oven, server = running_oven()
    panel = Server(host=PANEL)
    if not trigger:
        has_run = within(PATIENCE, lambda: server.download(1) and panel.start(1) and panel.start(1))
        verdict(not has_run, f"both lots started: {has_run}")

    def says(words: str) -> bool:
        return within(5, lambda: words in " ".join(plant.qgate("status", FILE).stdout.split()))

    def names_closed() -> bool:
        is_sent = server.download(1)
        server.reconnect()
        return is_sent and panel.start(1) and not panel.start(1) and says(CLOSED)

    def names_silent() -> bool:
        server.reconnect()
        server.make_lot()
        lose(f"tcp sport {server.station.sock.getsockname()[1]}")
        panel.station.send(write(2, START))
        has_stopped = panel.writes(0, START)
        lose()
        require(2 not in oven.lots, "the start wasn't refused")
        return has_stopped and says(SILENT)

    named = [within(PATIENCE / 2, it) for it in (names_closed, names_silent)]
    verdict(not all(named), f"named after a close, and after a silence: {named}")
