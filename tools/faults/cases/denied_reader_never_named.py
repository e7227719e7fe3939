"""Two unlisted hosts poll one controller, the second just after the first.

The right result is that the diagnostics name both.
"""

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, read
from ..plant import DEVICE, PORT, Plant, cell, controller

BUG = 84
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    oven = controller(settings='on_drop = "exception"')
    rules = '[[station]]\nname = "listed"\nhosts = ["127.0.1.1"]\n'
    plant = Plant(cell(controllers=oven) + rules).start_all()
    for host in ["127.0.1.8"] * trigger + ["127.0.1.9"]:
        answer = Station((plant.address("a"), PORT), source=host).ask(read())
        require(answer == b"\x83\x01", "a poll was not denied")
    is_named = within(8, lambda: "127.0.1.9" in (plant.folder / "a.log").read_text())
    verdict(not is_named, f"the second host is {'named' if is_named else 'never named'}")
