"""On each node, something listens on the port from which a controller gets its writes.

The right result is that the controller is served all the same.
"""

import socket

from ..case import Expect, verdict
from ..modbus import write
from ..network import inside
from ..plant import NODES
from ..stalls import Stallable

BUG = 206
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    cell = Stallable("deadline_ms = 1000", 'source_address = "10.8.0.100"')
    writes = (it for it in cell.device.receipts if it.frame.pdu == write(1))
    port = next(writes).sender[1] + (not trigger)
    cell.plant.stop_all()
    listeners = []
    for node in NODES:
        with inside(node):
            listeners.append(socket.create_server(("0.0.0.0", port)))
        cell.plant.start(node)
    is_served = cell.plant.takes(write(2), seconds=30)
    verdict(not is_served, f"the controller {'takes' if is_served else 'gets no'} writes")
