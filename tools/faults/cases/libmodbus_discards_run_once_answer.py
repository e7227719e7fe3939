"""A cut keeps a poll's answer until libmodbus has timed out and flushed. The next call, a dose at a
`run_once` address, reads that answer, fails, and flushes its own. The application calls again.

The right result is that the dose runs once. In the control, the old answer is flushed first.
"""

import ctypes
import itertools
import select
import time

from ..abandoning import SCREEN, SCREENS_CABLE, Abandoning
from ..applications import LINK_AND_PROTOCOL
from ..case import Expect, require, verdict, within
from ..network import inside, lose
from ..plant import PORT

BUG, EXPECT = 1806, Expect.SOUND


def run(trigger: bool) -> None:
    site, doses = Abandoning('run_once = ["holding 0"]\ntimeout_ms = 200'), itertools.count(100)
    site.screen(site.plant.address("a")).sock.close()
    library, register = ctypes.CDLL("libmodbus.so.5"), (ctypes.c_uint16 * 1)()
    library.modbus_new_tcp.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.modbus_new_tcp(site.plant.address("a").encode(), PORT))
    library.modbus_set_error_recovery(context, LINK_AND_PROTOCOL)

    def succeeds(function: str, *arguments: object) -> bool:
        # Any call may connect anew.
        with inside(SCREEN):
            return bool(library[function](context, *arguments) >= 0)

    def poll() -> bool:
        return succeeds("modbus_read_registers", 0, 1, register)

    def runs_twice() -> bool:
        library.modbus_close(context)
        require(succeeds("modbus_connect"), "libmodbus has no connection")
        if not all(poll() for _ in range(20)):
            return False
        time.sleep(1)
        lose(SCREENS_CABLE[1])
        require(not poll(), "an answer passed the cut")
        lose()
        select.select([library.modbus_get_socket(context)], [], [], 3)
        # By then the node has no doubt left about this link.
        time.sleep(1.5)
        if not trigger:
            library.modbus_flush(context)
        dose = next(doses)
        if not succeeds("modbus_write_register", 0, dose):
            succeeds("modbus_write_register", 0, dose)
        return site.device.values().count(dose) > 1

    # A stall of this machine can spoil a try.
    is_faulty = within(30 if trigger else 0, runs_twice)
    verdict(is_faulty, f"the controller received {site.device.values()}")
