"""A station writes ten setpoints, and starts each lot with a pulse: it sets coil 7, and clears it again.

The right result is that `doctor` doesn't advise an interlock on the write that clears the coil. In the
control the station leaves the coil set, and `doctor` must advise one on the write that sets it.
"""

import struct
import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, FILE, PATIENCE, Plant

BUG = 4035
EXPECT = Expect.SOUND
SET, CLEAR = (struct.pack(">BHH", 5, 7, value) for value in (0xFF00, 0))


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    station = plant.station()

    def advice() -> str:
        for lot in range(3):
            for pdu in [*(write(lot, at) for at in range(10)), SET, *[CLEAR] * trigger]:
                station.ask(pdu, 2)
                time.sleep(0.05)
            time.sleep(1)
        return plant.qgate("doctor", FILE).stdout.partition("interlocks = ")[2].partition("}")[0]

    advised = " ".join(require(within(PATIENCE, advice), "doctor advises no interlock").split())
    verdict('start = "coil 7 value 1"' not in advised, f"doctor advises {advised}")
