"""A controller rejects one of a recipe's setpoints, and the plant then adds an interlock. The station
sends a Stop and a start, and does so again after all three nodes have been killed.

The right result is that both starts are dropped as `interlock`, that the Stops run, that `status` names
the setpoint, and that the start runs once it has been written again. The control rejects nothing.
"""

from ..case import Expect, require, verdict, within
from ..modbus import Device, usual_answer, write
from ..plant import CELL, DEVICE, FILE, PATIENCE, PORT, Plant

BUG = 2720
EXPECT = Expect.SOUND
INTERLOCK = 'interlocks = [{ start = "holding 100 value 1..9", after = "holding 0-9" }]'
SETPOINT, STOP = write(205, 4), write(0, 100)
ALERT = "An interlock has refused a start, since unit 1 holding 4 may be missing"


def run(trigger: bool) -> None:
    device, plant = Device(DEVICE), Plant().start_all()
    require(plant.takes(write(1, 50)), "the cell takes no write")
    if trigger:
        device.answer = lambda it: bytes([0x86, 3]) if it.pdu == SETPOINT else usual_answer(it)
        require(within(PATIENCE, lambda: plant.station().ask(SETPOINT, 2)), "no answer came")
        device.answer = usual_answer
    text = plant.file.read_text()
    plant.file.write_text(text.replace(f"port = {PORT}\n", f"port = {PORT}\n{INTERLOCK}\n"))
    plant.succeed("apply", FILE, "--reason", "recipes")
    require(
        within(
            PATIENCE,
            lambda: (
                "revision"
                in plant.succeed("log", "--plant", FILE, "--cell", CELL, "--format", "raw")
            ),
        ),
        "it isn't logged",
    )

    def is_refused(lot: int) -> bool:
        """Another reason for a drop decides nothing, so this tries again."""
        before = len(plant.log("--reason", "interlock"))

        def is_decided() -> bool:
            plant.station().ask(write(lot, 100), 1)
            return lot in device.values() or len(plant.log("--reason", "interlock")) > before

        require(plant.takes(STOP), "the Stop didn't run")
        require(within(PATIENCE, is_decided), "the start was neither run nor refused")
        return lot not in device.values()

    def is_named() -> bool:
        return ALERT in plant.qgate("status", FILE).stdout

    is_held = is_refused(2)
    for node in plant.nodes:
        plant.kill(node)
    plant.start_all()
    is_held = is_refused(3) and is_held and within(PATIENCE, is_named)
    require(plant.takes(SETPOINT), "the setpoint didn't run")
    recovers = not is_refused(4) and within(PATIENCE, lambda: not is_named())
    verdict(is_held != trigger or not recovers, f"held: {is_held}, started afterwards: {recovers}")
