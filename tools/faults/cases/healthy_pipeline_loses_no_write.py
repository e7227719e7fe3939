"""A station that is 20 ms away sends eight long writes every 10 ms for two seconds, and waits for no answer. So it
fills segments, and is never quiet for a round trip. (Control: it is near.)

The right result is that all run.
"""

import itertools
import time

from ...blackbox.wire import Frame
from ..abandoning import SCREEN
from ..cable import Cable
from ..case import Expect, verdict, within
from ..plant import PATIENCE
from ..send_buffers import Backlogged, long_write

BUG, EXPECT = 4015, Expect.SOUND
BATCHES, SIZE = 200, 8


def run(trigger: bool) -> None:
    site, values = Backlogged(), itertools.count(1)
    Cable(f"{SCREEN}-eth0", one_way=0.01 * trigger)

    def all_run() -> bool:
        station, pdus = site.pipeline(), set[bytes]()
        for _ in range(BATCHES):
            frames = [Frame(it, 1, long_write(it)) for it in itertools.islice(values, SIZE)]
            station.sock.sendall(b"".join(it.encode() for it in frames))
            pdus.update(it.pdu for it in frames)
            time.sleep(0.01)
        return within(2, lambda: pdus <= {it.frame.pdu for it in site.device.receipts})

    # A stall of this machine can spoil a round.
    is_sound = within(PATIENCE, all_run)
    verdict(not is_sound, f"a round had all its writes run: {is_sound}")
