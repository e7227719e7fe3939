"""An oven rejects a setpoint that a panel sends under unit id 255, so the interlock drops a batch server's
start. The server sends a whole recipe under its own id, and that lot starts. Its node is then restarted.

The right result is that `status` names the panel after the refusal, and advises no start once the lot has
run. In the control the panel uses the server's id, and no node is restarted.
"""

from ..case import Expect, require, verdict, within
from ..modbus import write
from ..plant import FILE, PATIENCE
from ..recipes import PANEL, REJECTION, Server, holder, running_oven

BUG = 4035
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant, oven, server = running_oven()
    panel, oven.refusals[write(7, 1)] = Server(host=PANEL), REJECTION
    panel.unit = 255 if trigger else 1

    def alert() -> str:
        said = plant.qgate("status", FILE).stdout
        return " ".join(said.partition("An interlock has refused a start")[2].split())

    def is_refused() -> bool:
        return not (panel.writes(7, 1) or server.start(1)) and bool(within(5, alert))

    require(within(PATIENCE, is_refused), "`status` names no setpoint")
    names_panel = "10.9.0.21" in alert()
    server.make_lot()
    if trigger:
        plant.kill(node := holder(plant))
        plant.start(node)
        plant.await_health()
    is_over = within(15, lambda: not alert())
    verdict(not (names_panel and is_over), f"named the panel: {names_panel}, ended: {is_over}")
