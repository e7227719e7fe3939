"""A station that is 40 ms away sends five long writes in one segment of 1,295 bytes, waits for all five answers, and
sends the next five. Nothing is lost, and nothing waits in its TCP. (Control: four writes, which take 1,036 bytes.)

The right result is that all are confirmed.
"""

import itertools

from ...blackbox.wire import Frame
from ..abandoning import SCREEN
from ..cable import Cable
from ..case import Expect, verdict, within
from ..modbus import Station, read, receive
from ..plant import PATIENCE, PORT
from ..send_buffers import Backlogged, long_write

BUG, EXPECT = 4390, Expect.SOUND
BATCHES = 30


def run(trigger: bool) -> None:
    site, values = Backlogged(), itertools.count(1)
    Cable(f"{SCREEN}-eth0", one_way=0.02)

    def all_are_confirmed() -> bool:
        station = Station((site.plant.address("a"), PORT), SCREEN)
        if not station.ask(read(), 2):
            return False
        try:
            for _ in range(BATCHES):
                ids = list(itertools.islice(values, 5 if trigger else 4))
                frames = (Frame(it + 1, 1, long_write(it)).encode() for it in ids)
                station.sock.sendall(b"".join(frames))
                for _ in ids:
                    receive(station.sock)
        except OSError:
            return False
        return True

    # A stall of this machine can spoil a round.
    is_sound = within(PATIENCE, all_are_confirmed)
    verdict(not is_sound, f"a round had all its writes confirmed: {is_sound}")
