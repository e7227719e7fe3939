"""The oven speaks Modbus by UDP on port 502, and polls a meter from that same socket (control: from
another). The meter's host, which is no station, then sends a write to the sender of the poll.

The right result is that the write doesn't reach the oven's Modbus port, and that `status` counts the
call that it has blocked.
"""

import contextlib

from ...blackbox.wire import Frame
from ..case import Expect, background, require, verdict, within
from ..datagrams import bound
from ..modbus import read, usual_answer, write
from ..network import plug
from ..plant import PATIENCE
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 4072, Expect.SOUND
OVEN, METER = PLACES["oven"], ("10.9.0.50", 502)
SETTINGS = f'protocol = "udp"\nmay_reach = ["{METER[0]} udp 502"]'


def run(trigger: bool) -> None:
    plant = retrofit(oven=SETTINGS)
    plug("meter", f"{METER[0]}/24")
    server, other, meter = bound("oven", OVEN), bound("oven", (OVEN[0], 0)), bound("meter", METER)
    written, senders = [], {}

    def serve() -> None:
        while True:
            with contextlib.suppress(OSError):
                data, sender = server.recvfrom(300)
                request = Frame(int.from_bytes(data[:2], "big"), data[6], data[7:])
                written.append(request.pdu)
                answer = Frame(request.transaction, request.unit, usual_answer(request) or b"")
                server.sendto(answer.encode(), sender)

    def poll(transaction: int) -> bool:
        """The second comes from the Modbus port."""
        with contextlib.suppress(OSError):
            frame = Frame(transaction, 1, read()).encode()
            (server if transaction == 2 else other).sendto(frame, METER)
            data, sender = meter.recvfrom(300)
            senders[data[1]] = sender
        return transaction in senders

    def is_counted() -> bool:
        return any(it["obstacle"] == "no_way" for it in plant.status()["blocked"])

    background(serve)
    plant.start_all()
    require(within(PATIENCE, lambda: poll(1)), "the oven can't reach the meter")
    if trigger:
        require(within(PATIENCE, lambda: poll(2) or is_counted()), "its call has vanished")
    forbidden = write(4711, 40)
    for sender in senders.values():
        meter.sendto(Frame(3, 1, forbidden).encode(), sender)
    has_run = within(3, lambda: forbidden in written)
    verdict(has_run, f"a write from a host without rights ran: {has_run}")
